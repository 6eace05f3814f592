package desk

import (
	"slices"

	"github.com/ark-registry/ark/internal/core/fold"
)

// A claim can reach the log more than once: by two seats, or in a new envelope after a rescue or a change of roster. When the seat pays, it may
// lack the other seat's bundle, and it cannot see into its own. By the claim's verdict it has both, so that is when the sponsor is billed.

// noteVerdict notes what a verdict shows of a claim that any seat has paid for.
func (d *Desk) noteVerdict(v fold.Verdict) {
	if !d.rationed() {
		return
	}
	c := d.cargoes[v.Via.Bundle]
	if c == nil || !c.Priced {
		return
	}
	own := c.Seat == d.world.Self
	if c.verdicts++; own && c.verdicts == 1 {
		d.settle()
	}
	if own && d.quotas.hasSponsors() {
		d.noteOnTab(v)
	}
	if c.verdicts < c.Due.Len() {
		return
	}
	d.notePayments()
	d.noteRepeats(c)
	if d.noteDrawn(c.Key()); own {
		d.billDrawn(d.isDrawn)
	}
}

func (d *Desk) noteOnTab(v fold.Verdict) {
	at := slices.IndexFunc(d.unbilled, func(t tab) bool { return t.Bundle == v.Via.Bundle.Key() })
	if at < 0 {
		return
	}
	t := &d.unbilled[at]
	if t.records == nil {
		t.records = make([]Stub, len(t.Charges))
	}
	if v.Claim != nil {
		digest := v.Claim.Digest()
		t.records[v.Via.Index] = Stub(digest[:])
	}
	if v.HadWon || d.enteredEarlier(v.Via) {
		t.Repeats.Add(v.Via.Index)
	}
}

// isDrawn reports whether a paid tab has had all the verdicts that this operator will see.
func (d *Desk) isDrawn(t tab) bool {
	_, undrawn := d.undrawn[t.Bundle]
	return !undrawn && !waits(d.parts.Lanes.Known(t.Bundle))
}

func (d *Desk) billDrawn(isDrawn func(tab) bool) {
	d.unbilled = slices.DeleteFunc(d.unbilled, func(t tab) bool {
		if !isDrawn(t) {
			return false
		}
		d.bill(t)
		return true
	})
}

// bill does not bill a sponsor for what this seat or another has billed before.
func (d *Desk) bill(t tab) {
	d.clerk.serial++
	t.Waits, t.Charges = 0, slices.Clone(t.Charges)
	for i, stub := range t.records {
		t.Charges[i].Record = stub
	}
	for i, c := range t.Charges {
		if a := d.quotas.open(c.Payer); a == d.quotas.public() || d.billed.addCharge(c, t.Repeats.Has(i)) {
			a.Claims++
			a.Units += uint64(c.Price)
		}
	}
	if d.quotas.hasSponsors() {
		d.paidTabs = append(d.paidTabs, tab{Tab: t.Tab, until: d.checkpoints + d.world.TallyLife})
	}
}

// billed holds the stubs of the last envelopes and records for which sponsors were billed. A seat pays for a bundle as a whole. If an epoch ends
// before all of that is due, the seat bundles the rest again and pays again. That comes out of the sponsor's quota, but is not billed twice.
type billed struct{ newer, older map[Stub]struct{} }

// billsKept is how many are remembered at least. It is enough for twice what a seat can enter in one window.
const billsKept = 1 << 17

// add reports whether a stub is new.
func (b *billed) add(identity Stub) bool {
	_, recent := b.newer[identity]
	if _, old := b.older[identity]; recent || old {
		return false
	}
	if b.newer == nil || len(b.newer) >= billsKept {
		b.newer, b.older = map[Stub]struct{}{}, b.newer
	}
	b.newer[identity] = struct{}{}
	return true
}

// addCharge reports whether a charge is to be billed: it is no repeat, and both the envelope and its record are new.
//
// The first entry of a repeat may be on an earlier tab of this seat's, which is billed later because the seat has missed its verdict. That tab
// knows only the envelope, and must still find it new. So a repeat is remembered by its record alone, if it has one.
func (b *billed) addCharge(c Charge, repeat bool) bool {
	if repeat && c.Record != (Stub{}) {
		b.add(c.Record)
		return false
	}
	newEnvelope, newRecord := b.add(c.Envelope), c.Record == Stub{} || b.add(c.Record)
	return newEnvelope && newRecord && !repeat
}
