package ledger

import (
	"runtime"
	"testing"

	"github.com/ark-registry/ark/internal/knownbug"
	"github.com/ark-registry/ark/record"
)

func TestAPageTakesAlmostNoMemoryForGood(t *testing.T) {
	knownbug.Expect(t, "memory-grows-for-ever", "bytes of memory")
	heap := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	const pages = 2 * 24 * 3600 // a day's, of a shard that is written to all the time
	g, before := &log{starts: []int64{0}}, heap()
	for range pages {
		g.add(150, record.Digest{})
	}
	if each := (heap() - before) / int64(g.len()); each > 8 {
		t.Errorf("each page keeps %d bytes of memory", each)
	}
}
