package rescue

import "github.com/ark-registry/ark/spec/search"

// The verdicts of the model of debts.
const (
	Overspent   search.Verdict = "overspent"     // A seat has had more claims drawn than its allowance holds.
	PaidAndLost search.Verdict = "paid and lost" // It owes for a claim that neither waits nor has been drawn.
)

// burst is the size of the allowance, which does not fill in this model.
const burst = 3

type allowance struct {
	owed, waiting, drawn int8
	marker               int8 // what the last rescue has carried over
	hasState             bool // A checkpoint since the last rescue states what is owed.
}

type debts struct{ rules }

func (m *debts) Start() allowance { return allowance{} }

func (m *debts) Steps(s allowance, to func(allowance, search.Step)) {
	if n := s; s.owed < burst {
		n.owed, n.waiting, n.hasState = s.owed+1, s.waiting+1, true
		to(n, search.Step{Actor: "the seat", Verb: "pays for", Object: "a claim"})
	}
	n := s
	n.drawn, n.waiting = s.drawn+s.waiting, 0
	to(n, search.Step{Actor: "the gate", Verb: "ends", Object: "a window", Owed: true})

	restart := func(carried int8, from string) {
		n := allowance{drawn: s.drawn, marker: carried}
		if m.keeps("debts: a restart begins with them") {
			n.owed = carried
		}
		to(n, search.Step{Actor: "the parties", Verb: "rescue from", Object: from})
	}
	switch {
	case s.hasState && m.keeps("debts: what waits for a draw is left out"):
		restart(s.owed-s.waiting, "the survivor's state")
	case s.hasState:
		restart(s.owed, "the survivor's state")
	case m.keeps("debts: the last rescue's stand if there is no state"):
		restart(s.marker, "the last restart")
	default:
		restart(0, "the last restart")
	}
	if !m.keeps("debts: a survey's state must be certified") {
		restart(0, "a liar's state")
	}
}

func (m *debts) Judge(s *allowance) search.Verdict {
	switch {
	case s.drawn > burst:
		return Overspent
	case s.owed > s.drawn+s.waiting:
		return PaidAndLost
	}
	return search.Holds
}

func (m *debts) Reduce(*allowance) {}

func (m *debts) Goal(s *allowance) bool { return s.waiting == 0 }
