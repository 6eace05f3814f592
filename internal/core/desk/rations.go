package desk

import (
	"github.com/ark-registry/ark/internal/core/budget"
	"github.com/ark-registry/ark/record"
)

// asWrite describes an item to package budget, which has the rule. The ledger is consulted only while the lane's budget is scarce.
func (d *Desk) asWrite(it *item, source Source) budget.Write {
	w := budget.Write{Kind: budget.Claims, Source: source}
	if it.update != nil {
		w.Kind, w.Size = budget.Updates, len(it.update.Bytes())
	} else {
		w.Size = it.envelope.BodyLength(d.world.Size)
	}
	if _, isSponsor := source.(Sponsor); isSponsor {
		w.Source = nil
	}
	if !d.parts.Term.Budget.IsScarce(w.Kind) {
		return w
	}
	if w.Ledger = d.world.Ledger.Length(); it.update != nil {
		w.Rested = d.world.Ledger.GrowthSince(record.Slot{Name: it.update.Slot().Name, Version: it.update.Version - 1})
	}
	return w
}

// takeRation reports whether the seat's budget lets it bundle an item for a source, and if so counts that against both.
func (d *Desk) takeRation(it *item, source Source) bool {
	b, w := &d.parts.Term.Budget, d.asWrite(it, source)
	if !b.Admits(w) {
		return false
	}
	b.Spend(w)
	return true
}

// chargeRepair counts a repair that the seat has bundled against the lane that has left it.
func (d *Desk) chargeRepair(it *item) {
	d.parts.Term.Budget.Spend(d.asWrite(it, budget.Lane(d.parts.Marks.LaneOf(it.update.Digest()))))
}
