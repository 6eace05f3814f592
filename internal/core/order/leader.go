package order

import (
	"slices"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/wire"
)

// Lead proposes the next block, if this operator leads and it is time. A block holds whole reports, so voting never
// waits for anything to be fetched. Call it just before a frame is written, since the block leaves with that frame's
// batch.
func (l *Log) Lead() {
	sess := l.session
	if sess.Self != l.Leader() || l.number < l.decided.View {
		return
	}
	p := new(wire.Proposal)
	var parent Position
	var known bool
	switch {
	case l.tip != nil:
		parent, known = l.position(l.tip.digest)
		known = known && !l.held && parent.Height < l.base()+uint64(sess.InFlight) && l.hasReportsAfter(parent)
	case len(l.leaves) >= sess.Size.Quorum():
		p.Opening = slices.Clone(l.leaves)
		parent, known = l.position(highestLock(l.leaves).Digest)
		known = known && l.opensAfter(l.leaves, parent)
	}
	if !known || !sess.Reached(l.nextSend) {
		return
	}
	l.nextSend, p.Block = sess.Now+sess.BlockEvery, l.blockAfter(parent)
	if l.Propose(sess.Self, p); len(p.Opening) > 0 {
		l.signer.Note().Opening = p
	}
}

// announce sends a block that this operator proposes to all, once its own prepare for that block is durable. If the
// block were sent sooner, a leader that lost power could come back and propose another block at the same height, which
// nobody would prepare.
func (l *Log) announce(prepare cert.Entry) {
	if b := l.blocks[prepare.Digest]; b != nil {
		l.session.Send(l.session.Live, l.proposal(b))
	}
}

func (l *Log) proposal(b *wire.Block) *wire.Proposal {
	if l.opening != nil && l.opening.Block.Digest() == b.Digest() {
		return l.opening
	}
	return &wire.Proposal{Block: b}
}

func (l *Log) hasReportsAfter(parent Position) bool {
	for seat := range int(l.session.Size) {
		if l.nextToTake(&l.turns, seat, parent.Next[seat]) != nil {
			return true
		}
	}
	return false
}

// nextToTake returns the report that follows a seat's last one in the leader's blocks, or nil if that has not come or
// must wait. The leader takes it once it is due, and sooner if it has heard it.
func (l *Log) nextToTake(t *turns, seat int, next uint64) *wire.Report {
	in := &l.inboxes[seat]
	r := in.reports[max(next, in.start)]
	if r == nil || !l.mayPropose(seat) || r.heard == 0 && !l.session.Reached(l.dueAt(t, r.Report)) {
		return nil
	}
	return r.Report
}

// mayPropose reports whether the other operators would prepare a block with more of a seat's reports now. They refuse
// reports beyond a rate, which only a liar's backlog exceeds.
func (l *Log) mayPropose(seat int) bool {
	return l.session.Reached(l.prepared[seat].Next(l.session.Patience))
}

// blockAfter returns a block with each seat's next reports. The block is kept well below the largest size allowed, so
// that after a stall the first block is decided soon, and no block takes long to execute.
func (l *Log) blockAfter(parent Position) *wire.Block {
	b := &wire.Block{Epoch: l.session.Epoch, View: l.number, Height: parent.Height + 1, Parent: parent.Digest, Next: parent.Next}
	t := l.turns // The real ones are spent when the block is prepared.
	for seat := range int(l.session.Size) {
		for room := wire.SeatBytes / 8; room > 0; {
			r := l.nextToTake(&t, seat, b.Next[seat])
			if r == nil {
				break
			}
			b.Reports, b.Next[seat], room = append(b.Reports, r), r.Number+1, room-r.Size()
			l.spendTurn(&t, r, l.session.Now)
		}
	}
	return b
}

// proposeAgain sends a peer the blocks of this view that have been announced, and are not decided yet.
func (l *Log) proposeAgain(peer int) {
	if l.tip == nil {
		return
	}
	for _, b := range slices.Backward(l.ancestry(l.tip.digest, l.decided.Height)) {
		if box := l.prepares[b.Height]; b.View == l.number && box != nil && box.Has(l.session.Self) {
			p := l.proposal(b)
			l.session.Help(peer, p, b.Size()+len(p.Opening)*quorumBytes)
		}
	}
}
