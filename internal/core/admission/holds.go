package admission

import (
	"slices"

	"github.com/ark-registry/ark/internal/core/lanes"
	"github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/bills"
	"github.com/ark-registry/ark/record"
)

// This file charges sponsors' quotas. When the seat bundles an envelope, it sets its price aside in one account, as a
// "hold". The account is charged only when the log charges the seat, so a hedge that a peer has bundled is free. A
// crash forgets the holds, but no bill rests on them: the executor counts the bills, by the tags that the seat puts on
// its envelopes.

// An unpaidBundle is a bundle of this seat's that the log has yet to charge for, with the account that will pay for
// each envelope.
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

// hold sets an item's price aside as it leaves the queue for a bundle, in the account of the source whose turn it has
// used.
func (ac *Controller) hold(it *item, source Source) {
	if it.update == nil && ac.rationed() {
		it.payer = ac.quotas.of(source)
		it.payer.Held += it.price()
		ac.packedPrice += it.price()
	}
}

// dispatch sends the packed writes as this seat's next bundle. If claims are rationed, each envelope is tagged with its
// sponsor, and the bundle is remembered until the log has charged for it.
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

// carryHolds rebuilds the holds at the start of a session, from the unpaid bundles that the lanes still have.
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

// settle brings the sponsors' accounts up to the last block that the executor has applied. It refills them before it
// charges them, or a refill could cancel a later payment.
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

// sponsored reports whether a write is a sponsor's claim. Sponsors' claims have places of their own at the seat. A mob
// can fill the public's places with copies and spoilt envelopes, which cost it no allowance.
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
