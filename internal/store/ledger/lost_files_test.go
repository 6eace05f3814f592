package ledger_test

import (
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/internal/store/ledger/ledgertest"
)

func TestFindingALostSegmentCostsOneReadingOfTheLedger(t *testing.T) {
	ledger.UseSmallSegments(t, 7)
	const pages = 600
	g, fs := ledgertest.New(t, 1), faultfs.NewMemory()
	l := sure(ledger.OpenSmall(fs, g.Verifier, 1<<20))
	for _, r := range g.Unsigned(0, pages, 1000) {
		g.Commit(l, r)
	}
	g.Must(fs.Remove(filesOf(fs, pagesFile)[1]))
	var touches atomic.Int64
	counting := hooked{fs, new(atomic.Pointer[func()])}
	counting.hook.Store(new(func() { touches.Add(1) }))
	l = sure(ledger.OpenSmall(counting, g.Verifier, 1<<20))
	sound := touches.Load()
	if gaps, _ := l.Gaps(); len(gaps) != 128 || sound > 40*pages { // Each page takes a dozen reads of its table.
		t.Errorf("it has found %d lost pages of 128, with %d reads", len(gaps), sound)
	}
}

func TestNoBaseIsOfferedBeforeTheFilesOfTheHistoryAreKnownToBeThere(t *testing.T) {
	a := newAged(t, 14, 100)
	near, both := a.disk.Clone(), a.withArchive()
	a.Must(near.Remove(filesOf(near, pagesFile)[1]))
	a.Must(both.Remove(filesOf(both, farFiles)[1]))
	for name, fs := range map[string]disk.FS{"data directory": near, "archive": archived(both)} {
		if len(a.open(fs).Bases()) > 0 {
			t.Errorf("it vouches for a history of which its %s has lost a file", name)
		}
	}
}

// A file that is open can still be read after it has been deleted, so no reading of its pages shows the loss.
func TestAFileThatIsDeletedWhileTheLedgerRunsIsMissedAndMended(t *testing.T) {
	a, path := newAged(t, 14, 100), t.TempDir()
	for name, contents := range a.disk.Contents() {
		a.Must(os.WriteFile(filepath.Join(path, name), []byte(contents), 0o600))
	}
	dir := sure(disk.OpenDir(path))
	defer dir.Close()
	l := a.open(dir)
	defer l.Close()
	checkAll(l)
	a.Must(dir.Remove(filesOf(dir, pagesFile)[1]))
	if checkAll(l); len(l.Bases()) > 0 || lacking(l) == 0 {
		t.Fatal("it vouches for a history that it lacks")
	}
	a.Must(a.mend(l))
	if a.wantWhole(l, dir); len(l.Bases()) == 0 {
		t.Error("it offers no base once it is whole")
	}
}
