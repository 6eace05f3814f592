package ledger_test

import (
	"bytes"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/internal/store/ledger/ledgertest"
	"github.com/ark-registry/ark/record"
)

const pagesFile, headFile = "ledger-pages", "ledger-checkpoint"

// prove checks l's answers as a reader would, and returns the checkpoint and records.
func prove(g *ledgertest.Registry, l *ledger.Ledger, names ...record.NameHash) (*cert.CertifiedCheckpoint, []cert.Item, error) {
	k, items, err := l.Prove(names)
	if err != nil {
		return nil, nil, err
	}
	reading, err := g.Answer(&cert.Ask{Names: names}, &cert.Answer{Checkpoint: k})
	for i := 0; i < len(items) && err == nil; i++ {
		err = reading.Authentic(&items[i])
	}
	return k, items, err
}

func namesOf(records []*record.Record) (names []record.NameHash) {
	for _, r := range records {
		names = append(names, r.Slot().Name)
	}
	return names
}

// wantState checks that l is at k, where records are the newest of their names.
func wantState(t *testing.T, g *ledgertest.Registry, l *ledger.Ledger, k *cert.CertifiedCheckpoint, records []*record.Record) {
	t.Helper()
	at, items, err := prove(g, l, append(namesOf(records), record.HashName("absent.ark"))...)
	g.Must(err)
	if at.Checkpoint != k.Checkpoint || items[len(records)].Record != nil {
		t.Fatalf("at checkpoint %d, want %d", at.Number, k.Number)
	}
	for i, want := range records {
		r, err := l.Record(want.Slot().Name)
		g.Must(err)
		if r.Digest() != want.Digest() || items[i].Record.Digest() != want.Digest() || l.Newest(want.Slot().Name).Digest != want.Digest() {
			t.Fatalf("wrong record for %s", want.Name)
		}
	}
}

func TestCommitReopenAndCopy(t *testing.T) {
	g, fs, copied := ledgertest.New(t, 1), faultfs.NewMemory(), faultfs.NewMemory()
	l := g.Open(fs)
	wantState(t, g, l, &cert.CertifiedCheckpoint{}, nil)
	records, changed := g.Claims(0, 700, 2000), l.Changed()
	first := g.Commit(l, records...)
	<-changed
	g.Commit(l)
	second := g.Next(records[0])
	records[0], records[1] = g.Next(second), g.Next(records[1])
	k := g.Commit(l, second, records[0], records[1])
	if k.Number != 3 || k.Names != 700 || first.Pages < 5 || k.Pages != first.Pages+1 {
		t.Fatalf("%+v", k.Checkpoint)
	}
	wantState(t, g, l, k, records)
	wantState(t, g, g.Open(fs.Clone()), k, records)

	follower := g.Open(copied)
	g.Must(ledgertest.Copy(follower, l, first))
	g.Must(ledgertest.Copy(follower, l, k))
	wantState(t, g, follower, k, records)
	for _, name := range []string{pagesFile, headFile} {
		a, _ := disk.ReadFile(fs, name)
		if b, _ := disk.ReadFile(copied, name); !bytes.Equal(a, b) {
			t.Errorf("%s differs", name)
		}
	}
}

func TestPrepareRefusesBrokenChains(t *testing.T) {
	g := ledgertest.New(t, 1)
	l, claims := g.Open(faultfs.NewMemory()), ledgertest.Sorted(g.Claims(0, 3, 1))
	g.Commit(l, claims[0])
	rival, err := record.Content{Name: claims[0].Name, Version: 1, Owner: claims[0].Owner}.With(nil)
	g.Must(err)
	for why, records := range map[string][]*record.Record{
		"again":        {claims[0]},
		"twice":        {claims[1], claims[1]},
		"out of order": {claims[2], claims[1]},
		"a gap":        {g.Next(claims[1])},
		"a fork":       {g.Next(rival)},
		"first roster": {g.Roster().Record},
	} {
		if _, err := l.Prepare(records); err == nil {
			t.Errorf("%s: no error", why)
		}
	}
}

func TestOnlyOneUpdateOfABaseCommits(t *testing.T) {
	g := ledgertest.New(t, 1)
	l, claims := g.Open(faultfs.NewMemory()), g.Claims(0, 2, 1)
	loser, err := l.Prepare(claims[:1])
	g.Must(err)
	k := g.Commit(l, claims[1])
	if err := l.Commit(loser, g.Certify(&loser.Checkpoint)); !errors.Is(err, ledger.ErrStale) {
		t.Fatal(err)
	}
	wantState(t, g, l, k, claims[1:])
}

func TestCommitOverPagesAlreadyFetched(t *testing.T) {
	g := ledgertest.New(t, 1)
	ahead, l, claims := g.Open(faultfs.NewMemory()), g.Open(faultfs.NewMemory()), g.Claims(0, 20, 1)
	g.Commit(ahead, claims[:10]...)
	k := g.Commit(ahead, claims[10:]...)
	pages, err := ledger.Verify(&k.Checkpoint, 0, ahead.Pages(&wire.GetPages{Count: 2, Size: 2}))
	g.Must(errors.Join(err, l.Extend(pages)))
	wantState(t, g, l, g.Commit(l, claims[:10]...), claims[:10])
	g.Must(l.Advance(k))
	wantState(t, g, l, k, claims)
}

