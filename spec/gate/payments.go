package gate

import (
	"math/bits"

	"github.com/ark-registry/ark/spec/search"
)

// The verdicts of the model of payments.
const (
	Unbilled   search.Verdict = "paid and not billed"
	Overbilled search.Verdict = "billed and not paid"
)

// A tab is one bundle of the first of three honest operators, beside one liar. That operator may catch up by a checkpoint, and
// must then learn from others whether the log has charged it. The sets have a bit for each honest operator.
type tab struct {
	ended, paid            bool  // the log has ended the checkpoint; it has charged for the bundle before that
	folded, stored, signed uint8 // who has that block in memory, its payments on disk, and the checkpoint signed
	closed, billed         bool
}

type payments struct{ rules }

func (m *payments) Start() tab { return tab{} }

func (m *payments) Steps(s tab, to func(tab, search.Step)) {
	if !s.ended {
		to(tab{ended: true}, search.Step{Actor: "the log", Verb: "lets lapse", Object: "the bundle", Owed: true})
		to(tab{ended: true, paid: true}, search.Step{Actor: "the log", Verb: "charges for", Object: "the bundle"})
	}
	if !s.ended || s.closed {
		return
	}
	for i, who := range []string{"the seat", "one peer", "the other peer"} {
		one, folds, stores, signs, restarts := uint8(1)<<i, s, s, s, s
		folds.folded |= one
		stores.stored |= one & s.folded
		restarts.folded &^= one
		if signs.signed |= one & s.stored; !m.keeps("payments: they are stored before the checkpoint is signed") {
			signs.signed |= one & s.folded
		}
		to(folds, search.Step{Actor: who, Verb: "folds", Object: "the block", Owed: true})
		to(stores, search.Step{Actor: who, Verb: "stores", Object: "the payments", Owed: true})
		to(signs, search.Step{Actor: who, Verb: "signs", Object: "the checkpoint", Owed: true})
		to(restarts, search.Step{Actor: who, Verb: "restarts", Object: "from its disk"})
	}
	if bits.OnesCount8(s.signed) >= 2 { // With the liar's signature, the checkpoint is certified.
		to(m.settle(s, 0), search.Step{Actor: "the seat", Verb: "asks", Object: "its peers, and the liar is silent", Owed: true})
		to(m.settle(s, 1), search.Step{Actor: "the seat", Verb: "asks", Object: "its peers, and the liar names the bundle"})
	}
}

func (m *payments) settle(s tab, witnesses int) tab {
	var know uint8
	if s.paid {
		know = s.folded | s.stored
	}
	witnesses += bits.OnesCount8(know >> 1)
	s.closed = true
	s.billed = know&1 != 0 && m.keeps("payments: a seat believes its own books") ||
		witnesses > 1 || witnesses > 0 && !m.keeps("payments: it takes more peers than can lie")
	return s
}

func (m *payments) Judge(s *tab) search.Verdict {
	switch {
	case s.billed && !s.paid:
		return Overbilled
	case s.closed && s.paid && !s.billed:
		return Unbilled
	}
	return search.Holds
}

func (m *payments) Reduce(*tab) {}

func (m *payments) Goal(s *tab) bool { return s.closed }

func paymentCases() []search.Case {
	without := casesOf("a payment that its seat has missed", func(r rules) search.Model[tab] { return &payments{r} })
	return []search.Case{
		without("", search.Holds),
		without("payments: they are stored before the checkpoint is signed", Unbilled),
		without("payments: a seat believes its own books", Unbilled),
		without("payments: it takes more peers than can lie", Overbilled),
	}
}
