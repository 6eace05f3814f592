package httpapi

import (
	"bytes"
	"fmt"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/lab/wan"
	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/record"
)

// unsent counts the bytes that handlers are waiting to write.
type unsent struct {
	http.ResponseWriter
	bytes *atomic.Int64
}

func (w unsent) Write(p []byte) (int, error) {
	w.bytes.Add(int64(len(p)))
	defer w.bytes.Add(-int64(len(p)))
	return w.ResponseWriter.Write(p)
}

// Limits.BufferBytes bounds what all clients together have waiting to be sent. A page of history can be a megabyte of JSON.
func TestRepliesThatNobodyReadsStayWithinTheBuffers(t *testing.T) {
	simulate(t, func(t *testing.T) {
		cluster := inproc.StartSimulated(t, inproc.Options{})
		owner, c := record.GenerateKey(), cluster.Client()
		newest := must(c.Claim(t.Context(), "long", record.Sole(owner.Public()), nil, owner)).Certified.Record
		for i := range byte(32) {
			newest = must(c.Set(t.Context(), newest, bytes.Repeat([]byte{1 + i%2}, record.MaxData), owner)).Certified.Record
		}
		time.Sleep(3 * time.Second) // for a checkpoint

		var held atomic.Int64
		limits, handler := admit.Default(), New(c, nil)
		limits.BufferBytes = 16 << 20
		listener := wan.NewHandover(new(net.TCPAddr))
		go Serve(t.Context(), listener, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { handler.ServeHTTP(unsent{w, &held}, r) }), limits, nil)
		const connections = 64
		for range connections {
			conn, accepted := net.Pipe() // Like a socket whose reader has a tiny window, it takes nothing that is not read.
			defer conn.Close()
			listener.Offer(t.Context(), accepted)
			fmt.Fprint(conn, "GET /v1/names/long/history HTTP/1.1\r\nHost: gateway\r\n\r\n")
			time.Sleep(200 * time.Millisecond)
		}
		if held.Load() == 0 || held.Load() > int64(limits.BufferBytes) {
			t.Errorf("one address with %d connections has the gateway hold %d MiB, and the limit for all is %d", connections, held.Load()>>20, limits.BufferBytes>>20)
		}
	})
}
