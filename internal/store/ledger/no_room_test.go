package ledger_test

import (
	"testing"

	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/internal/store/ledger/ledgertest"
)

// One bad byte near the start has nearly the whole ledger copied aside. If that does not fit, the half of a copy must not keep the
// disk full, since the operator's other shards write to it too.
func TestACopyAsideThatDoesNotFitLeavesTheDiskAsItWas(t *testing.T) {
	g, fs := ledgertest.New(t, 1), faultfs.NewMemory()
	l := g.Open(fs)
	for i := range 10 {
		g.Commit(l, g.Unsigned(100*i, 100*i+100, 130)...)
	}
	fs = fs.Clone()
	before := fs.Used()
	fs.SetCapacity(before * 3 / 2)
	fs.Flip("ledger-pages", 1000)
	if _, err := ledger.Open(fs, g.Verifier, 0); err != nil && fs.Used() > before {
		t.Errorf("the start fails (%v), and %d of the disk's %d bytes are now in use, where %d were", err, fs.Used(), before*3/2, before)
	}
}
