// Package horizon models a reader who asks whether a name has been claimed, and names nothing: see "Lookups that name nothing" in
// section 6 of docs/protocol.md.
//
// The log is taken as agreed. It ends checkpoint 1, gives the name to a claim, and ends checkpoint 2. Each operator's executor lags behind the
// log, and its ledger behind its executor, as they like. The liars have signed everything.
package horizon

import (
	"github.com/ark-registry/ark/spec/search"
	"github.com/ark-registry/ark/spec/size"
)

// Stale means that a reader who began after the claim was certified can be brought to accept a tree without the name.
const Stale search.Verdict = "stale read"

// The heights of the log's blocks.
const firstEnd, claim, secondEnd = 1, 2, 3

const (
	holdsClaim = 2 // the checkpoint
	unknown    = 3 // a horizon that no checkpoint reaches
)

var endOf = [...]uint8{0, firstEnd, secondEnd}

type operator struct {
	drawn    uint8 // the height that its executor has reached
	filed    uint8 // the checkpoint of its ledger
	endorsed bool  // the claim, which it remembers through a restart
	horizon  uint8 // what it tells readers, unless its ledger is further
	// least is the lowest horizon that it could have signed since the claim was certified. A mirror can keep that statement.
	least uint8
}

type state struct {
	honest    [size.Operators - size.Liars]operator
	certified bool
}

type model struct{ without string }

func (m *model) keeps(rule string) bool { return m.without != rule }

func (m *model) Start() (s state) {
	for i := range s.honest {
		s.honest[i].least = unknown
	}
	return s
}

// count returns how many will say something, with the liars.
func (s *state) count(says func(operator) bool) int {
	n := size.Liars
	for _, o := range s.honest {
		if says(o) {
			n++
		}
	}
	return n
}

func (m *model) Steps(s state, to func(state, search.Step)) {
	for i, o := range s.honest {
		step := func(n operator, verb, object string, owed bool) {
			t := s
			t.honest[i] = n
			to(t, search.Step{Actor: size.Seats[i], Verb: verb, Object: object, Owed: owed})
		}
		if n := o; o.drawn < secondEnd {
			if n.drawn++; n.drawn == claim {
				if n.endorsed, n.horizon = true, holdsClaim; !m.keeps("horizon: it counts the checkpoints that are ended and not yet filed") {
					n.horizon = o.filed + 1
				}
			}
			step(n, "draws", "a block", true)
		}
		if n := o; o.filed < holdsClaim {
			if signs := func(p operator) bool { return p.drawn >= endOf[o.filed+1] }; signs(o) && s.count(signs) >= size.Quorum {
				n.filed++
				step(n, "files", "a checkpoint", true)
			}
		}
		if o.drawn, o.horizon = endOf[o.filed], 0; o.endorsed && o.filed < holdsClaim && m.keeps("horizon: after a restart it tells none until it has drawn its winners again") {
			o.horizon = unknown
		}
		step(o, "is", "restarted", false)
	}
}

func (m *model) Judge(s *state) search.Verdict {
	if s.certified = s.count(func(o operator) bool { return o.endorsed }) >= size.Quorum; !s.certified {
		return search.Holds
	}
	for i := range s.honest {
		o := &s.honest[i]
		o.least = min(o.least, max(o.horizon, o.filed))
	}
	vouchers := s.count(func(o operator) bool {
		return o.least < holdsClaim || o.least == holdsClaim && !m.keeps("read: the leaves are of the horizon's checkpoint, or a later one")
	})
	if vouchers >= size.Quorum || vouchers == size.Quorum-1 && !m.keeps("read: nine vouch for the horizon") {
		return Stale
	}
	return search.Holds
}

func (m *model) Reduce(s *state) { search.Sort(s.honest[:]) }

// Goal is that the honest operators can prove a horizon by themselves.
func (m *model) Goal(s *state) bool {
	return s.count(func(o operator) bool { return o.horizon <= o.filed }) == size.Operators
}

// Cases returns every search of this model.
func Cases() []search.Case {
	without := func(rule string, want search.Verdict) search.Case {
		return search.Case{World: "a private read", Without: rule, Want: want, Run: func(budget search.Budget) search.Result {
			return search.Run(&model{rule}, budget)
		}}
	}
	return []search.Case{
		without("", search.Holds),
		without("horizon: it counts the checkpoints that are ended and not yet filed", Stale),
		without("horizon: after a restart it tells none until it has drawn its winners again", Stale),
		without("read: the leaves are of the horizon's checkpoint, or a later one", Stale),
		without("read: nine vouch for the horizon", Stale),
	}
}
