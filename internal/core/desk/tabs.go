package desk

import (
	"slices"

	"github.com/ark-registry/ark/internal/core/lanes"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// A tab says whose envelopes are in a bundle that this seat has yet to pay for. An envelope holds its price of one account from when
// it is queued. The account is charged when the log charges the seat, and at no other time, so a hedge that a peer has bundled is free.
type tab struct {
	bundle *lanes.Bundle
	payers []*account // of each envelope
}

// lines yields the account and the price of each envelope.
func (t tab) lines(yield func(*account, int) bool) {
	for i, a := range t.payers {
		if !yield(a, wire.PriceOf(t.bundle.Envelopes[i])) {
			return
		}
	}
}

func (d *Desk) rationed() bool { return d.parts != nil && d.parts.Term.Roster.Rules.Rationed() }

// hold sets the price of an item aside as it joins the queue, at the cost of its first ticket.
func (d *Desk) hold(it *item) {
	if it.update == nil && d.rationed() {
		it.payer = d.quotas.of(it.tickets[0].client.Source())
		it.payer.Held += it.price()
		d.queuedPrice += it.price()
	}
}

// unhold undoes hold, as the item leaves the queue.
func (d *Desk) unhold(it *item) {
	if it.payer != nil {
		it.payer.Held -= it.price()
		d.queuedPrice -= it.price()
	}
}

// openTab holds the price of some items again, now that a bundle has them.
func (d *Desk) openTab(b *lanes.Bundle, items []*item) {
	if !b.Priced {
		return
	}
	t := tab{bundle: b, payers: make([]*account, len(items))}
	for i, it := range items {
		t.payers[i] = it.payer
	}
	d.keepTab(t)
}

func (d *Desk) keepTab(t tab) {
	d.tabs = append(d.tabs, t)
	for a, price := range t.lines {
		a.Held += price
	}
}

// carryTabs begins a term with the tabs of those bundles that its lanes have taken over. Nothing else of the last term is held any more.
func (d *Desk) carryTabs(bundles []*lanes.Bundle) {
	for _, a := range d.quotas.accounts {
		a.Held = 0
	}
	payers := map[wire.BundleKey][]*account{}
	for _, t := range d.tabs {
		payers[t.bundle.Key()] = t.payers
	}
	d.tabs = nil
	for _, b := range bundles {
		if b.Seat == d.world.Self && b.Priced && payers[b.Key()] != nil {
			d.keepTab(tab{b, payers[b.Key()]})
		}
	}
	d.settle()
}

// settle brings the accounts up to the last block that the fold has applied.
func (d *Desk) settle() {
	if !d.rationed() {
		return
	}
	f := d.parts.Fold
	seat := bucket{perDay: d.parts.Term.Roster.Rules.ClaimsPerDay, burst: f.Burst(), level: f.Allowance(d.world.Self), filled: f.Filled()}
	d.quotas.follow(seat, func() { d.tabs = slices.DeleteFunc(d.tabs, d.closeTab) })
}

// closeTab reports whether the seat has paid for a tab's bundle, or never will. If it has, the accounts are charged.
func (d *Desk) closeTab(t tab) bool {
	paid := t.bundle.Due != wire.Selection{}
	if !paid && !t.bundle.Dropped() {
		return false
	}
	for a, price := range t.lines {
		a.Held -= price
	}
	for i := 0; paid && i < len(t.payers); i++ {
		a, price := t.payers[i], uint64(wire.PriceOf(t.bundle.Envelopes[i]))
		if a.Owed += price * secondsInADay; a == d.quotas.public() || d.billed.add(t.bundle.Digests()[i]) {
			a.Claims++
			a.Units += price
		}
	}
	return true
}

// billed holds the identities of the last envelopes for which sponsors were billed. A seat pays for a bundle as a whole. If an epoch ends
// before all of that is due, the seat bundles the rest again and pays again. That comes out of the sponsor's quota, but is not billed twice.
type billed struct{ newer, older map[record.Digest]struct{} }

// billsKept is how many are remembered at least. It is twice what a seat can enter in one window.
const billsKept = 1 << 16

// add reports whether an envelope is new.
func (b *billed) add(identity record.Digest) bool {
	_, recent := b.newer[identity]
	if _, old := b.older[identity]; recent || old {
		return false
	}
	if b.newer == nil || len(b.newer) >= billsKept {
		b.newer, b.older = map[record.Digest]struct{}{}, b.newer
	}
	b.newer[identity] = struct{}{}
	return true
}

// sponsored reports whether a write is a sponsor's claim. Those have places and room of their own, since a mob can fill the public's
// with copies and spoilt envelopes, which cost it no allowance.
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

func (d *Desk) roomOf(source Source, class lanes.Class) *pool {
	if sponsored(source, class) {
		return d.sponsorsRoom
	}
	return &d.room[class]
}
