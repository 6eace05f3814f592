package handover

import "github.com/ark-registry/ark/spec/search"

// A world bounds a search.
type world struct {
	name string

	leaksAtTheEnd  bool // The outgoing key leaks as soon as the true end is certified.
	leaksLater     bool // It leaks once the new roster has begun.
	outgoingIsDead bool
	calls          bool // The outgoing party gives the newcomer the end that it has signed.
	oldDisks       bool
}

var (
	leak     = world{name: "handover: the key leaks at the end", leaksAtTheEnd: true, calls: true}
	restored = world{name: "handover: the key leaks, and disks are restored", leaksAtTheEnd: true, oldDisks: true}
	late     = world{name: "handover: the key leaks once the new roster has begun", leaksLater: true}
	forced   = world{name: "handover: the same after a call", leaksLater: true, calls: true}
	called   = world{name: "handover: the liars fall silent, and a person calls", calls: true}
	uncalled = world{name: "handover: the liars fall silent, and nobody calls"}
	dead     = world{name: "handover: the outgoing operator is dead", outgoingIsDead: true}
)

// Cases returns every search of this model.
func Cases() []search.Case {
	return []search.Case{
		without(leak, "", search.Holds),
		without(restored, "", search.Holds),
		without(late, "", search.Holds),
		without(called, "", search.Holds),
		without(dead, "", search.Holds),

		// These two cases break a promise with every rule in force. The first stall is the price of the rule. The
		// second takes five faulty keys, since a call lets the new roster begin before five honest operators have left
		// the old one.
		without(uncalled, "", search.Stall),
		without(forced, "", Rival),

		without(leak, "newcomer: nine staying seats stand at its end", Theft),
		without(late, "newcomer: nine staying seats stand at its end", Rival),
		without(leak, "newcomer: the end that it is given is the one that it has", Theft),
		without(dead, "newcomer: or nine staying seats have signed it", search.Stall),
		without(leak, "end: it endorses nothing else after signing one", Theft),
		without(leak, "end: it goes to no other after signing one", Theft),
		without(restored, "outset: it is shown only by one that has been admitted", Theft),
		without(restored, "grant: an old disk takes none from the end of a roster", Theft),
	}
}

func without(w world, rule string, want search.Verdict) search.Case {
	return search.Case{World: w.name, Without: rule, Want: want, Run: func(budget search.Budget) search.Result {
		return search.Run(&model{world: w, without: rule}, budget)
	}}
}
