package admission

import (
	"github.com/ark-registry/ark/internal/core/budget"
	"github.com/ark-registry/ark/record"
)

// asWrite describes an item to package budget, which rations the daily budget. Reading the ledger is slow, so it is
// done only while the lane's budget is scarce.
func (ac *Controller) asWrite(it *item, source Source) budget.Write {
	w := budget.Write{Kind: budget.Claims, Source: source}
	if it.update != nil {
		w.Kind, w.Size = budget.Updates, len(it.update.Bytes())
	} else {
		w.Size = it.envelope.BodyLength(ac.world.Size)
	}
	if _, isSponsor := source.(Sponsor); isSponsor {
		w.Source = nil
	}
	if !ac.parts.Session.Budget.IsScarce(w.Kind) {
		return w
	}
	if w.Ledger = ac.world.Ledger.Length(); it.update != nil {
		w.Rested = ac.world.Ledger.GrowthSince(record.Slot{Name: it.update.Slot().Name, Version: it.update.Version - 1})
	}
	return w
}

// takeRation reports whether the daily budget lets this seat bundle an item for a source. If so, it charges the seat
// and the source.
func (ac *Controller) takeRation(it *item, source Source) bool {
	b, w := &ac.parts.Session.Budget, ac.asWrite(it, source)
	if !b.Admits(w) {
		return false
	}
	b.Spend(w)
	return true
}

// chargeRepair charges a repair's share of the daily budget to the lane that first brought the update.
func (ac *Controller) chargeRepair(it *item) {
	ac.parts.Session.Budget.Spend(ac.asWrite(it, budget.Lane(ac.parts.Marks.LaneOf(it.update.Digest()))))
}
