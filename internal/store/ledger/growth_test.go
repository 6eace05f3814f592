package ledger

import (
	"runtime"
	"slices"
	"testing"

	"github.com/ark-registry/ark/internal/merkle"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/record"
)

func TestAPageTakesAlmostNoMemoryForGood(t *testing.T) {
	dir, err := disk.OpenDir(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer dir.Close()
	g, err := openLog(dir, &keeper{})
	if err != nil {
		t.Fatal(err)
	}
	defer g.close()
	heap := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	const pages = 2 * 24 * 3600 // a day's, of a shard that is written to all the time
	leaves := make([]record.Digest, pages)
	before := heap()
	for i := range leaves {
		leaves[i] = record.Digest{byte(i), byte(i >> 8), byte(i >> 16)}
		g.add(150, leaves[i])
	}
	if each := (heap() - before) / int64(g.len()); each > 8 {
		t.Errorf("each page keeps %d bytes of memory", each)
	}
	if g.rootWith(1001, nil) != merkle.Root(slices.Clone(leaves[:1001])) || g.rootWith(pages, nil) != merkle.Root(leaves) || g.pageAt(150*1001) != 1001 {
		t.Error("the log has lost a hash or an offset")
	}
}
