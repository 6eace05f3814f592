package catchup

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/store/ledger/ledgertest"
)

func TestAPageThatNobodyReadsIsFoundDamagedWithinADay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, fs := ledgertest.New(t, 1), faultfs.NewMemory()
		l := g.Open(fs)
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		go scrub(ctx, l)
		for day := range 3 {
			g.Commit(l, g.Claims(day, day+1, 1)...)
			fs.Flip("ledger-pages", int64(len(fs.Contents()["ledger-pages"])-1))
			time.Sleep(25 * time.Hour)
			if gaps, _ := l.Gaps(); len(gaps) != day+1 {
				t.Fatalf("after %d days the gaps are %v", day+1, gaps)
			}
		}
	})
}
