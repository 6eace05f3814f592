package desk

import (
	"github.com/ark-registry/ark/internal/core/fold"
	"github.com/ark-registry/ark/internal/core/lanes"
	"github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/seal"
)

// barred returns why the rules of an opening keep this seat from bundling a source's envelope, if they do. A bundle that the lane could not pay for
// would never be due, so the desk counts what it has packed or sent as spent already.
func (d *Desk) barred(source Source, e *seal.Hashed) (_ wire.Reason, barred bool) {
	switch p := d.parts; {
	case p == nil || e == nil || !p.Term.Roster.Rules.Rationed():
	case p.Fold.Phase() == fold.Closed:
		return wire.Closed, true
	case min(d.Allowance(), d.quotas.of(source).Left()) < wire.PriceOf(e.Envelope):
		return wire.NoAllowance, true
	}
	return 0, false
}

// Allowance returns how many more claims this seat could take now, if the roster rations them.
func (d *Desk) Allowance() int {
	if d.parts == nil {
		return 0
	}
	return max(d.parts.Fold.Allowance(d.world.Self)-d.parts.Lanes.Unpaid()-d.packedPrice, 0)
}

// Entered notes that the due envelopes of a bundle wait for the end of a window. They need no more looking after.
func (d *Desk) Entered(b *lanes.Bundle) {
	if b.Bundle == nil || !b.Waits {
		return
	}
	c := d.cargoes[b]
	c.entered, d.hasEntries = b.Due, true
	for i := range b.Due.Without(c.glimpsed).Indexes() {
		at := lanes.Item{Bundle: b, Index: i}
		for _, it := range []*item{d.items.Get(at.Digest()), d.twins[at]} {
			if it != nil {
				it.entered = true
			}
		}
	}
}

// park keeps a ticket alive while its envelope waits for a draw, and moves it out of the places, which would otherwise limit the length of a window.
func (d *Desk) park(t *ticket) {
	if t.expires = d.world.Now + d.world.RequestLife; t.place.pool == &d.parked || t.line != nil {
		return
	}
	if place, taken := d.parked.take(t.client.Source(), 1, fold.MostWaiting); taken {
		t.place.end()
		t.place = place
	}
}

// drawing reports whether an item is a claim for a draw.
func (d *Desk) drawing(it *item) bool {
	return it.envelope != nil && d.parts.Fold.InWindow()
}

// lapse takes a client's write that this seat has bundled in vain, and refuses it. But a window waits for an absent operator only while the
// log shows a claim that needs one, so a claim for a draw is bundled again for as long as its client waits.
func (d *Desk) lapse(it *item) {
	if d.drawing(it) {
		d.pursue(it)
	} else {
		d.turnAwayAll(it, d.overload(world.Lapsed, len(it.tickets)))
	}
}
