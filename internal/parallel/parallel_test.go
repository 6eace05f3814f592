package parallel

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
)

func TestModestCallersShareHalfOfTheCores(t *testing.T) {
	var running, excess atomic.Int64
	var callers sync.WaitGroup
	for range 8 {
		callers.Go(func() {
			Modestly(1000, true, func(int) {
				if running.Add(1) > int64(cap(modest)) {
					excess.Add(1)
				}
				runtime.Gosched()
				running.Add(-1)
			})
		})
	}
	if callers.Wait(); excess.Load() > 0 {
		t.Errorf("%d calls began while %d were running", excess.Load(), cap(modest))
	}
}
