package headroom

import (
	"runtime"
	"runtime/debug"
	"testing"
)

func TestASmallHeapsPercentageCannotCarryItToGigabytes(t *testing.T) {
	defer floor.Store(floor.Swap(0))
	runtime.GC()
	adjust()
	if limit := debug.SetMemoryLimit(-1); limit < leastBytes || limit > 3*leastBytes {
		t.Errorf("a collection is forced at %d MiB", limit>>20)
	}
}

func TestGarbageDoesNotOutgrowTheMachine(t *testing.T) {
	const mib = 1 << 20
	defer AllowForRushes(0)
	defer floor.Store(floor.Swap(0))
	for _, c := range []struct{ memory, live, meant, want int64 }{
		{0, 1000, 2000, 4000}, {16_000, 1000, 2000, 4000}, {2000, 1000, 2000, 1500}, {2000, 1400, 2800, 1750},
	} {
		AllowForRushes(uint64(c.memory * mib))
		if got := ceilingFor(c.live*mib, c.meant*mib, 0) / mib; got != c.want {
			t.Errorf("%+v: the ceiling is %d MiB", c, got)
		}
	}
}
