package admission

import (
	"slices"
	"time"

	"github.com/ark-registry/ark/internal/core/lanes"
	"github.com/ark-registry/ark/internal/net/wire"
)

// A rest holds the writes of one bundle that the seat relies on, and need not review for now.
//
// In a backlog the controller watches tens of thousands of writes, and looking at each in every review would make the
// backlog worse. A write that was found reliable stays so until it changes, which wakes it, or until its bundle reaches
// another stage. If a resting write has no item, it is a repair.
type rest struct {
	resting wire.Selection
	stage   stage // the bundle's stage when those writes were found reliable
	timed   bool  // the cargo is in Controller.resters
}

// A stage sums up a bundle's age and circumstances, as far as Controller.reliable reads them. While it stays the same,
// so does that verdict. At the zero stage, any repair is reliable.
type stage struct{ receiptOld, decisionOld, decisionVeryOld, closing, stalled, young bool }

// forRepairs leaves out what bears only on writes that a client awaits.
func (s stage) forRepairs() stage {
	s.young = false
	return s
}

func (ac *Controller) stageOf(b *lanes.Bundle) stage {
	w, wait := ac.world, ac.backupAfter(b.Class())
	past := func(since, wait time.Duration) bool { return since != 0 && w.Now >= since+wait }
	return stage{
		past(b.Receipted, wait), past(b.ReceiptDecided, wait), past(b.ReceiptDecided, wait+w.Patience),
		b.Class() == lanes.Updates && ac.closing(), ac.mayBeQueued(b), ac.awaitsReceipts(b),
	}
}

// watchLater keeps watching an item that a review has found reliable. If it can, it lets the item rest.
func (ac *Controller) watchLater(it *item) {
	if c := ac.cargoes[it.via.Bundle]; c != nil && it.digest == it.via.Digest() {
		it.rests = true
		ac.rest(c, it.via.Index, ac.stageOf(c.Bundle))
	} else {
		ac.watched = append(ac.watched, it)
	}
}

func (ac *Controller) rest(c *cargo, index int, at stage) {
	if c.resting.Add(index); !c.timed {
		c.timed, c.stage, ac.resters = true, at, append(ac.resters, c)
	}
}

// wake has the next review look at an item, if that rests. It must be called before the item's bundle, tickets or verdict change.
func (ac *Controller) wake(it *item) {
	if it.rests {
		ac.cargoes[it.via.Bundle].resting.Remove(it.via.Index)
		it.rests, ac.watched = false, append(ac.watched, it)
	}
}

// wakeOverdue wakes the resting writes whose bundles have reached another stage, so that the review looks at them. A
// write that is due is reliable at every stage, and sleeps on. An update that is endorsed while the epoch is closing is
// woken by Repair instead.
func (ac *Controller) wakeOverdue() {
	ac.resters = slices.DeleteFunc(ac.resters, func(c *cargo) bool {
		unsure, was := c.resting.Without(c.Due), c.stage
		if c.timed = unsure.Len() > 0; !c.timed {
			return true
		}
		if c.stage = ac.stageOf(c.Bundle); c.stage == was {
			return false
		}
		// Nearly every update rests as a repair with no item. Waking it would make one, so it sleeps on unless the
		// change bears on repairs.
		if c.timed = c.stage.forRepairs() == was.forRepairs(); c.timed {
			unsure = unsure.Without(c.glimpsed)
		}
		// Nearly every hedged claim has nine good bits by now, and is then reliable at all stages but the last.
		if c.Class() == lanes.Claims && !c.stage.decisionVeryOld {
			unsure, c.timed = unsure.Without(c.Assured), true
		}
		for i := range unsure.Indexes() {
			ac.wake(ac.find(c.Digests()[i]))
		}
		return !c.timed
	})
}
