package desk

import (
	"slices"

	"github.com/ark-registry/ark/internal/core/lanes"
	"github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/bills"
	"github.com/ark-registry/ark/record"
)

// An envelope holds its price of one account from when it is bundled. The account is charged when the log charges the
// seat, and at no other time, so a hedge that a peer has bundled is free. A crash forgets the holds, and no bill
// rests on them: the fold counts those, by the tags that the seat puts on its envelopes.

// An unpaidBundle is one of this seat's, with the account that each of its envelopes holds.
type unpaidBundle struct {
	*lanes.Bundle
	payers []*Account
}

// hold sets the bundle's price aside, or frees it if sign is -1.
func (b unpaidBundle) hold(sign int) {
	for i, a := range b.payers {
		a.Held += sign * wire.PriceOf(b.Envelopes[i])
	}
}

func (d *Desk) rationed() bool { return d.parts != nil && d.parts.Term.Roster.Rules.Rationed() }

// hold sets the price of an item aside as it leaves the queue for a bundle, at the cost of the source whose turn it has had.
func (d *Desk) hold(it *item, source Source) {
	if it.update == nil && d.rationed() {
		it.payer = d.quotas.of(source)
		it.payer.Held += it.price()
		d.packedPrice += it.price()
	}
}

// dispatch sends a packing as this seat's next bundle. If that has a price, it is tagged, and holds its payers' quotas.
func (d *Desk) dispatch(p *packing) *lanes.Bundle {
	if len(p.envelopes) == 0 || !d.rationed() {
		return d.parts.Lanes.Send(p.envelopes, p.updates, nil)
	}
	payers, tags := make([]*Account, len(p.items)), make([]wire.Tag, len(p.items))
	for i, it := range p.items {
		payers[i], tags[i] = it.payer, bills.TagOf(d.world.Self, record.PublicKey(it.payer.Sponsor))
	}
	b := d.parts.Lanes.Send(p.envelopes, nil, tags)
	d.packedPrice, d.unpaidBundles = 0, append(d.unpaidBundles, unpaidBundle{b, payers})
	return b
}

func (d *Desk) awaitPayment(b unpaidBundle) {
	b.hold(1)
	d.unpaidBundles = append(d.unpaidBundles, b)
}

// carryHolds begins a term with the holds of the bundles that it has inherited.
func (d *Desk) carryHolds() {
	for _, a := range d.quotas.accounts {
		a.Held = 0
	}
	for _, was := range world.Take(&d.unpaidBundles) {
		if b := d.parts.Lanes.Known(was.Key()); b != nil && b.Bundle != nil {
			d.awaitPayment(unpaidBundle{b, was.payers})
		}
	}
	d.quotas.noteRescue(d.world.Verifier.LastRescue())
	d.settle()
}

// settle brings the accounts up to the last block that the fold has applied. It fills them first, so that no fill
// cancels a later payment.
func (d *Desk) settle() {
	if !d.rationed() {
		return
	}
	f, rules := d.parts.Fold, &d.parts.Term.Roster.Rules
	d.quotas.fill(f.Filled())
	d.unpaidBundles = slices.DeleteFunc(d.unpaidBundles, func(b unpaidBundle) bool {
		paid := b.Due != wire.Selection{}
		if !paid && !b.Dropped() {
			return false
		}
		b.hold(-1)
		for i := 0; paid && i < len(b.payers); i++ {
			b.payers[i].charge(wire.PriceOf(b.Envelopes[i]))
		}
		return true
	})
	d.quotas.fit(allowance{rules.ClaimsPerDay, rules.ClaimsBurst, f.Burst()}, f.Savings(d.world.Self))
}

// sponsored reports whether a write is a sponsor's claim. Those have places of their own, since a mob can fill
// the public's with copies and spoilt envelopes, which cost it no allowance.
func sponsored(source Source, class lanes.Class) bool {
	_, is := source.(Sponsor)
	return is && class == lanes.Claims
}

func (d *Desk) placesOf(source Source, class lanes.Class) *pool {
	if sponsored(source, class) {
		return &d.sponsorsPlaces
	}
	return &d.places[class]
}
