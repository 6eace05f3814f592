package httpapi

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/lab/wan"
	"github.com/ark-registry/ark/internal/net/admit"
)

// To announce a body costs nothing. A few addresses that fill the buffers so must not keep the page's script from everyone else.
func TestCallersThatFillTheBuffersMakeWayForOthers(t *testing.T) {
	simulate(t, func(t *testing.T) {
		limits, network, script := admit.Default(), new(wan.Memory), make([]byte, 200<<10)
		limits.BufferBytes = 4 << 20
		listener := network.Listen()
		go Serve(t.Context(), listener, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if _, err := io.Copy(io.Discard, r.Body); err == nil {
				w.Write(script)
			}
		}), limits, nil)
		dial := func(host byte) net.Conn {
			return must(network.Dial(t.Context(), netip.AddrFrom4([4]byte{192, 0, 2, host}), listener.Addr().String()))
		}
		for host := range byte(12) {
			for range 64 {
				conn := dial(host)
				defer conn.Close()
				fmt.Fprintf(conn, "POST / HTTP/1.1\r\nHost: gateway\r\nContent-Length: %d\r\n\r\n", smallBody+1)
			}
			time.Sleep(100 * time.Millisecond)
		}
		visitor := &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) { return dial(200), nil }}
		defer visitor.CloseIdleConnections()
		response, err := (&http.Client{Transport: visitor}).Get("http://gateway/")
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		if got, err := io.ReadAll(response.Body); len(got) != len(script) {
			t.Fatalf("got %d bytes: %v", len(got), err)
		}
	})
}
