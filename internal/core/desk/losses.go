package desk

import (
	"slices"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/record"
)

// A claimant who is shown only a rival's certificate must look the name up, which takes a round trip to nine
// operators. Their word on the loss takes half of that, so the desk holds the outcome back for it.

// isClaim reports whether a ticket has brought an envelope. Its item's digest is then the identity, or else no key
// that the fold knows.
func (t *ticket) isClaim() bool { return t.item != nil && t.item.envelope != nil }

// holdsForLoss reports whether a ticket is to wait for the proof of its loss. An operator that has just endorsed a
// later version gives none, and liars may then give none either, so the wait has an end.
func (d *Desk) holdsForLoss(t *ticket) bool {
	if !t.isClaim() || d.parts == nil || !d.parts.Fold.ExpectsLoss(t.item.digest) {
		return false
	}
	if t.heldUntil == 0 {
		t.heldUntil, d.losers = d.world.Now+d.world.BackupAfter, append(d.losers, t)
	}
	return d.world.Now < t.heldUntil
}

// Lost answers those who wait for an envelope whose loss has just been proven.
func (d *Desk) Lost(envelope record.Digest) {
	if it := d.items.Get(envelope); it != nil && it.settled {
		for _, t := range slices.Backward(it.tickets) { // Answering a ticket moves none of those before it.
			d.answer(t)
		}
	}
}

// releaseLosers answers the tickets whose proofs have not come in time.
func (d *Desk) releaseLosers() {
	for len(d.losers) > 0 && (d.losers[0].closed || d.world.Reached(d.losers[0].heldUntil)) {
		t := d.losers[0]
		if d.losers[0], d.losers = nil, d.losers[1:]; !t.closed {
			d.answer(t)
		}
	}
}

// lossOf returns the proof that a ticket is being shown its name's newest record, or nil.
func (d *Desk) lossOf(t *ticket, shown *cert.Certified) *cert.Loss {
	if !t.isClaim() || d.parts == nil {
		return nil
	}
	return d.parts.Fold.Loss(t.item.digest, shown.Record.Slot())
}
