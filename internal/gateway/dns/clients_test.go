package dns

import (
	"bytes"
	"crypto/tls"
	"io"
	"net/http"
	"net/netip"
	"testing"

	"github.com/miekg/dns"

	"github.com/ark-registry/ark/internal/gateway/dnstest"
)

var loopback = []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")}

// Nothing listens at the upstream's address, so a client gets SERVFAIL for a name outside .ark, and a stranger REFUSED.
func TestAProxyOnLoopbackMakesNoOpenResolver(t *testing.T) {
	dnstest.Isolated(t, func(t *testing.T) {
		path := dnstest.File(t, "pem", string(selfSigned("gateway.test")))
		browser := http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, DisableKeepAlives: true}}
		overHTTPS := func(header string) *dns.Msg {
			post := must(http.NewRequest(http.MethodPost, "https://127.0.0.1"+dohPath, bytes.NewReader(must(request("example.org.", dns.TypeA).Pack()))))
			post.Header.Set("Content-Type", dohType)
			post.Header.Set(header, "192.0.2.7")
			reply := new(dns.Msg)
			must(0, reply.Unpack(must(io.ReadAll(must(browser.Do(post)).Body))))
			return reply
		}
		for name, c := range map[string]struct {
			Config
			plain, https, forwarded bool // whether each is served as a client
		}{
			"listeners on loopback":   {Config{Addr: "127.0.0.1:53", HTTPSAddr: "127.0.0.1:443"}, false, false, false},
			"a public port for HTTPS": {Config{Addr: "127.0.0.1:53", HTTPSAddr: ":443"}, false, false, false},
			"public ports":            {Config{Addr: ":53", HTTPSAddr: ":443"}, false, false, false},
			"a declared proxy":        {Config{Addr: "127.0.0.1:53", HTTPSAddr: "127.0.0.1:443", Proxied: true}, false, false, false},
			"loopback is listed":      {Config{Addr: ":53", HTTPSAddr: ":443", Clients: loopback}, true, true, true},
		} {
			t.Run(name, func(t *testing.T) {
				c.Client, c.Upstream, c.Certificate = new(fake), []string{"127.0.0.9:9"}, must(LoadCertificate(path, path))
				start(t, c.Config)
				expect := func(way string, reply *dns.Msg, isClient bool) {
					if reply.RecursionAvailable != isClient || (reply.Rcode == dns.RcodeRefused) == isClient {
						t.Errorf("%s gets %s", way, summary(reply))
					}
				}
				for _, network := range []string{"udp", "tcp"} {
					expect(network, exchange(t, network, "127.0.0.1:53", request("example.org.", dns.TypeA)), c.plain)
				}
				expect("HTTPS", overHTTPS("X-Other"), c.https)
				for _, header := range []string{"Forwarded", "X-Forwarded-For", "X-Real-IP", "Via"} {
					expect(header, overHTTPS(header), c.forwarded)
				}
			})
		}
	})
}

func TestLoopbackIsFreeOfLimitsOnlyWhereNothingSuggestsAProxy(t *testing.T) {
	local := origin{overHTTPS, netip.MustParseAddr("127.0.0.1")}
	plain, public, proxied := new(server), &server{public: map[transport]bool{overHTTPS: true}}, &server{Config: Config{Proxied: true}}
	if !plain.isClient(local) || public.isClient(local) || !public.isClient(origin{overUDP, local.addr}) || proxied.isClient(local) {
		t.Error("loopback must be a client at a listener on loopback with no declared proxy, and nowhere else")
	}
	for _, header := range []string{"Forwarded", "X-Forwarded-For", "X-Real-IP", "Via"} {
		r := &http.Request{RemoteAddr: "127.0.0.1:1", Header: http.Header{}}
		if r.Header.Set(header, "192.0.2.7"); plain.isClient(plain.originOf(r)) {
			t.Errorf("a request with %s is a client's", header)
		}
	}
}

func TestAListedClientMayHaveMoreConnectionsThanAStranger(t *testing.T) {
	addr := start(t, Config{Client: new(fake), Clients: loopback})
	for n := range connectionLimits.ConnectionsPerSource + 2 {
		conn := must(dns.Dial("tcp", addr))
		defer conn.Close()
		if _, _, err := (&dns.Client{Timeout: tcpPatience}).ExchangeWithConn(request("ark.", dns.TypeSOA), conn); err != nil {
			t.Fatalf("connection %d: %v", n+1, err)
		}
	}
}
