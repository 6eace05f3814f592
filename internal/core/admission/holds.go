package admission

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
// rests on them: the executor counts those, by the tags that the seat puts on its envelopes.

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

func (ac *Controller) rationed() bool {
	return ac.parts != nil && ac.parts.Session.Roster.Rules.Rationed()
}

// hold sets the price of an item aside as it leaves the queue for a bundle, at the cost of the source whose turn it has had.
func (ac *Controller) hold(it *item, source Source) {
	if it.update == nil && ac.rationed() {
		it.payer = ac.quotas.of(source)
		it.payer.Held += it.price()
		ac.packedPrice += it.price()
	}
}

// dispatch sends a packing as this seat's next bundle. If that has a price, it is tagged, and holds its payers' quotas.
func (ac *Controller) dispatch(p *packing) *lanes.Bundle {
	if len(p.envelopes) == 0 || !ac.rationed() {
		return ac.parts.Lanes.Send(p.envelopes, p.updates, nil)
	}
	payers, tags := make([]*Account, len(p.items)), make([]wire.Tag, len(p.items))
	for i, it := range p.items {
		payers[i], tags[i] = it.payer, bills.TagOf(ac.world.Self, record.PublicKey(it.payer.Sponsor))
	}
	b := ac.parts.Lanes.Send(p.envelopes, nil, tags)
	ac.packedPrice, ac.unpaidBundles = 0, append(ac.unpaidBundles, unpaidBundle{b, payers})
	return b
}

func (ac *Controller) awaitPayment(b unpaidBundle) {
	b.hold(1)
	ac.unpaidBundles = append(ac.unpaidBundles, b)
}

// carryHolds begins a session with the holds of the bundles that it has inherited.
func (ac *Controller) carryHolds() {
	for _, a := range ac.quotas.accounts {
		a.Held = 0
	}
	for _, was := range world.Take(&ac.unpaidBundles) {
		if b := ac.parts.Lanes.Known(was.Key()); b != nil && b.Bundle != nil {
			ac.awaitPayment(unpaidBundle{b, was.payers})
		}
	}
	ac.quotas.noteRescue(ac.world.Verifier.LastRescue())
	ac.settle()
}

// settle brings the accounts up to the last block that the executor has applied. It fills them first, so that no fill
// cancels a later payment.
func (ac *Controller) settle() {
	if !ac.rationed() {
		return
	}
	ex, rules := ac.parts.Executor, &ac.parts.Session.Roster.Rules
	ac.quotas.fill(ex.Filled())
	ac.unpaidBundles = slices.DeleteFunc(ac.unpaidBundles, func(b unpaidBundle) bool {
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
	ac.quotas.fit(allowance{rules.ClaimsPerDay, rules.ClaimsBurst, ex.Burst()}, ex.Savings(ac.world.Self))
}

// sponsored reports whether a write is a sponsor's claim. Those have places of their own, since a mob can fill
// the public's with copies and spoilt envelopes, which cost it no allowance.
func sponsored(source Source, class lanes.Class) bool {
	_, is := source.(Sponsor)
	return is && class == lanes.Claims
}

func (ac *Controller) placesOf(source Source, class lanes.Class) *pool {
	if sponsored(source, class) {
		return &ac.sponsorsPlaces
	}
	return &ac.places[class]
}
