package desk

import (
	"slices"

	"github.com/ark-registry/ark/internal/core/lanes"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
)

// An operator that catches up by a checkpoint never sees the blocks in which its last bundles were paid for, and the checkpoint does not name
// them. So every operator stores every seat's latest payments before it signs a checkpoint, and tells a seat of its own. A checkpoint has
// five honest signers, so a seat finds each payment in its own books or hears of it from five peers, and four liars cannot invent one.

// A Wait is that of a payment whose claims have yet to be drawn. A rescue drops such claims, and their clients send them again.
type Wait struct {
	Roster uint64 // under which it was paid
	Until  uint64 // the checkpoint that has its verdicts, unless it waits for a window to end
}

// awaitDraw allows for a window's claims being drawn just after the checkpoint that ends it.
func (d *Desk) awaitDraw(key wire.BundleKey) {
	_, ended := d.parts.Fold.Epoch()
	d.undrawn[key] = Wait{d.parts.Term.Roster.Version(), ended + 2}
	d.clerk.serial++
}

func (d *Desk) noteDrawn(key wire.BundleKey) {
	delete(d.undrawn, key)
	d.clerk.serial++
}

// reviewUndrawn ends the wait for verdicts that the operator has passed by, in catching up, and for peers' payments that it has forgotten.
func (d *Desk) reviewUndrawn() {
	stored := d.world.Ledger.Checkpoint()
	for key, wait := range d.undrawn {
		switch {
		case key.Seat != d.world.Self && !includes(&d.payments[key.Seat], key):
			d.noteDrawn(key)
		case waits(d.parts.Lanes.Known(key)):
			d.awaitDraw(key)
		case stored != nil && stored.Number >= wait.Until:
			d.noteDrawn(key)
		}
	}
}

// forgetUndrawn forgets the payments for claims that a rescue has dropped, so that no seat is told to bill those.
func (d *Desk) forgetUndrawn() {
	for key, wait := range d.undrawn {
		if p := &d.payments[key.Seat]; wait.Roster < d.world.Verifier.LastRescue() {
			p.Bundles = slices.DeleteFunc(slices.Clone(p.Bundles), func(id [8]byte) bool { return id == [8]byte(key.ID[:]) })
			d.noteDrawn(key)
		}
	}
}

// notePayments takes those of the blocks that the fold has applied. A restarted operator applies some again.
func (d *Desk) notePayments() {
	for _, key := range d.parts.Lanes.TakePaid() {
		if p := &d.payments[key.Seat]; !includes(p, key) {
			p.Bundles = append(p.Bundles[max(len(p.Bundles)+1-wire.MaxPayments, 0):], [8]byte(key.ID[:]))
			d.awaitDraw(key)
		}
	}
}

// noteRepeats notes which envelopes of a drawn bundle another seat had entered first, in case its own seat is away.
func (d *Desk) noteRepeats(c *cargo) {
	key := c.Key()
	p, noted := &d.payments[key.Seat], wire.Repeats{Bundle: [8]byte(key.ID[:])}
	for i := range c.Due.Without(c.glimpsed).Indexes() {
		if d.enteredEarlier(lanes.Item{Bundle: c.Bundle, Index: i}) {
			noted.Items.Add(i)
		}
	}
	if noted.Items.Len() == 0 {
		return
	}
	others := slices.DeleteFunc(slices.Clone(p.Repeats), func(r wire.Repeats) bool { return r.Bundle == noted.Bundle || !slices.Contains(p.Bundles, r.Bundle) })
	p.Repeats = append(others[max(len(others)+1-wire.MaxPayments, 0):], noted)
	d.clerk.serial++
}

func repeatsIn(p *wire.Payments, key wire.BundleKey) wire.Selection {
	if at := slices.IndexFunc(p.Repeats, func(r wire.Repeats) bool { return r.Bundle == [8]byte(key.ID[:]) }); at >= 0 {
		return p.Repeats[at].Items
	}
	return wire.Selection{}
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

// WantPayments answers a peer, unless that has had its share of help. Before a term, the payments may be from before a rescue.
func (d *Desk) WantPayments(peer int) {
	if p := d.payments[peer]; d.parts != nil && len(p.Bundles) > 0 && d.world.MayProve(peer) {
		d.world.Prove(peer, &p, 8*len(p.Bundles))
	}
}

// Payments takes a peer's word for this seat's.
func (d *Desk) Payments(peer int, p *wire.Payments) {
	for i := range d.tabs {
		t := &d.tabs[i]
		if !t.isAdrift() || !includes(p, t.Bundle) {
			continue
		}
		if t.witnesses == nil {
			t.witnesses = map[wire.Selection]roster.Set{}
		}
		for said, peers := range t.witnesses { // Only a peer's last word counts, so a liar cannot fill the map.
			if t.witnesses[said] = peers.Without(peer); t.witnesses[said] == 0 {
				delete(t.witnesses, said)
			}
		}
		repeats := repeatsIn(p, t.Bundle)
		if t.witnesses[repeats] = t.witnesses[repeats].With(peer); d.believes(t.witnesses[repeats]) {
			t.Repeats = repeats
		}
	}
}

func (d *Desk) believes(witnesses roster.Set) bool {
	return witnesses.Has(d.world.Self) || witnesses.Len() >= d.world.Size.OneHonest()
}

// isWitnessed reports whether an honest operator says that a tab has been paid. Until the tab would lapse, they must agree on its repeats too.
func (d *Desk) isWitnessed(t tab) bool {
	var all roster.Set
	for _, peers := range t.witnesses {
		all |= peers
	}
	return d.believes(t.witnesses[t.Repeats]) || d.checkpoints >= t.until && d.believes(all)
}
