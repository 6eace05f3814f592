package admission

import (
	"slices"
	"time"

	"github.com/ark-registry/ark/internal/core/lanes"
	"github.com/ark-registry/ark/internal/core/world"
)

// A hedge is what a seat knows of the others that hold the same claim for a draw.
//
// A client hands such a claim to five seats, one after another, and each seat that bundles it pays. A liar can show them all a bundle that is
// never due. If they gave up on that together, each would pay. So each counts its wait from when the client came, which the liar does not
// choose, and the later ones find the first one's bundle stored by then. See journal/bugs/lured-and-paid-again.md.
type hedge struct {
	asked     time.Duration // when the first client brought the claim; the first sponsor resets it
	sponsored bool
}

func (it *item) hedged() *hedge {
	if it.hedge == nil {
		it.hedge = new(hedge)
	}
	return it.hedge
}

// noteAsking starts the time for which a claim for a draw is left to other seats' bundles. A liar could start that time
// early at every seat, by posing as a client of the public. So the first sponsor to bring the claim starts it again.
func (ac *Controller) noteAsking(it *item, t *ticket) {
	if !ac.drawing(it) {
		return
	}
	if h, bySponsor := it.hedged(), sponsored(t.client.Source(), lanes.Claims); h.asked == 0 || bySponsor && !h.sponsored {
		h.asked, h.sponsored = ac.world.Now, bySponsor
	}
}

func (it *item) noteCarrier(at lanes.Item) {
	sameSeat := func(older lanes.Item) bool { return older.Bundle.Seat == at.Bundle.Seat }
	it.carriers = append(slices.DeleteFunc(it.carriers, sameSeat), at)
}

// leavesToOthers reports whether this seat should hold back a claim for a draw, since another bundle has it and a
// second one would be paid for too. Liars may send any number of bundles, so the wait ends BackupAfter from when the
// client came, or Patience later if nine have marked the claim good.
func (ac *Controller) leavesToOthers(it *item) bool {
	if !ac.drawing(it) || it.hedge == nil {
		return false
	}
	first := ac.find(it.envelope.Identity()) // That is another item if this one is a twin.
	if first == nil || first.bundles == 0 {
		return false
	}
	if first.entered {
		for _, t := range world.Take(&it.tickets) {
			ac.attach(t, first.digest, it.envelope, nil)
		}
		return true
	}
	wait := ac.world.BackupAfter
	if slices.ContainsFunc(first.carriers, func(at lanes.Item) bool { return at.Bundle.Assured.Has(at.Index) }) {
		wait += ac.world.Patience
	}
	return ac.world.Now < it.hedge.asked+wait
}
