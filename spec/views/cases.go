package views

import "github.com/ark-registry/ark/spec/search"

// Cases returns every search of these models.
func Cases() []search.Case {
	return []search.Case{
		showing("", search.Holds),
		showing("ask: an operator asks until it has prepared the block", search.Stall),
		showing("passed: it replaces a prepare that has no block", search.Stall),
		showing("passed: it replaces an opening that is not prepared", search.Stall),
		showing("rival: a peer that has prepared another block is shown this one", search.Stall),
		showing("rival: a second opening convicts", search.Stall),
		showing("rival: whoever convicts shows both blocks to all", search.Stall),

		counting(falls{}, search.Holds),
		counting(falls{wrongs: 7}, search.Holds),
		counting(falls{wrongs: 9, flatter: true}, search.Holds),
		counting(falls{wrongs: 7, without: "join: an operator joins seven complaints"}, search.Stall),
		counting(falls{without: "join: five of them are no idlers"}, Framed),
		counting(falls{without: "doubt: it does not count with complaints"}, Framed),

		// These break with every rule in force: see journal/bugs/leader-with-three-darlings.md.
		counting(falls{wrongs: 6}, search.Stall),
		counting(falls{wrongs: 8, flatter: true}, search.Stall),
	}
}

func showing(rule string, want search.Verdict) search.Case {
	return search.Case{World: "a block is shown", Without: rule, Want: want, Run: func(budget search.Budget) search.Result {
		return search.Run(&shown{without: rule}, budget)
	}}
}

func counting(m falls, want search.Verdict) search.Case {
	return search.Case{World: m.String(), Without: m.without, Want: want, Run: func(budget search.Budget) search.Result {
		return search.Run(&m, budget)
	}}
}
