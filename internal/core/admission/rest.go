package admission

import (
	"slices"
	"time"

	"github.com/ark-registry/ark/internal/core/lanes"
	"github.com/ark-registry/ark/internal/net/wire"
)

// A rest is the watched writes of one cargo that need not be looked at for now.
//
// In a backlog the controller watches tens of thousands of writes, and looking at each in every review would make the backlog worse. A write that
// was found reliable stays so until it changes, which wakes it, or until its bundle reaches another stage. A glimpsed write that rests is a repair.
type rest struct {
	resting wire.Selection
	stage   stage // at which those were found reliable
	timed   bool  // the cargo is among the controller's resters
}

// A stage is all that Controller.reliable can come to hold against a bundle. At the zero stage, any repair is reliable.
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

// watchLater takes an item that a review has found reliable.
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

// wakeOverdue wakes the writes whose bundles have reached another stage. One that is due is reliable at any. An update that is endorsed
// while the epoch is closing comes to Repair again, which wakes it.
func (ac *Controller) wakeOverdue() {
	ac.resters = slices.DeleteFunc(ac.resters, func(c *cargo) bool {
		unsure, was := c.resting.Without(c.Due), c.stage
		if c.timed = unsure.Len() > 0; !c.timed {
			return true
		}
		if c.stage = ac.stageOf(c.Bundle); c.stage == was {
			return false
		}
		// Nearly every update rests as a glimpsed repair while its bundle is young, and would otherwise be given an item for that.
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
