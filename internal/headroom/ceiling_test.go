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
