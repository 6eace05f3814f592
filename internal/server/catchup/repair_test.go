package catchup

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/ledger"
)

// loseRun returns a copy of the source in which a run of some 1,000 pages has turned to zeros, as those of a lost file do.
func loseRun(t *testing.T, n *network) *ledger.Ledger {
	fs := faultfs.NewMemory()
	l := n.Open(fs)
	for i := range 1100 {
		records := n.Unsigned(i, i+1, 100)
		n.Commit(n.source, records...)
		n.Commit(l, records...)
	}
	file, err := fs.Open("ledger-pages")
	n.Must(err)
	n.Must(file.Overwrite(make([]byte, file.Size()*10/11), file.Size()/22))
	for l.Recheck(); l.CheckPages(); {
	}
	if bytes, lacking := l.Size(); lacking < bytes*9/10 {
		t.Errorf("it says that it lacks %d of %d bytes", lacking, bytes)
	}
	return l
}

// repairFor runs Repair for some time, and returns how many bytes the ledger then lacks.
func repairFor(t *testing.T, n *network, l *ledger.Ledger, span time.Duration) (lacking int64) {
	ctx, cancel := context.WithTimeout(t.Context(), span)
	defer cancel()
	n.Must(n.fetcher(t, l).Repair(ctx))
	_, lacking = l.Size()
	return lacking
}

func TestARunOfLostPagesTakesAFewRoundTrips(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetwork(t)
		if lacking := repairFor(t, n, loseRun(t, n), 4*time.Second); lacking > 0 {
			t.Errorf("%d bytes are still lacking", lacking)
		}
	})
}

func TestAPageThatNoPeerHasHoldsUpNoneAfterIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetwork(t)
		l := loseRun(t, n)
		lost := l.Lacks(0) + 3
		for range seats {
			n.liars = append(n.liars, func(get *wire.GetPages, truth *wire.Pages) wire.Message {
				if get.First <= lost && lost < get.First+get.Count {
					sound := *get
					sound.Count = lost - get.First
					return n.source.Pages(&sound)
				}
				return truth
			})
		}
		repairFor(t, n, l, 5*time.Minute)
		if gaps, _ := l.Gaps(); len(gaps) != 1 || gaps[0].First != lost {
			t.Errorf("%d gaps are left", len(gaps))
		}
	})
}
