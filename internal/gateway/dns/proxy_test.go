package dns

import (
	"io"
	"net"
	"testing"

	"github.com/miekg/dns"
)

// The proxy passes bytes on, as nginx's stream module does, so the gateway sees the same whoever its caller is.
func TestAnUndeclaredProxyMakesNoOpenResolver(t *testing.T) {
	upstream := start(t, Config{Client: new(fake)})
	gateway, proxy := start(t, Config{Client: new(fake), Upstream: []string{upstream}}), must(net.Listen("tcp", "127.0.0.1:0"))
	defer proxy.Close()
	go func() {
		caller, inner := must(proxy.Accept()), must(net.Dial("tcp", gateway))
		defer caller.Close()
		defer inner.Close()
		go io.Copy(caller, inner)
		io.Copy(inner, caller)
	}()
	if exchange(t, "tcp", proxy.Addr().String(), request("example.org.", dns.TypeA)).RecursionAvailable {
		t.Error("the proxy's caller is offered recursion")
	}
}
