package order

import (
	"testing"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// After each unsigned block, the leader frees its height with a signed one that cannot be taken.
func TestALeaderCannotPileUpBlocksAtOneHeight(t *testing.T) {
	r := settled(t)
	ofAnotherEpoch := r.signed(&wire.Block{Epoch: 1, Height: 200}, 0)
	for i := range byte(100) {
		r.log.Propose(0, &wire.Proposal{Block: &wire.Block{Height: 200, Parent: record.Digest{i}}})
		r.log.Passed(0, ofAnotherEpoch)
	}
	if held := len(r.log.blocks) + len(r.log.offered); held > 1 {
		t.Errorf("the operator holds %d blocks of one height", held)
	}
}

func TestALeaderCannotPileUpOpenings(t *testing.T) {
	r := settled(t)
	r.log.NewView(r.Quorum(cert.Entry{Kind: cert.KindComplaint}))
	leaves := r.leaves(9, 1, nil)
	ofAnotherEpoch := r.signed(&wire.Block{Epoch: 1, View: 1, Height: 1}, 0, leaves...)
	for i := range uint64(100) {
		b := &wire.Block{View: 1, Height: 1}
		b.Next[0] = i
		r.log.Propose(1, &wire.Proposal{Block: b, Opening: leaves})
		r.log.Passed(1, ofAnotherEpoch)
	}
	if held := len(r.log.blocks); held > 0 {
		t.Errorf("the operator has kept %d openings that nobody has prepared", held)
	}
}

func TestBlocksThatNobodyHasPreparedGoWithTheirView(t *testing.T) {
	r := settled(t)
	for height := range uint64(100) {
		r.prepares(&wire.Block{Height: 2 + height}, false)
	}
	r.log.NewView(r.Quorum(cert.Entry{Kind: cert.KindComplaint}))
	if held := len(r.log.blocks) + len(r.log.offered); held > 0 {
		t.Errorf("the operator still holds %d of the last leader's blocks", held)
	}
}

// The operator lacks the leader's prepares, so it has prepared neither block.
func TestBlocksThatWereOnlyOfferedAreDecidedAndKept(t *testing.T) {
	r := settled(t)
	first := r.block(0, nil, 1)
	second := r.block(0, first, 1)
	r.log.Propose(0, &wire.Proposal{Block: second})
	r.votes(9, entry(cert.KindCommit, second))
	r.log.Propose(0, &wire.Proposal{Block: first})
	if r.log.Height() != 2 || len(r.log.ancestry(second.Digest(), 0)) != 2 {
		t.Errorf("the log is at height %d, with %d blocks for its peers", r.log.Height(), len(r.log.blocks))
	}
}
