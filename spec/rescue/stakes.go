// Package rescue models what a rescue carries over. stakes.go has one version of a name on which the surveys may disagree, and debts.go
// one seat's allowance.
package rescue

import "github.com/ark-registry/ark/spec/search"

// SavedAndLost says that a rival has the version of a saved write, whose owner has not given that up.
const SavedAndLost search.Verdict = "saved and lost"

// A write is one of two rivals that the owner of a name has signed, or neither. It also stands for whoever would own the name after it.
type write uint8

const (
	neither write = iota
	update
	sale
)

var (
	writes = [...]string{neither: "nothing", update: "the update", sale: "the sale"}
	owners = [...]string{update: "the seller", sale: "the buyer"}
)

type stage uint8

const (
	running stage = iota
	halted
	rescued
)

// A slot is that version. One honest signer of whatever was saved still has its disk.
type slot struct {
	stage           stage
	endorsed, saved write // by that survivor; with a certificate
	winner          write // since the rescue
	frozen          bool
	stakes, gaveUp  [len(writes)]bool
	lapsed          bool // five of the old keys have retired, and the liars have them
}

type rules struct{ without string }

func (r rules) keeps(rule string) bool { return r.without != rule }

type stakes struct{ rules }

func (m *stakes) Start() slot { return slot{} }

func (m *stakes) Steps(s slot, to func(slot, search.Step)) {
	for w := range write(len(writes)) {
		switch n := s; {
		case s.stage == running:
			n.stage, n.endorsed = halted, w
			to(n, search.Step{Actor: "the survivor", Verb: "alone endorses", Object: writes[w], Owed: true})
			n.saved = w
			to(n, search.Step{Actor: "nine", Verb: "certify", Object: writes[w]})
		case s.stage == halted:
			to(m.plan(s, w), search.Step{Actor: "the liars", Verb: "show the plan", Object: writes[w], Owed: w == neither})
		case w != neither && s.winner == neither:
			m.afterRescue(s, w, to)
		}
	}
	if s.lapsed = true; s.stage != running {
		to(s, search.Step{Actor: "the parties", Verb: "replace", Object: "five keys"})
	}
}

// plan carries a write over if no survey contradicts it.
func (m *stakes) plan(s slot, liars write) slot {
	switch s.stage = rescued; {
	case s.endorsed == neither || liars == neither || liars == s.endorsed:
		s.winner = max(s.endorsed, liars)
	case m.keeps("frozen: a contested version is"):
		s.frozen, s.stakes[update], s.stakes[sale] = true, true, m.keeps("frozen: a recipient has a stake too")
	}
	return s
}

func (m *stakes) afterRescue(s slot, w write, to func(slot, search.Step)) {
	won := s
	won.winner = w
	if !m.isFrozen(&s) {
		to(won, search.Step{Actor: "anyone", Verb: "submits", Object: writes[w]})
	}
	counts := !s.lapsed || !m.keeps("frozen: a certificate needs five seated signers")
	if counts && s.saved == w {
		to(won, search.Step{Actor: owners[w], Verb: "restores", Object: writes[w], Owed: true})
		return
	}
	if counts && s.lapsed {
		to(won, search.Step{Actor: "the liars", Verb: "forge a certificate of", Object: writes[w]})
	}
	if s.stakes[w] {
		s.stakes[w], s.gaveUp[w] = false, true
		to(s, search.Step{Actor: owners[w], Verb: "releases", Object: "its stake", Owed: true})
	}
}

func (m *stakes) isFrozen(s *slot) bool {
	isHeld := s.stakes[update] || s.stakes[sale]
	if !m.keeps("frozen: one stake is enough to hold it") {
		isHeld = s.stakes[update] && s.stakes[sale]
	}
	return s.frozen && (isHeld || !m.keeps("frozen: it thaws with the last stake"))
}

func (m *stakes) Judge(s *slot) search.Verdict {
	if s.saved != neither && s.winner != neither && s.winner != s.saved && !s.gaveUp[s.saved] {
		return SavedAndLost
	}
	return search.Holds
}

func (m *stakes) Reduce(*slot) {}

func (m *stakes) Goal(s *slot) bool {
	return s.stage == rescued && (s.winner != neither || !m.isFrozen(s))
}

// Cases returns the searches of both models.
func Cases() []search.Case {
	ofSale := func(rule string, want search.Verdict) search.Case {
		return caseOf("a contested sale", rule, want, &stakes{rules{rule}})
	}
	ofAllowance := func(rule string, want search.Verdict) search.Case {
		return caseOf("an allowance through rescues", rule, want, &debts{rules{rule}})
	}
	return []search.Case{
		ofSale("", search.Holds),
		ofSale("frozen: a contested version is", SavedAndLost),
		ofSale("frozen: a recipient has a stake too", SavedAndLost),
		ofSale("frozen: a certificate needs five seated signers", SavedAndLost),
		ofSale("frozen: one stake is enough to hold it", SavedAndLost),
		ofSale("frozen: it thaws with the last stake", search.Stall),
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
