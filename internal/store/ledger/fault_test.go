package ledger_test

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/internal/store/ledger/ledgertest"
	"github.com/ark-registry/ark/record"
)

// A move is a disk at one checkpoint, and a peer at the next.
type move struct {
	*ledgertest.Registry
	disk       *faultfs.Memory
	peer       *ledger.Ledger
	from, to   *cert.CertifiedCheckpoint
	old, added []*record.Record
}

func newMove(t *testing.T) *move {
	g := ledgertest.New(t, 1)
	m := &move{Registry: g, disk: faultfs.NewMemory(), old: g.Claims(0, 3, 10), added: g.Claims(3, 300, 4000)}
	m.from = g.Commit(g.Open(m.disk), m.old...)
	m.peer = g.Open(m.disk.Clone())
	m.to = g.Commit(m.peer, m.added...)
	return m
}

func (m *move) ways() map[string]func(*ledger.Ledger) error {
	return map[string]func(*ledger.Ledger) error{
		"commit":   func(l *ledger.Ledger) error { return m.TryCommit(l, m.added...) },
		"catch up": func(l *ledger.Ledger) error { return ledgertest.Copy(l, m.peer, m.to) },
	}
}

// survives checks l after a move that returned err, and that after a crash it is at either end and can finish.
func (m *move) survives(t *testing.T, fs *faultfs.Memory, l *ledger.Ledger, err error) {
	t.Helper()
	if err != nil {
		wantState(t, m.Registry, l, m.from, m.old)
		if m.TryCommit(l, m.added...) == nil {
			t.Fatal("wrote again after a failure")
		}
	}
	for seed := range uint64(4) { // 0 loses nothing, 1 all that is unsynced, and the others part of it
		for _, finish := range m.ways() {
			after := fs.Clone()
			after.SetCapacity(0)
			if seed == 1 {
				after.Crash(nil)
			} else if seed > 1 {
				after.Crash(rand.New(rand.NewPCG(seed, 0)))
			}
			l := m.Open(after)
			if err != nil && l.Checkpoint().Number == m.from.Number {
				wantState(t, m.Registry, l, m.from, m.old)
				m.Must(finish(l))
			}
			wantState(t, m.Registry, m.Open(after.Clone()), m.to, slices.Concat(m.old, m.added))
		}
	}
}

func TestEachStepFailsBothWays(t *testing.T) {
	m := newMove(t)
	for way, do := range m.ways() {
		for _, how := range []faultfs.Failure{faultfs.Lost, faultfs.Kept} {
			for step, err := 1, faultfs.ErrInjected; err != nil; step++ {
				fs := m.disk.Clone()
				l, before := m.Open(fs), fs.Steps()
				fs.FailStep(step, how)
				if err = do(l); errors.Is(err, faultfs.ErrInjected) != (fs.Steps()-before >= step) || step < 5 && err == nil {
					t.Fatalf("%s, failing step %d: %v", way, step, err)
				}
				m.survives(t, fs, l, err)
			}
		}
	}
}

// The server ends at the failure, and is started again with no boot, so that it can read what its disk never took.
func TestACheckpointThatIsStoredAfterAFailedSyncOutlastsAPowerCut(t *testing.T) {
	m := newMove(t)
	for _, do := range m.ways() {
		for step, err := 1, faultfs.ErrInjected; err != nil; step++ {
			fs := m.disk.Clone()
			l := m.Open(fs)
			fs.FailStep(step, faultfs.Lost)
			if err = do(l); err != nil {
				m.Must(do(m.Open(fs)))
			}
			fs.Crash(nil)
			l = m.Open(fs)
			m.Must(l.Damage())
			wantState(t, m.Registry, l, m.to, slices.Concat(m.old, m.added))
		}
	}
}

func TestFullDisk(t *testing.T) {
	m := newMove(t)
	for way, do := range m.ways() {
		whole := m.disk.Clone()
		m.Must(do(m.Open(whole)))
		for _, capacity := range []int64{m.disk.Used() + 1, whole.Used() / 2, whole.Used()} { // the last leaves no room for two heads
			fs := m.disk.Clone()
			l := m.Open(fs)
			fs.SetCapacity(capacity)
			err := do(l)
			if err == nil {
				t.Fatalf("%s fitted in %d bytes", way, capacity)
			}
			m.survives(t, fs, l, err)
		}
	}
}

func TestImportIsAllOrNothing(t *testing.T) {
	g := ledgertest.New(t, 1)
	g.Import(faultfs.NewMemory(), 2000)
	records := g.Unsigned(0, 2000, 130)
	for _, how := range []faultfs.Failure{faultfs.Lost, faultfs.Kept} {
		for step, err := 1, faultfs.ErrInjected; err != nil; step++ {
			fs := faultfs.NewMemory()
			fs.FailStep(step, how)
			im := ledger.NewImport(fs, 0)
			im.Add(records...)
			_, err = im.Finish()
			fs = fs.Clone()
			fs.Crash(rand.New(rand.NewPCG(uint64(step), 0)))
			if err != nil && g.Open(fs.Clone()).Checkpoint() == nil {
				g.Import(fs, 2000)
			}
			l := g.Open(fs)
			wantState(t, g, l, l.Checkpoint(), records)
		}
	}
}

func TestEveryFlippedByteIsCaught(t *testing.T) {
	g, good := ledgertest.New(t, 1), faultfs.NewMemory()
	peer, records := g.Open(good), g.Claims(0, 3, 5)
	g.Commit(peer, records...)
	records[0] = g.Next(records[0])
	k := g.Commit(peer, records[0])
	for _, file := range []string{pagesFile, headFile} {
		data, _ := disk.ReadFile(good, file)
		for offset := range int64(len(data)) {
			fs := good.Clone()
			running := g.Open(fs)
			fs.Flip(file, offset)
			if _, _, err := prove(g, running, namesOf(records)...); !errors.Is(err, ledger.ErrCorrupt) {
				g.Must(err)
			}
			history, err := running.History(records[0].Slot(), 9)
			if !errors.Is(err, ledger.ErrCorrupt) && (len(history) != 2 || history[0].Follows(history[1]) != nil) {
				t.Fatalf("%s, byte %d: a false history (%v)", file, offset, err)
			}

			l := g.Open(fs)
			if l.Checkpoint() != nil || !errors.Is(l.Damage(), ledger.ErrCorrupt) || g.Open(fs.Clone()).Checkpoint() != nil {
				t.Fatalf("%s, byte %d: not noticed, or forgotten on the next start", file, offset)
			}
			g.Must(ledgertest.Copy(l, peer, k))
			wantState(t, g, g.Open(fs.Clone()), k, records)
		}
	}
}

func TestPagesDamagedBeforeUseAreFetchedAgain(t *testing.T) {
	m := newMove(t)
	for _, finish := range m.ways() {
		// A commit that fails after its pages are durable leaves them ahead of the checkpoint.
		fs := m.disk.Clone()
		l := m.Open(fs)
		fs.FailStep(3, faultfs.Lost)
		m.TryCommit(l, m.added...)
		if l = m.Open(fs); l.Held() != m.to.Pages || l.Checkpoint().Number != m.from.Number {
			t.Fatalf("%d pages are held", l.Held())
		}
		fs.Flip(pagesFile, 600_000)
		m.Must(finish(l))
		wantState(t, m.Registry, m.Open(fs.Clone()), m.to, m.added)
	}
}
