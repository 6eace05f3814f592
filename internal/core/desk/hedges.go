package desk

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
	asked     time.Duration // when the first client brought the claim, or else the first sponsor
	sponsored bool
	carriers  []lanes.Item // the newest bundle of each seat that has it
}

func (it *item) hedged() *hedge {
	if it.hedge == nil {
		it.hedge = new(hedge)
	}
	return it.hedge
}

// noteAsking starts the wait. A sponsor starts it again, since a liar can pose as a client of the public at every seat at once.
func (d *Desk) noteAsking(it *item, t *ticket) {
	if !d.drawing(it) {
		return
	}
	if h, bySponsor := it.hedged(), sponsored(t.client.Source(), lanes.Claims); h.asked == 0 || bySponsor && !h.sponsored {
		h.asked, h.sponsored = d.world.Now, bySponsor
	}
}

func (it *item) noteCarrier(at lanes.Item) {
	if at.Bundle.Priced {
		h := it.hedged()
		h.carriers = append(slices.DeleteFunc(h.carriers, func(older lanes.Item) bool { return older.Bundle.Seat == at.Bundle.Seat }), at)
	}
}

// leavesToOthers reports whether a claim for a draw is to wait a little longer for the bundles that have it. However many of those liars
// send, the wait ends BackupAfter from when the client came, or Patience later if nine have been heard to mark the claim good.
func (d *Desk) leavesToOthers(it *item) bool {
	if !d.drawing(it) || it.hedge == nil {
		return false
	}
	first := d.find(it.envelope.Identity()) // That is another item if this one is a twin.
	if first == nil || first.bundles == 0 {
		return false
	}
	if first.entered {
		for _, t := range world.Take(&it.tickets) {
			d.attach(t, first.digest, it.envelope, nil)
		}
		return true
	}
	wait := d.world.BackupAfter
	if slices.ContainsFunc(first.hedged().carriers, func(at lanes.Item) bool { return at.Bundle.Assured.Has(at.Index) }) {
		wait += d.world.Patience
	}
	return d.world.Now < it.hedge.asked+wait
}
