package rescue

import (
	"errors"
	"maps"
	"strings"
	"testing"

	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/store/disk"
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
