package executor

import "github.com/ark-registry/ark/internal/core/budget"

func (s *State) takeDebts() (debts budget.Debts) {
	debts, s.Debts = s.Debts, debts
	return debts
}

// debtsAt returns what the lanes owe of their daily budgets, at a checkpoint whose winners are all drawn. An epoch's
// last checkpoint forgives all debts. The next roster may have a smaller budget, under which an honest lane would be
// overdrawn for days, or may put a new party in a liar's seat.
func (ex *Executor) debtsAt(k *filing) budget.Debts {
	if ex.session.Budget.Checkpoint(k.elapsed, k.waiting); k.roster != ex.session.Roster.Version() {
		return budget.Debts{}
	}
	return ex.session.Budget.Debts()
}
