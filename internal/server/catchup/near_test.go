package catchup

import (
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/net/wire"
)

// A mirror hears of each checkpoint a moment before the operator beside it has the pages. All others take a second over them.
func TestAFollowerWaitsForTheNearPeerThatIsAMomentBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var behind atomic.Bool
		var fromAfar atomic.Int64
		n := newNetwork(t)
		n.liars = slices.Repeat([]behaviour{func(_ *wire.GetPages, m *wire.Pages) wire.Message {
			fromAfar.Add(1)
			time.Sleep(time.Second)
			return m
		}}, seats)
		n.liars[0] = func(_ *wire.GetPages, m *wire.Pages) wire.Message {
			if behind.Swap(false) {
				return &wire.Pages{ID: m.ID}
			}
			return m
		}
		f := n.fetcher(t, n.Open(faultfs.NewMemory()))
		for i := range 60 {
			behind.Store(i > seats)
			if took := reach(t, f, n.Commit(n.source, n.Unsigned(10*i, 10*i+10, 130)...)); i > 2 && took > 500*time.Millisecond {
				t.Errorf("checkpoint %d took %v", i, took)
			}
			time.Sleep(2 * time.Second)
		}
		if fromAfar.Load() > seats {
			t.Errorf("%d requests went to the far peers, and about one for each would have done to try them", fromAfar.Load())
		}
	})
}
