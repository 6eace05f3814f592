package order

import (
	"slices"
	"testing"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
)

// passedTo returns the blocks that a peer has been passed since the last call.
func (r *rig) passedTo(peer int) (blocks []*wire.Block) {
	for _, sent := range world.Take(&r.Sent) {
		if m, ok := sent.Message.(*wire.Passed); ok && sent.To.Has(peer) {
			blocks = append(blocks, m.Block)
		}
	}
	return blocks
}

// signed returns a block with the prepare that its leader has made in some life.
func (r *rig) signed(b *wire.Block, life cert.Life, opening ...*wire.Leave) *wire.Passed {
	m := &wire.Passed{Proposal: wire.Proposal{Block: b, Opening: opening}, Prepare: r.Vote(int(b.View), entry(cert.KindPrepare, b)).Signed().Member}
	header := *m.Prepare.Header
	header.Number, m.Prepare.Header = header.Number+life.Start(), &header
	return m
}

// The registry is quiet, so no later prepare comes to show the operator what it lacks.
func TestAnOperatorAsksForABlockThatAPeerPreparedWhileItLackedAnother(t *testing.T) {
	r := settled(t)
	first := r.block(0, nil, 1)
	r.log.Vote(r.Vote(5, entry(cert.KindPrepare, first)))
	r.log.Vote(r.Vote(5, entry(cert.KindPrepare, r.block(0, first, 3))))
	r.prepares(first, true)
	if r.timeToComplaint(r.Size.All()); r.log.Wants() != world.One(5) {
		t.Errorf("it asks %013b for blocks", r.log.Wants())
	}
}

func TestAPeerThatHasHadItsShareOfHelpIsPassedTheBlocksLater(t *testing.T) {
	r := settled(t)
	first := r.block(0, nil, 1)
	second := r.block(0, first, 1)
	ask := func() { r.log.HearHeartbeat(5, &wire.Heartbeat{Wants: world.One(r.Self)}) }
	r.prepares(first, true)
	r.Prove(5, new(wire.Blocks), r.HelpBytes)
	ask()
	if r.prepares(second, true); len(r.passedTo(5)) > 0 {
		t.Fatal("the peer was helped beyond its share")
	}
	r.Pass(r.Patience)
	ask()
	if ask(); !slices.Equal(r.passedTo(5), []*wire.Block{first, second}) {
		t.Error("the peer was not passed each block once")
	}
}

func TestOnlyTheFirstBlockThatAPeerHasNotPreparedIsRepeated(t *testing.T) {
	r := settled(t)
	r.log.HearHeartbeat(5, &wire.Heartbeat{Wants: world.One(r.Self)})
	var chain []*wire.Block
	for b := (*wire.Block)(nil); len(chain) < 3; chain = append(chain, b) {
		b = r.block(0, b, 1)
		r.prepares(b, true)
	}
	r.log.Vote(r.Vote(5, entry(cert.KindPrepare, chain[0])))
	r.passedTo(5)
	r.Pass(r.Patience / 2)
	r.log.Tick(0)
	if r.log.Tick(0); !slices.Equal(r.passedTo(5), chain[1:2]) {
		t.Error("the second block was not repeated, once and alone")
	}
}

func TestAPeerThatPreparedARivalFirstIsShownTheOtherBlock(t *testing.T) {
	r := settled(t)
	own := r.block(0, nil, 1)
	r.log.Vote(r.Vote(5, entry(cert.KindPrepare, r.block(0, nil, 2))))
	r.prepares(own, true)
	r.Pass(r.Patience / 2)
	if r.log.Tick(0); !slices.Equal(r.passedTo(5), []*wire.Block{own}) {
		t.Error("the peer was left on its fork")
	}
}

// The block and the prepare would not verify together, so the peer would hang up on this operator.
func TestABlockOfAnEarlierViewIsNotPassedOnWithTheNewLeadersPrepare(t *testing.T) {
	r := settled(t)
	old := r.block(0, nil, 1)
	r.prepares(old, true)
	r.log.NewView(r.Quorum(cert.Entry{Kind: cert.KindComplaint}))
	r.log.Vote(r.Vote(1, cert.Entry{Kind: cert.KindPrepare, Number: 1, Round: 1, Digest: old.Digest()}))
	if r.log.Vote(r.Vote(5, entry(cert.KindPrepare, r.block(1, nil, 2)))); len(r.passedTo(5)) > 0 {
		t.Error("the old block was shown as a rival")
	}
}

// The two blocks lie on one chain, so showing both would convict the leader in no peer's eyes.
func TestAPrepareThatNamesABlockOfAnotherHeightGivesWay(t *testing.T) {
	r := settled(t)
	first := r.block(0, nil, 1)
	second := r.block(0, first, 1)
	r.prepares(first, true)
	r.log.Vote(r.Vote(0, cert.Entry{Kind: cert.KindPrepare, Number: 2, Digest: first.Digest()}))
	if r.log.Passed(5, r.signed(second, 1)); !r.said(entry(cert.KindPrepare, second)) {
		t.Error("the operator is stranded")
	}
}

func TestBlocksOfTwoLivesAreShownToAll(t *testing.T) {
	r := settled(t)
	own, rival := r.block(0, nil, 1), r.block(0, nil, 2)
	r.prepares(own, true)
	r.log.Passed(5, r.signed(rival, 1))
	if len(r.complaints()) == 0 || !slices.Equal(r.passedTo(6), []*wire.Block{rival, own}) {
		t.Error("the leader has forked its view with impunity")
	}
}

func TestASignedOpeningThatCannotBePreparedGivesWay(t *testing.T) {
	r := settled(t)
	locked := r.block(0, nil, 1)
	r.prepares(locked, true)
	r.log.NewView(r.Quorum(cert.Entry{Kind: cert.KindComplaint}))
	r.prepares(&wire.Block{View: 1, Height: 1, Next: [roster.MaxSeats]uint64{3: 7}}, false, r.leaves(9, 1, nil)...)
	sound := r.block(1, locked, 2)
	if r.log.Passed(5, r.signed(sound, 0, r.leaves(9, 1, locked)...)); !r.said(entry(cert.KindPrepare, sound)) {
		t.Error("the operator is stranded")
	}
}

func TestALeaderIsTardyIfItLeavesAnOperatorToItsPeers(t *testing.T) {
	for name, sends := range map[string]bool{"is overtaken": true, "sends nothing": false} {
		r := settled(t)
		for range 20 {
			b := &wire.Block{Height: r.log.Height() + 1, Parent: r.log.decided.Digest}
			r.log.Passed(5, r.signed(b, 0))
			if r.Pass(r.Slack / 4); sends {
				r.prepares(b, true)
			}
			r.Pass(r.Slack / 4)
			r.log.Tick(0)
			r.votes(9, entry(cert.KindCommit, b))
		}
		if r.log.dallies() == sends {
			t.Errorf("a leader that %s dallies: %v", name, !sends)
		}
	}
}
