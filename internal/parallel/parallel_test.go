package parallel

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
)

func TestModestCallersShareTheirPartOfTheCores(t *testing.T) {
	most := ModestCores(runtime.GOMAXPROCS(0))
	var running, excess atomic.Int64
	var callers sync.WaitGroup
	for range 8 {
		callers.Go(func() {
			Modestly(1000, true, func(int) {
				if running.Add(1) > int64(most) {
					excess.Add(1)
				}
				runtime.Gosched()
				running.Add(-1)
			})
		})
	}
	if callers.Wait(); excess.Load() > 0 {
		t.Errorf("%d calls began while %d were running", excess.Load(), most)
	}
}

func TestTheLowestRankIsAdmittedFirst(t *testing.T) {
	var gate turnstile
	var callers sync.WaitGroup
	var admitted []int
	for caller, rank := range []uint64{7, 3, 9, 3, 0} {
		callers.Go(func() {
			gate.enter(rank)
			admitted = append(admitted, caller)
			gate.leave()
		})
		for waiting := 0; waiting <= caller; runtime.Gosched() {
			gate.mu.Lock()
			waiting = len(gate.waiting)
			gate.mu.Unlock()
		}
	}
	gate.leave()
	callers.Wait()
	if want := []int{4, 1, 3, 0, 2}; !slices.Equal(admitted, want) || gate.free != 1 {
		t.Errorf("the callers were admitted as %v, want %v, and %d places are left", admitted, want, gate.free)
	}
}
