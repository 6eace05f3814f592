package node

import (
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

const (
	// An operator that has been behind its peers for this long fetches pages instead of waiting for its own decision.
	maxLag = 600 * time.Millisecond
	// shunFor is how long a checkpoint whose pages nobody served is no target.
	shunFor = 3 * time.Second
)

// reviewLag asks a peer that says it is ahead to prove it.
func (n *Node) reviewLag() {
	c, have := &n.checkpoints, n.cfg.Ledger.Checkpoint()
	number := n.checkpointNumber()
	if c.target != nil {
		number = max(number, c.target.Number)
	}
	ahead := n.present().Without(n.self)
	for seat := range ahead.Seats() {
		if n.peers[seat].checkpoint <= number && (have != nil || c.target != nil) {
			ahead = ahead.Without(seat)
		}
	}
	switch {
	case ahead == 0:
		c.behindFrom = 0
	case n.members.State() != wire.Live || c.behindFrom != 0 && n.now > c.behindFrom+maxLag:
		n.sendToSome(1, ahead, &wire.Want{Slot: record.Slot{Name: cert.CheckpointName}})
	case c.behindFrom == 0:
		c.behindFrom = n.now
	}
}

// served reports whether some honest peer has the target's pages. Liars can complete a certificate that no honest operator
// has seen, and then a catch-up cannot end until one of the endorsers is shown it.
func (n *Node) served() bool {
	holders := 0
	for seat := range n.present().Seats() {
		if n.peers[seat].checkpoint >= n.checkpoints.target.Number {
			holders++
		}
	}
	return holders >= n.size.OneHonest()
}

// reviewTarget shows a certificate that has yet to lead anywhere to this operator's own slot, and to the peers'.
func (n *Node) reviewTarget() {
	target := n.checkpoints.target
	if target == nil || target.Number <= n.checkpointNumber() {
		return
	}
	n.hearCheckpoint(target)
	if n.catchUp(); !n.served() {
		n.sendToSome(1, n.present(), &wire.Checkpoint{Certified: target})
	}
}

func (n *Node) hearCheckpoint(k *cert.CertifiedCheckpoint) {
	if k.Certificate != nil && !n.members.Honours(k.Certificate) {
		return
	}
	if s := n.slots[k.Slot()]; s != nil {
		// The sender may be a liar that will not serve the pages, so this operator may have to be the first that can.
		s.HearQuorum(k.Certificate)
		if n.step(s); s.winner != nil {
			return
		}
	}
	if c := &n.checkpoints; (c.target == nil || k.Number > c.target.Number) && (k.Number != c.shunned || n.now >= c.shunnedUntil) {
		c.target = k
		n.catchUp()
	}
}

func (n *Node) catchUp() {
	c := &n.checkpoints
	if c.target == nil || c.writing > 0 || n.cfg.Ledger.Checkpoint() != nil && c.target.Number <= n.checkpointNumber() {
		return
	}
	if n.members.State() == wire.Starting && !n.members.Lost() && n.ledgerReady(c.reached) && !n.served() {
		return // going live would have to wait for it, and it may be waiting for this operator
	}
	c.writing++
	target := c.target
	n.env.CatchUp(target, func(err error) {
		if n.cfg.Ledger.Checkpoint() == nil || n.checkpointNumber() < target.Number {
			// The peers may need this operator to get there, and it may first need an older checkpoint that they do serve.
			c.target, c.shunned, c.shunnedUntil = nil, target.Number, n.env.Now()+shunFor
		}
		n.resume(err, n.wrote)
	})
}

// ledgerReady reports whether the ledger is at rest, at this checkpoint or later.
func (n *Node) ledgerReady(number uint64) bool {
	return n.checkpoints.writing == 0 && n.cfg.Ledger.Checkpoint() != nil && n.checkpointNumber() >= number
}
