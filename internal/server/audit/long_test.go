package audit

import (
	"testing"

	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/store/ledger/ledgertest"
)

// Pages are replayed many at a time, so the version before a record may be in its page, in its batch, or in the tree.
func TestAChainIsFollowedAcrossBatchesOfPages(t *testing.T) {
	g, fs := ledgertest.New(t, 1), faultfs.NewMemory()
	l, newest := g.Open(fs), g.Claims(0, 1, 1)[0]
	g.Commit(l, newest)
	for range 150 {
		next := g.Next(newest)
		newest = g.Next(next)
		g.Commit(l, next, newest)
	}
	if report, err := Directory(t.Context(), fs, g.Verifier, nil, nil); err != nil || report.Records != 301 || report.Checkpoint.Pages < 151 {
		t.Errorf("%+v, %v", report, err)
	}
}
