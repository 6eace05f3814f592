package httpapi

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ark-registry/ark/internal/gateway/dnstest"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/lab/wan"
	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/record"
)

func TestNoEndpointsUnreadRepliesTakeMuchMoreMemoryThanTheBuffers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callers, ofAConnection = 48, 64 << 10
		c, key := inproc.StartSimulated(t, inproc.Options{}).Client(), record.GenerateKey()
		data := func(version int) []byte { // JSON takes six bytes for each "<".
			return fmt.Appendf(bytes.Repeat(fmt.Appendf(nil, "@ TXT %s\n", bytes.Repeat([]byte("<"), 240)), 16), "; %d", version)
		}
		versions := []*record.Record{must(c.Claim(t.Context(), "big", record.Sole(key.Public()), data(0), key)).Certified.Record}
		for n := range 12 {
			versions = append(versions, must(c.Set(t.Context(), versions[n], data(n+1), key)).Certified.Record)
		}
		time.Sleep(3 * time.Second) // for a checkpoint
		limits, listener := admit.Default(), wan.NewHandover(new(net.TCPAddr))
		limits.BufferBytes = 1 << 20
		go Serve(t.Context(), listener, New(c, nil), limits, nil)

		for request, body := range map[string][]byte{
			"GET /v1/names/big.ark": nil, "GET /v1/names/big.ark/records": nil, "GET /v1/names/big.ark/history": nil,
			"GET /v1/names/big.ark/history/13/" + versions[12].Digest().String(): nil, "GET /v1/names/big.ark/dates/13": nil,
			"GET /v1/leaves/0?branch=00": nil, "GET /v1/status": nil, "GET /v1/genesis": nil, "GET /v1/openapi.yaml": nil,
			"GET /rdap/domain/big.ark": nil, "GET /app.js": nil,
			"POST /v1/records": must(json.Marshal(map[string][]byte{"record": versions[1].Bytes()})),
		} {
			var conns []net.Conn
			before, served := dnstest.LiveHeap(), 0
			for range callers {
				conn, accepted := net.Pipe()
				conns = append(conns, conn)
				listener.Offer(t.Context(), accepted)
				fmt.Fprintf(conn, "%s HTTP/1.1\r\nHost: gateway\r\nContent-Length: %d\r\n\r\n%s", request, len(body), body)
				if status, _ := io.ReadAll(io.LimitReader(conn, 12)); string(status) == "HTTP/1.1 200" {
					served++
				}
			}
			if grown := dnstest.LiveHeap() - before; served == 0 || grown > 2*limits.BufferBytes+callers*ofAConnection {
				t.Errorf("%s: %d unread replies hold %d KiB", request, served, grown>>10)
			}
			for _, conn := range conns {
				conn.Close()
			}
			time.Sleep(time.Second)
		}
	})
}