func TestHistory(t *testing.T) {
	g, fs := ledgertest.New(t, 1), faultfs.NewMemory()
	l, chain := g.Open(fs), g.Claims(0, 1, 1)
	for len(chain) < 600 {
		chain = append(chain, g.Next(chain[len(chain)-1]))
	}
	for part := range slices.Chunk(chain, 140) {
		g.Commit(l, part...)
	}
	follower := g.Open(faultfs.NewMemory())
	g.Must(ledgertest.Copy(follower, l, l.Checkpoint()))
	for _, l := range []*ledger.Ledger{l, follower, g.Open(fs.Clone())} {
		for from, want := range map[uint64]int{0: 0, 1: 1, 3: 3, 255: 5, 256: 5, 257: 5, 513: 5, 600: 5, 601: 0} {
			history, err := l.History(record.Slot{Name: chain[0].Slot().Name, Version: from}, 5)
			if err != nil || len(history) != want {
				t.Fatalf("from %d: %d versions, %v", from, len(history), err)
			}
			for i, r := range history {
				if r.Digest() != chain[int(from)-1-i].Digest() {
					t.Fatalf("from %d: version %d at %d", from, r.Version, i)
				}
			}
		}
	}
}

func TestRosterStartsAtVersionTwo(t *testing.T) {
	g := ledgertest.New(t, 1)
	l, first := g.Open(faultfs.NewMemory()), g.Roster().Record
	second, err := first.Next().Sign(g.ID(), first, g.OfflineKeys...)
	g.Must(err)
	g.Commit(l, second)
	if history, err := l.History(second.Slot(), 9); err != nil || len(history) != 1 {
		t.Fatal(history, err)
	}
}

func TestImport(t *testing.T) {
	g, fs := ledgertest.New(t, 1), faultfs.NewMemory()
	g.Import(fs, 5000)
	l, fresh := g.Open(fs), g.Open(faultfs.NewMemory())
	if _, _, err := fresh.Prove(nil); fresh.Checkpoint() != nil || fresh.Damage() != nil || !errors.Is(err, ledger.ErrNotReady) {
		t.Fatal("an empty directory stands in for the import:", err)
	}
	g.Must(ledgertest.Copy(fresh, l, l.Checkpoint()))
	wantState(t, g, fresh, l.Checkpoint(), g.Unsigned(0, 5000, 130))
	if each := fs.Used() / 5000; each > 270 {
		t.Errorf("%d bytes a name on disk", each)
	}
	if ledger.NewImport(fs, 0).Add() == nil {
		t.Error("imported over a ledger")
	}
	im, claim := ledger.NewImport(faultfs.NewMemory(), 0), g.Claims(0, 1, 1)[0]
	g.Must(im.Add(claim, g.Next(claim)))
	if err := im.Add(claim); !errors.Is(err, record.ErrWrongParent) {
		t.Error("imported a name twice:", err)
	}
	if _, err := im.Finish(); err == nil {
		t.Error("finished a failed import")
	}
}

func TestForeignDirectoryIsLeftAlone(t *testing.T) {
	g, fs := ledgertest.New(t, 2), faultfs.NewMemory()
	g.Commit(g.Open(fs), g.Claims(0, 1, 1)...)
	_, otherShard := ledger.Open(fs, g.Verifier, 1)
	_, otherRegistry := ledger.Open(fs, ledgertest.New(t, 3).Verifier, 0)
	if !errors.Is(otherShard, ledger.ErrForeign) || !errors.Is(otherRegistry, ledger.ErrForeign) {
		t.Fatal(otherShard, otherRegistry)
	}
}

func TestReadersSeeWholeCheckpoints(t *testing.T) {
	g := ledgertest.New(t, 1)
	l, follower, records := g.Open(faultfs.NewMemory()), g.Open(faultfs.NewMemory()), g.Claims(0, 30, 1)
	var done atomic.Bool
	var readers sync.WaitGroup
	for _, l := range []*ledger.Ledger{l, follower} {
		names := namesOf(records)
		readers.Go(func() {
			for !done.Load() {
				k, _, err := prove(g, l, names...)
				if err != nil || l.Newest(names[0]).Slot.Version < k.Number {
					t.Error("an inconsistent read:", err)
					return
				}
			}
		})
	}
	for i := range 20 {
		g.Must(ledgertest.Copy(follower, l, g.Commit(l, append(g.Unsigned(100+2500*i, 2600+2500*i, 1), records...)...)))
		for i := range records {
			records[i] = g.Next(records[i])
		}
	}
	done.Store(true)
	readers.Wait()
}

func TestLongMoveGivesAWholeCheckpointOrNone(t *testing.T) {
	g := ledgertest.New(t, 1)
	source, l, records := g.Open(faultfs.NewMemory()), g.Open(faultfs.NewMemory()), g.Unsigned(0, 17_000, 4000)
	g.Must(ledgertest.Copy(l, source, g.Commit(source, records[:10]...)))
	g.Commit(source, records[10:9000]...)
	k, moved := g.Commit(source, records[9000:]...), make(chan error, 1)
	go func() { moved <- ledgertest.Copy(l, source, k) }()
	for len(moved) == 0 {
		if _, _, err := prove(g, l, namesOf(records[:20])...); !errors.Is(err, ledger.ErrNotReady) {
			g.Must(err)
		}
	}
	g.Must(<-moved)
	wantState(t, g, l, k, records)
}

// An operator's loop looks names up, and its readers warm the tree for their paths, also during a catch-up. Only the race detector can fail this test.
func TestWarmingDoesNotRaceWithARebuild(t *testing.T) {
	g, fs := ledgertest.New(t, 1), faultfs.NewMemory()
	g.Import(fs, 2000)
	source, l := g.Open(fs), g.Open(faultfs.NewMemory())
	records := g.Unsigned(0, 64, 1)
	moved := make(chan error, 1)
	go func() { moved <- ledgertest.Copy(l, source, source.Checkpoint()) }()
	for len(moved) == 0 {
		l.Newest(records[0].Slot().Name)
		l.Prove(namesOf(records))
	}
	g.Must(<-moved)
}
