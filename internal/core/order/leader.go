package order

import (
	"slices"

	"github.com/ark-registry/ark/internal/net/wire"
)

// propose makes the next block, if this operator leads. A block holds reports by value, so voting never waits for a bundle.
func (l *Log) propose() {
	t := l.term
	if t.Self != l.Leader() || l.number < l.decided.View {
		return
	}
	p := new(wire.Proposal)
	var parent Position
	var known bool
	switch {
	case l.tip != nil:
		parent, known = l.position(l.tip.digest)
		known = known && parent.Height < l.decided.Height+uint64(t.InFlight) && l.hasReportsAfter(parent)
	case len(l.leaves) == t.Size.Quorum():
		p.Opening = l.leaves
		parent, known = l.position(highestLock(l.leaves).Digest)
	}
	if !known || !t.Reached(l.nextSend) {
		return
	}
	l.nextSend, p.Block = t.Now+t.BlockEvery, l.blockAfter(parent)
	t.Send(t.Live, p)
	l.Propose(t.Self, p)
}

func (l *Log) hasReportsAfter(parent Position) bool {
	for seat := range int(l.term.Size) {
		if parent.Next[seat] < l.inboxes[seat].next {
			return true
		}
	}
	return false
}

// blockAfter returns a block with as many of each seat's next reports as fit.
func (l *Log) blockAfter(parent Position) *wire.Block {
	b := &wire.Block{Epoch: l.term.Epoch, View: l.number, Height: parent.Height + 1, Parent: parent.Digest, Next: parent.Next}
	for seat := range int(l.term.Size) {
		in, room := &l.inboxes[seat], wire.SeatBytes
		for r := in.reports[b.Next[seat]]; r != nil && r.heard != 0 && r.Size() <= room; r = in.reports[b.Next[seat]] {
			b.Reports, room = append(b.Reports, r.Report), room-r.Size()
			b.Next[seat]++
		}
	}
	return b
}

// proposeAgain sends a peer this view's blocks that are not decided yet.
func (l *Log) proposeAgain(peer int) {
	if l.tip == nil {
		return
	}
	for _, b := range slices.Backward(l.ancestry(l.tip.digest, l.decided.Height)) {
		switch {
		case l.opening != nil && b == l.opening.Block:
			l.term.Help(peer, l.opening, b.Size()+len(l.opening.Opening)*quorumBytes)
		case b.View == l.number:
			l.term.Help(peer, &wire.Proposal{Block: b}, b.Size())
		}
	}
}
