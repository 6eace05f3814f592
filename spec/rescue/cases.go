// Package rescue models what a rescue carries over. proofs.go has one version of a name for which a retired key can forge a log, and
// debts.go one seat's allowance. Package names has the proofs that honest operators store.
package rescue

import "github.com/ark-registry/ark/spec/search"

type rules struct{ without string }

func (r rules) keeps(rule string) bool { return r.without != rule }

// Cases returns every search of this package.
func Cases() []search.Case {
	ofSale := func(rule string, want search.Verdict) search.Case {
		return caseOf("a sale beside a retired key", rule, want, &proofs{rules{rule}})
	}
	ofAllowance := func(rule string, want search.Verdict) search.Case {
		return caseOf("an allowance through rescues", rule, want, &debts{rules{rule}})
	}
	return []search.Case{
		ofSale("", search.Holds),
		ofSale("plan: a survey's word counts for nothing", Invented),
		ofSale("plan: the owner's signature is checked", Invented),
		ofSale("plan: a later roster's proof outranks an earlier one's", SavedAndLost),
		ofSale("plan: two logs that conflict stop it", SavedAndLost),
		ofAllowance("", search.Holds),
		ofAllowance("debts: a restart begins with them", Overspent),
		ofAllowance("debts: a survey's state must be certified", Overspent),
		ofAllowance("debts: the last rescue's stand if there is no state", Overspent),
		ofAllowance("debts: what waits for a draw is left out", PaidAndLost),
	}
}

func caseOf[S comparable](world, rule string, want search.Verdict, m search.Model[S]) search.Case {
	return search.Case{World: world, Without: rule, Want: want, Run: func(budget search.Budget) search.Result { return search.Run(m, budget) }}
}
