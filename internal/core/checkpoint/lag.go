package checkpoint

import (
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

const (
	// An operator that has been behind its peers for this long fetches pages instead of waiting for its own decision.
	maxLag = 600 * time.Millisecond
	// shunFor is how long a checkpoint whose pages nobody served is no target.
	shunFor = 3 * time.Second
	// claimLasts is how long a peer's word on its checkpoint counts.
	claimLasts = 500 * time.Millisecond
)

// A peer is what one seat has last said of its ledger.
type peer struct {
	checkpoint uint64
	saidAt     time.Duration
}

// lag is how far the operator is behind its peers.
type lag struct {
	target       *cert.CertifiedCheckpoint // the newest that they have shown
	shunned      uint64                    // the last that nobody served
	shunnedUntil time.Duration
	behindFrom   time.Duration
	restarted    bool // and has reached no checkpoint since, so it may have been behind for long
}

// HearPulse takes a peer's word on the checkpoint that it has.
func (k *Keeper) HearPulse(seat int, checkpoint uint64) { k.peers[seat] = peer{checkpoint, k.Now} }

// holders returns the peers that have lately said that they have reached a checkpoint.
func (k *Keeper) holders(number uint64) (seats roster.Set) {
	for seat, p := range k.peers[:k.Size] {
		if p.saidAt != 0 && k.Now < p.saidAt+claimLasts && p.checkpoint >= number {
			seats = seats.With(seat)
		}
	}
	return seats
}

// reviewLag asks a peer that says it is ahead to prove it.
func (k *Keeper) reviewLag() {
	l := &k.lag
	var wanted uint64 // without a ledger, any checkpoint will do
	if k.Ledger.Checkpoint() != nil {
		wanted = k.Checkpoint() + 1
	}
	if l.target != nil {
		wanted = max(wanted, l.target.Number+1)
	}
	switch ahead := k.holders(wanted); {
	case ahead == 0:
		l.behindFrom = 0
	case !k.live() || l.restarted || l.behindFrom != 0 && k.Now > l.behindFrom+maxLag:
		k.SendTo(k.Draw(1, ahead), &wire.Want{Slot: record.Slot{Name: cert.CheckpointName}})
	case l.behindFrom == 0:
		l.behindFrom = k.Now
	}
}

// served reports whether some honest peer has the target's pages. Liars can complete a certificate that no honest operator
// has seen, and then a catch-up cannot end until one of the endorsers is shown it.
func (k *Keeper) served() bool { return k.holders(k.lag.target.Number).Len() >= k.Size.OneHonest() }

// reviewTarget shows a certificate that has yet to lead anywhere to this operator's own slot, and to the peers'.
func (k *Keeper) reviewTarget() {
	target := k.lag.target
	if target == nil || target.Number <= k.Checkpoint() {
		return
	}
	k.HearCheckpoint(target)
	k.catchUp()
	if !k.served() {
		k.SendTo(k.Draw(1, k.holders(0)), &wire.Checkpoint{Certified: target})
	}
}

// HearCheckpoint sets about bringing the ledger to a verified checkpoint.
func (k *Keeper) HearCheckpoint(c *cert.CertifiedCheckpoint) {
	if c.Certificate != nil && !k.Members.Honours(c.Certificate) {
		return
	}
	if s := k.find(c.Number); s != nil {
		// The sender may be a liar that will not serve the pages, so this operator may have to be the first that can.
		s.HearQuorum(c.Certificate)
		k.step(s)
		if s.winner != nil {
			return
		}
	}
	if l := &k.lag; (l.target == nil || c.Number > l.target.Number) && (c.Number != l.shunned || k.Now >= l.shunnedUntil) {
		l.target = c
		k.catchUp()
	}
}

func (k *Keeper) catchUp() {
	l := &k.lag
	if l.target == nil || k.writing > 0 || k.Ledger.Checkpoint() != nil && l.target.Number <= k.Checkpoint() {
		return
	}
	if k.Members.State() == wire.Starting && !k.Members.Lost() && k.Ready(k.reached) && !k.served() {
		return // going live would have to wait for it, and it may be waiting for this operator
	}
	k.writing++
	target := l.target
	k.Log.Debug("catching up", "from", k.Checkpoint(), "to", target.Number)
	k.CatchUp(target, func() {
		if k.Ledger.Checkpoint() == nil || k.Checkpoint() < target.Number {
			// The peers may need this operator to get there, and it may first need an older checkpoint that they do serve.
			l.target, l.shunned, l.shunnedUntil = nil, target.Number, k.Now+shunFor
		}
		k.wrote()
	})
}
