package httpapi

import (
	"bytes"
	"fmt"
	"net"
	"net/http"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ark-registry/ark/internal/forwarding"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/lab/wan"
	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/record"
)

// Each reply would have 30 MB. The test counts the whole process's allocations, so it runs beside no other.
func TestBatchesThatNobodyReadsAreNeitherEncodedNorHeldBeyondTheBuffers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callers = 20
		c, key, names := inproc.StartSimulated(t, inproc.Options{}).Client(), record.GenerateKey(), freeNames(25)
		var claims sync.WaitGroup
		for _, name := range names {
			claims.Go(func() {
				must(c.Claim(t.Context(), name, record.Sole(key.Public()), bytes.Repeat([]byte("<"), record.MaxData), key))
			})
		}
		claims.Wait()
		time.Sleep(3 * time.Second) // for a checkpoint

		var writing atomic.Int64
		limits, handler, listener := admit.Default(), New(c, nil), wan.NewHandover(new(net.TCPAddr))
		limits.BufferBytes = 1 << 20
		go Serve(t.Context(), listener, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			writing.Add(1)
			defer writing.Add(-1)
			handler.ServeHTTP(w, r)
		}), limits, nil)
		body := batchOf(slices.Repeat(names, forwarding.MaxBatch/len(names))...)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		for range callers {
			conn, accepted := net.Pipe()
			defer conn.Close()
			listener.Offer(t.Context(), accepted)
			fmt.Fprintf(conn, "POST /v1/lookups HTTP/1.1\r\nHost: gateway\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
			time.Sleep(500 * time.Millisecond)
		}
		runtime.ReadMemStats(&after)
		if each := (after.TotalAlloc - before.TotalAlloc) / callers; each > 15<<20 {
			t.Errorf("each request of %d kB has taken %d MiB", len(body)/1000, each>>20)
		}
		if held := int(writing.Load()) * len(names) * record.MaxData; held == 0 || held > limits.BufferBytes {
			t.Errorf("unread replies hold %d bytes of records, and the limit is %d", held, limits.BufferBytes)
		}
	})
}
