package desk

import (
	"slices"

	"github.com/ark-registry/ark/internal/net/wire"
)

// An operator that catches up by a checkpoint never sees the blocks in which its last bundles were paid for, and the checkpoint does not name
// them. So every operator stores every seat's latest payments before it signs a checkpoint, and tells a seat of its own. A checkpoint has
// five honest signers, so a seat finds each payment in its own books or hears of it from five peers, and four liars cannot invent one.

// notePayments takes those of the blocks that the fold has applied. A restarted operator applies some again.
func (d *Desk) notePayments() {
	for _, key := range d.parts.Lanes.TakePaid() {
		if p := &d.payments[key.Seat]; !includes(p, key) {
			p.Bundles = append(p.Bundles[max(len(p.Bundles)+1-wire.MaxPayments, 0):], [8]byte(key.ID[:]))
			d.clerk.serial++
		}
	}
}

func includes(p *wire.Payments, key wire.BundleKey) bool {
	return slices.Contains(p.Bundles, [8]byte(key.ID[:]))
}

// askForPayments asks all peers, if any tab is adrift.
func (d *Desk) askForPayments() {
	if w := d.world; slices.ContainsFunc(d.tabs, tab.isAdrift) {
		w.Send(w.Size.All().Without(w.Self), &wire.WantPayments{})
	}
}

// WantPayments answers a peer, unless that has had its share of help.
func (d *Desk) WantPayments(peer int) {
	if p := d.payments[peer]; len(p.Bundles) > 0 && d.world.MayProve(peer) {
		d.world.Prove(peer, &p, 8*len(p.Bundles))
	}
}

// Payments takes a peer's word for this seat's.
func (d *Desk) Payments(peer int, p *wire.Payments) {
	for i, t := range d.tabs {
		if t.isAdrift() && includes(p, t.Bundle) {
			d.tabs[i].witnesses = t.witnesses.With(peer)
		}
	}
}

// isWitnessed reports whether an honest operator says that a tab has been paid.
func (d *Desk) isWitnessed(t tab) bool {
	return t.witnesses.Has(d.world.Self) || t.witnesses.Len() >= d.world.Size.OneHonest()
}
