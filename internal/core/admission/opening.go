package admission

import (
	"github.com/ark-registry/ark/internal/core/executor"
	"github.com/ark-registry/ark/internal/core/lanes"
	"github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/seal"
)

// barred reports whether the rules of an opening forbid this seat to bundle a source's envelope, and why. A bundle that
// the lane could not pay for would never be due, so what the seat has packed or sent counts as spent already.
func (ac *Controller) barred(source Source, e *seal.Hashed) (_ wire.Reason, barred bool) {
	switch p := ac.parts; {
	case p == nil || e == nil || !p.Session.Roster.Rules.Rationed():
	case p.Executor.Phase() == executor.Closed:
		return wire.Closed, true
	case min(ac.Allowance(), ac.quotas.of(source).Left()) < wire.PriceOf(e.Envelope):
		return wire.NoAllowance, true
	}
	return 0, false
}

// Allowance returns how many more claims this seat could take now, if the roster rations them.
func (ac *Controller) Allowance() int {
	if ac.parts == nil {
		return 0
	}
	return max(ac.parts.Executor.Allowance(ac.world.Self)-ac.parts.Lanes.Unpaid()-ac.packedPrice, 0)
}

// Entered notes that the due envelopes of a bundle have entered a draw, and wait for the end of its window. They need
// no more bundling.
func (ac *Controller) Entered(b *lanes.Bundle) {
	if b.Bundle == nil || !b.Waits {
		return
	}
	c := ac.cargoes[b]
	c.entered, ac.hasEntries = b.Due, true
	for i := range b.Due.Without(c.glimpsed).Indexes() {
		at := lanes.Item{Bundle: b, Index: i}
		for _, it := range []*item{ac.items.Get(at.Digest()), ac.twins[at]} {
			if it != nil {
				it.entered = true
			}
		}
	}
}

// park keeps a ticket from expiring while its envelope waits for a draw. It also frees the ticket's place, or the
// places would run out in a long window.
func (ac *Controller) park(t *ticket) {
	if t.expires = ac.world.Now + ac.world.RequestLife; t.place.pool == &ac.parked || t.line != nil {
		return
	}
	if place, taken := ac.parked.take(t.client.Source(), 1, executor.MostWaiting); taken {
		t.place.end()
		t.place = place
		t.item.shareEnvelope()
	}
}

// shareEnvelope has an item that waits for a draw use its bundle's copy of the envelope. Parked tickets are bounded in
// number only, and with their clients' copies they would hold the window a second time.
func (it *item) shareEnvelope() {
	for _, at := range it.carriers {
		if at.Bundle.Waits && at.Bundle.Due.Has(at.Index) && it.envelope != nil {
			it.envelope = it.envelope.In(at.Bundle.Envelopes[at.Index])
			return
		}
	}
}

// drawing reports whether an item is a claim for a draw.
func (ac *Controller) drawing(it *item) bool {
	return it.envelope != nil && ac.parts.Executor.InWindow()
}

// lapse deals with a client's write whose bundle from this seat has expired without becoming due. It refuses the write,
// unless that is a claim for a draw. A window waits for an absent operator only while the log shows a claim that needs
// one, so such a claim is bundled again for as long as its client waits.
func (ac *Controller) lapse(it *item) {
	if ac.drawing(it) {
		ac.pursue(it)
	} else {
		ac.turnAwayAll(it, ac.overload(world.Lapsed, len(it.tickets)))
	}
}
