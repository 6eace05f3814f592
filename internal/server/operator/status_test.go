package operator

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/ledger/ledgertest"
	"github.com/ark-registry/ark/roster"
)

func TestAnOperatorWhoseLoopStandsSaysThatItHearsFromNoPeer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := ledgertest.New(t, 1)
		o := &Operator{cfg: Config{Key: g.Keys[1]}, verifier: g.Verifier}
		o.snapshot.Store(&snapshot{status: wire.Status{State: wire.Live, Present: 0b1111}, taken: time.Now()})
		for _, want := range []roster.Set{0b1111, 0b0010} {
			if time.Sleep(3 * time.Second); o.Status().Present != want {
				t.Errorf("it hears from %b, want %b", o.Status().Present, want)
			}
		}
	})
}
