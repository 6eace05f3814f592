package catchup

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/ledger/ledgertest"
)

// The peers have lost hashes too, so they can prove no page. Their files take 20 s to come, and they refuse every other request.
func TestPagesThatHaveChangedPlacesAreFoundInAFileThatTakesLongToCompare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, fs := &network{Registry: ledgertest.New(t, 1)}, faultfs.NewMemory()
		n.source = n.Open(fs)
		var ends []int
		for i := range 200 {
			n.Commit(n.source, n.Unsigned(10_000+10*i, 10_010+10*i, 1000)...)
			ends = append(ends, len(fs.Contents()["ledger-pages"]))
		}
		pages, own := fs.Contents()["ledger-pages"], fs.Clone()
		own.Put("ledger-pages", pages[:ends[196]]+pages[ends[197]:ends[198]]+pages[ends[196]:ends[197]]+pages[ends[198]:])
		n.bytesPerS = float64(len(pages)) / 20
		for range seats {
			busy := false
			n.liars = append(n.liars, func(get *wire.GetPages, truth *wire.Pages) wire.Message {
				if get.Size != wire.Unproven {
					return &wire.Pages{ID: get.ID}
				}
				n.mu.Lock()
				defer n.mu.Unlock()
				if busy = !busy; busy {
					return &wire.Refusal{ID: get.ID, Reason: wire.Overloaded}
				}
				return truth
			})
		}
		l := n.Open(own)
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
		defer cancel()
		if err := n.fetcher(t, l).Repair(ctx); err != nil || own.Contents()["ledger-pages"] != pages {
			t.Errorf("the ledger is not mended: %v", err)
		}
	})
}
