// Package shares models the opening of one envelope, of which each operator is sent only its own share: see "Open" in
// docs/operator-protocol.md.
//
// The envelope's seat lies, and may deal each operator a good hand and a spoilt one in any order. The liars have given receipts, and send
// false shares to whom they like. Honest operators restart at any time, and an epoch may end while the bundle is under way.
package shares

import (
	"github.com/ark-registry/ark/spec/search"
	"github.com/ark-registry/ark/spec/size"
)

// ExecutorsDiffer means that an honest operator has found otherwise than it would have with other shares.
const ExecutorsDiffer search.Verdict = "executors differ"

// enough is how many shares open an envelope. It stands for the protocol's five.
const enough = size.Liars + 1

type hand uint8

const (
	noHand hand = iota // It will fetch a copy, which has no share.
	spoilt
	good
)

type finding uint8

const (
	gathering finding = iota
	inDoubt
	claim
	void
)

type operator struct {
	hand, stored hand
	receipt      bool // it has given one in this epoch
	promised     bool // which says that its share is good
	sent         hand // the first share that it has sent, which is the one that its peers keep
	finding      finding
}

type state struct {
	honest [size.Operators - size.Liars]operator
	due    bool
}

type model struct {
	without  string
	misdealt bool // the claimant has committed to shares that do not fit together
}

func (m *model) keeps(rule string) bool { return m.without != rule }

func (m *model) Start() state { return state{} }

func (s *state) count(is func(operator) bool) (n int) {
	for _, o := range s.honest {
		if is(o) {
			n++
		}
	}
	return n
}

// A move takes one operator to its next state.
type move func(next operator, verb, object string, owed bool)

func (m *model) Steps(s state, to func(state, search.Step)) {
	if t := s; !s.due {
		if t.due = true; size.Liars+s.count(func(o operator) bool { return o.promised }) >= size.Quorum {
			to(t, search.Step{Actor: "the log", Verb: "makes", Object: "the envelope due"})
		}
		to(m.nextEpoch(s), search.Step{Actor: "the log", Verb: "ends", Object: "the epoch"})
	}
	for i, o := range s.honest {
		step := func(next operator, verb, object string, owed bool) {
			t := s
			t.honest[i] = next
			to(t, search.Step{Actor: size.Seats[i], Verb: verb, Object: object, Owed: owed})
		}
		if m.carry(o, step); s.due {
			m.open(&s, o, step)
		}
	}
}

// nextEpoch gives up the frames and the receipts of the last. The operators keep their hands in memory.
func (m *model) nextEpoch(s state) state {
	for i := range s.honest {
		o := &s.honest[i]
		if o.stored = noHand; m.keeps("inherit: a bundle is stored again before its receipt in the next epoch") {
			o.receipt, o.promised = false, false
		}
	}
	return s
}

func (m *model) carry(o operator, step move) {
	if n := o; o.hand == noHand || !m.keeps("hand: an operator keeps the first that it is dealt") {
		n.hand = good
		step(n, "is dealt", "a good hand", false)
		n.hand = spoilt
		step(n, "is dealt", "a spoilt hand", false)
	}
	if n := o; o.hand != noHand && !o.receipt {
		if n.receipt, n.promised = true, o.hand == good; m.keeps("hand: it is stored before its receipt") {
			n.stored = o.hand
		}
		step(n, "gives", "a receipt", true)
	}
	o.hand, o.finding = o.stored, gathering
	step(o, "is", "restarted", false)
}

func (m *model) open(s *state, o operator, step move) {
	if n := o; o.sent == noHand {
		n.sent = max(o.hand, spoilt)
		step(n, "sends", "its share, or zeros", true)
		return
	}
	find := func(f finding, object string, owed bool) {
		n := o
		n.finding = f
		step(n, "tries", object, owed)
	}
	unfit, ofTrueShares := inDoubt, claim
	if !m.keeps("doubt: shares that do not fit make an envelope void only if they are proven") {
		unfit = void
	}
	if m.misdealt && m.keeps("fit: five shares must lead to every commitment") {
		ofTrueShares = void
	}
	sent := s.count(func(p operator) bool { return p.sent == good })
	proven := s.count(func(p operator) bool { return p.sent == good && p.hand == good })
	switch o.finding {
	case gathering:
		if sent >= enough && ofTrueShares == claim {
			find(claim, "true shares", true)
		} else if sent >= enough {
			find(unfit, "true shares", true)
		}
		if sent+size.Liars >= enough {
			find(unfit, "a false share", false)
		}
	case inDoubt:
		if proven >= enough && m.keeps("doubt: peers give the paths of the shares that they have sent") {
			find(ofTrueShares, "proven shares", true)
		}
		if proven+size.Liars >= enough && !m.keeps("doubt: a path must lead to the root") {
			find(void, "a false path", false)
		}
	}
}

func (m *model) Judge(s *state) search.Verdict {
	if s.count(func(o operator) bool { return o.finding >= claim && (o.finding == void) != m.misdealt }) > 0 {
		return ExecutorsDiffer
	}
	return search.Holds
}

func (m *model) Reduce(s *state) { search.Sort(s.honest[:]) }

// Goal is that every honest operator has opened the envelope, if that is due.
func (m *model) Goal(s *state) bool {
	return !s.due || s.count(func(o operator) bool { return o.finding < claim }) == 0
}

// Cases returns every search of this model.
func Cases() []search.Case {
	const sound, misdealt = "a sound envelope", "a misdealt envelope"
	without := func(world, rule string, want search.Verdict) search.Case {
		return search.Case{World: world, Without: rule, Want: want, Run: func(budget search.Budget) search.Result {
			return search.Run(&model{rule, world == misdealt}, budget)
		}}
	}
	return []search.Case{
		without(sound, "", search.Holds),
		without(misdealt, "", search.Holds),
		without(sound, "hand: an operator keeps the first that it is dealt", search.Stall),
		without(sound, "hand: it is stored before its receipt", search.Stall),
		without(sound, "inherit: a bundle is stored again before its receipt in the next epoch", search.Stall),
		without(sound, "doubt: shares that do not fit make an envelope void only if they are proven", ExecutorsDiffer),
		without(sound, "doubt: a path must lead to the root", ExecutorsDiffer),
		without(misdealt, "doubt: peers give the paths of the shares that they have sent", search.Stall),
		without(misdealt, "fit: five shares must lead to every commitment", ExecutorsDiffer),
	}
}
