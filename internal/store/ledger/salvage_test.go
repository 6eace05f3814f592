package ledger_test

import (
	"slices"
	"testing"

	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/store/ledger/ledgertest"
	"github.com/ark-registry/ark/record"
)

func TestOneBadByteCostsTheSalvageOfOnePageAtMost(t *testing.T) {
	g, baseDisk := ledgertest.New(t, 1), faultfs.NewMemory()
	base := g.Open(baseDisk)
	g.Commit(base, g.Unsigned(0, 1, 5)...)
	whole := baseDisk.Clone()
	ahead, later := g.Open(whole), g.Unsigned(1, 4, 5)
	ends := []int{len(whole.Contents()[pagesFile])}
	for _, r := range later {
		g.Commit(ahead, r)
		ends = append(ends, len(whole.Contents()[pagesFile]))
	}

	for at := range ends[len(later)] {
		damaged := whole.Clone()
		damaged.Flip(pagesFile, int64(at))
		var salvaged []record.Digest
		g.Must(base.Salvage(damaged, func(page []*record.Record) { salvaged = append(salvaged, page[0].Digest()) }))
		var sound []record.Digest
		for i, r := range later {
			if at < ends[i] || at >= ends[i+1] {
				sound = append(sound, r.Digest())
			}
		}
		if !slices.Equal(salvaged, sound) && len(salvaged) < len(later) {
			t.Fatalf("with byte %d spoiled, %d records are salvaged of the %d in sound pages", at, len(salvaged), len(sound))
		}
	}
}
