package rescue

import (
	"errors"
	"maps"
	"strings"
	"testing"

	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/internal/store/ledger/ledgertest"
)

func TestANewcomersCheckpointIsKeptWithAnotherLedgersHistory(t *testing.T) {
	g, older, newcomer := ledgertest.New(t, 1), faultfs.NewMemory(), faultfs.NewMemory()
	peer, first := g.Open(older), g.Claims(0, 1, 100)[0]
	newest := first
	for g.Commit(peer, first); newest.Version < 10; g.Commit(peer, newest) {
		newest = g.Next(newest)
	}
	g.Must(ledgertest.Repeat(peer.BaseMaker(500, ledgertest.NoPause).Make))
	l := g.Open(newcomer)
	g.Must(errors.Join(ledgertest.TakeBase(l, peer), ledgertest.Copy(l, peer, peer.Checkpoint())))
	k, before := g.Commit(l, g.Next(newest)), older.Contents()

	if _, err := newestLedger(g.Verifier, 0, []disk.FS{newcomer}); err == nil || !strings.Contains(err.Error(), "lacks its oldest segments") {
		t.Errorf("with the newcomer's ledger alone: %v", err)
	}
	kept, err := newestLedger(g.Verifier, 0, []disk.FS{older, newcomer})
	g.Must(err)
	history, err := kept.History(first.Slot(), 1)
	if g.Must(err); kept.Checkpoint().Checkpoint != k.Checkpoint || history[0].Digest() != first.Digest() || !maps.Equal(before, older.Contents()) {
		t.Errorf("it keeps checkpoint %d of %d", kept.Checkpoint().Number, k.Number)
	}
}

func TestAnOperatorsDataAndArchiveMayBeNamedApart(t *testing.T) {
	g, near, far := ledgertest.New(t, 1), faultfs.NewMemory(), faultfs.NewMemory()
	peer, newest := g.Open(faultfs.NewMemory()), g.Claims(0, 1, 100)[0]
	age := func(l *ledger.Ledger) {
		for range 10 {
			g.Commit(l, newest)
			newest = g.Next(newest)
		}
		g.Must(ledgertest.Repeat(l.BaseMaker(500, ledgertest.NoPause).Make))
	}
	age(peer)
	whole, err := ledger.WithArchive(near, far)
	g.Must(err)
	l := g.Open(whole)
	g.Must(errors.Join(ledgertest.TakeBase(l, peer), ledgertest.Copy(l, peer, peer.Checkpoint())))
	g.Must(ledgertest.Repeat(func() (bool, error) { return ledgertest.CopySegment(l, peer) }))
	age(l)

	stranger := faultfs.NewMemory()
	stranger.Put("ledger-pages", "another shard's archive")
	kept, err := newestLedger(g.Verifier, 0, []disk.FS{stranger, far, near})
	if g.Must(err); kept.Checkpoint().Checkpoint != l.Checkpoint().Checkpoint {
		t.Errorf("it keeps checkpoint %d of %d", kept.Checkpoint().Number, l.Checkpoint().Number)
	}
}
