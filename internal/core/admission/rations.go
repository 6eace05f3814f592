package admission

import (
	"github.com/ark-registry/ark/internal/core/budget"
	"github.com/ark-registry/ark/record"
)

// asWrite describes an item to package budget, which has the rule. The ledger is consulted only while the lane's budget is scarce.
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

// takeRation reports whether the seat's budget lets it bundle an item for a source, and if so counts that against both.
func (ac *Controller) takeRation(it *item, source Source) bool {
	b, w := &ac.parts.Session.Budget, ac.asWrite(it, source)
	if !b.Admits(w) {
		return false
	}
	b.Spend(w)
	return true
}

// chargeRepair counts a repair that the seat has bundled against the lane that has left it.
func (ac *Controller) chargeRepair(it *item) {
	ac.parts.Session.Budget.Spend(ac.asWrite(it, budget.Lane(ac.parts.Marks.LaneOf(it.update.Digest()))))
}
