package export

import (
	"context"
	"fmt"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/gateway/dnstest"
	"github.com/ark-registry/ark/internal/gateway/zone"
)

func TestStalledReadersOfTheZoneShareOneBoundOnReadingAhead(t *testing.T) {
	const readers, ofABatch = 64, 320 << 10
	r := newRegistry(1)
	for n := range 2000 {
		r.write(fmt.Sprintf("n%d.ark", n), "@ WKS 192.0.2.1 6 32000") // That takes 8 kB once it is parsed.
	}
	x := NewIndex(r)
	must(0, x.Extend(t.Context(), r.pages()))
	ctx, stop := context.WithCancel(t.Context())
	var stalled, all sync.WaitGroup
	stalled.Add(readers)
	before := dnstest.LiveHeap()
	for range readers {
		all.Go(func() {
			Added(ctx, x, x.Start(), Snapshot{Pages: r.pages()}, func(zone.Records) error {
				stalled.Done()
				<-ctx.Done()
				return ctx.Err()
			})
		})
	}
	stalled.Wait()
	time.Sleep(300 * time.Millisecond) // for them to read ahead
	if held := dnstest.LiveHeap() - before; held > (readers+4*runtime.GOMAXPROCS(0))*ofABatch {
		t.Errorf("%d stalled readers hold %d MiB", readers, held>>20)
	}
	read := 0
	must(0, Added(ctx, x, x.Start(), Snapshot{Pages: r.pages()}, func(records zone.Records) error { read += len(records); return nil }))
	if read != 2000 {
		t.Errorf("another reader has got %d records of 2000", read)
	}
	stop()
	if all.Wait(); len(readAhead) > 0 {
		t.Errorf("the readers have ended, and still hold %d places", len(readAhead))
	}
}
