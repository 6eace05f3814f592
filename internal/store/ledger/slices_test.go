package ledger_test

import (
	"runtime"
	"testing"

	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/store/ledger/ledgertest"
	"github.com/ark-registry/ark/record"
)

// The checkpoint has about 60 MB of records, some of which follow versions in the ledger, or in the same checkpoint.
func TestALargeCheckpointIsHeldAndWrittenInSlices(t *testing.T) {
	g, fs := ledgertest.New(t, 1), faultfs.NewMemory()
	l := g.Open(fs)
	earlier := g.Claims(0, 100, 10)
	g.Commit(l, earlier...)
	records := g.Unsigned(100, 14_000, record.MaxData)
	var newest []*record.Record
	for _, r := range earlier {
		second := g.Next(r)
		newest = append(newest, g.Next(second))
		records = append(records, second, newest[len(newest)-1])
	}
	records = ledgertest.Sorted(records)
	heap := func() int {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		return int(m.HeapAlloc)
	}
	before := heap()
	update, err := l.PrepareAt(records, 1_700_000_000_000)
	g.Must(err)
	if held := heap() - before; held > 24<<20 {
		t.Errorf("the checkpoint holds %d MiB beside its records", held>>20)
	}
	runtime.KeepAlive(records)
	g.Must(l.Commit(update, g.Certify(&update.Checkpoint)))

	// A copy checks every page against the checkpoint.
	other := g.Open(faultfs.NewMemory())
	g.Must(ledgertest.Copy(other, l, l.Checkpoint()))
	wantState(t, g, other, l.Checkpoint(), newest)
	wantState(t, g, l, l.Checkpoint(), newest)
}

// undated-slices-lose-their-hashes. The executor gives a checkpoint its time even if its pages get no date.
func TestALargeCheckpointWhosePagesHaveNoDateIsWrittenAsItWasHashed(t *testing.T) {
	g := ledgertest.New(t, 1)
	l, records := g.Open(faultfs.NewMemory()), ledgertest.Sorted(g.Unsigned(0, 5000, record.MaxData))
	update, err := l.PrepareAt(records, 0)
	g.Must(err)
	update.Checkpoint.Time = 1_700_000_000_000
	g.Must(l.Commit(update, g.Certify(&update.Checkpoint)))
	g.Must(ledgertest.Copy(g.Open(faultfs.NewMemory()), l, l.Checkpoint()))
}
