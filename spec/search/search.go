// Package search visits every state of a model, breadth first, and so finds the shortest way to break a promise if there is one.
// Where there are too many states, it takes random walks instead.
package search

import (
	"bytes"
	"hash/maphash"
	"slices"
	"unsafe"
)

// A Verdict is Holds, or the name of what has gone wrong.
type Verdict string

const (
	Holds Verdict = "holds"
	// Stall says that there is a state from which the steps that are owed can never lead to the goal.
	Stall Verdict = "stall"
)

// A Step says how one state leads to another.
type Step struct {
	Actor, Verb, Object string
	// Owed is set if the honest operators would take the step sooner or later, with no help from a liar or a client.
	// The check of progress uses only such steps.
	Owed bool
}

// A Model is a protocol at a small size. Its states must be plain values, with no pointers.
type Model[S comparable] interface {
	Start() S
	// Steps calls next for each state that can follow s.
	Steps(s S, next func(S, Step))
	// Judge notes in s whatever follows from the step that has just been taken, and says which promise is broken, if any.
	Judge(s *S) Verdict
	// Reduce drops from s what can no longer matter, and gives the same form to states that differ only in who sits where.
	Reduce(s *S)
	// Goal reports whether the honest operators have nothing left to achieve in s.
	Goal(s *S) bool
}

// A Result is what a search has found.
type Result struct {
	Verdict Verdict
	States  int
	Partial bool   // The budget ran out before the states did.
	Walks   int    // that were taken after that
	Trace   []Step // the way to the state that earned the verdict, unless that is Holds
}

// A Budget bounds a search. The zero Budget does not.
type Budget struct {
	States int
	Walks  int // to take at random, if there are more states than that
}

// And joins the names of rules that are removed together.
const And = "; and "

// A Case is one search, and what it must find.
type Case struct {
	World   string
	Without string // the rule that is removed, if any
	Want    Verdict
	Large   bool // It takes minutes and gigabytes.
	Vast    bool // It is large, and no machine holds all its states, so it runs only within a Budget.
	Run     func(Budget) Result
}

// AsLarge returns the case marked as Large.
func (c Case) AsLarge() Case {
	c.Large = true
	return c
}

// AsVast returns the case marked as Vast.
func (c Case) AsVast() Case {
	c.Vast = true
	return c.AsLarge()
}

// Run searches a model until a promise breaks. If none does, it checks that owed steps can lead from every state to a goal.
func Run[S comparable](m Model[S], budget Budget) Result {
	g := graph[S]{seed: maphash.MakeSeed(), slots: make([]id, 1024)}
	var next S // One variable serves every step, since a new one would be allocated each time.
	next = m.Start()
	m.Reduce(&next)
	g.add(next, 0)

	verdict, culprit := Holds, id(0)
	for at := id(0); int(at) < len(g.states) && verdict == Holds; at++ {
		if budget.States > 0 && len(g.states) >= budget.States {
			states := len(g.states)
			r := wander(m, budget.Walks)
			r.States, r.Partial = states, true
			return r
		}
		m.Steps(g.states[at], func(s S, step Step) {
			if s == g.states[at] || verdict != Holds {
				return
			}
			next = s
			verdict = m.Judge(&next)
			m.Reduce(&next)
			if culprit = g.add(next, at); step.Owed && culprit != at {
				g.owed = append(g.owed, edge{from: at, sibling: g.lastOwed[culprit]})
				g.lastOwed[culprit] = id(len(g.owed))
			}
		})
	}
	if verdict == Holds {
		stuck := g.firstStuck(m)
		if stuck < 0 {
			return Result{Verdict: Holds, States: len(g.states)}
		}
		verdict, culprit = Stall, id(stuck)
	}
	return Result{Verdict: verdict, States: len(g.states), Trace: g.trace(m, culprit)}
}

type id uint32

// A graph holds the states that have been found. It keeps a hash table of its own, since a map would hold each state a second time.
type graph[S comparable] struct {
	states  []S
	parents []id // the state from which each was first reached
	seed    maphash.Seed
	slots   []id // one more than the id of a state, or 0

	// The owed steps into each state make a linked list. A link is one more than an index of owed, or 0 at the end.
	owed     []edge
	lastOwed []id
}

type edge struct{ from, sibling id }

// add returns the id of a state, which it stores if it is new.
func (g *graph[S]) add(s S, parent id) id {
	slot := g.slot(s)
	if *slot != 0 {
		return *slot - 1
	}
	g.states, g.parents, g.lastOwed = append(g.states, s), append(g.parents, parent), append(g.lastOwed, 0)
	if *slot = id(len(g.states)); 2*len(g.states) > len(g.slots) {
		g.slots = make([]id, 2*len(g.slots))
		for i, s := range g.states {
			*g.slot(s) = id(i + 1)
		}
	}
	return id(len(g.states) - 1)
}

// slot returns where a state is, or would go. States are compared whole, so a collision of hashes hides none.
func (g *graph[S]) slot(s S) *id {
	mask := uint64(len(g.slots) - 1)
	for at := maphash.Comparable(g.seed, s); ; at++ {
		if slot := &g.slots[at&mask]; *slot == 0 || g.states[*slot-1] == s {
			return slot
		}
	}
}

// firstStuck goes back from the goals along the owed steps, and returns the first state that it does not meet, or -1.
func (g *graph[S]) firstStuck(m Model[S]) int {
	live := make([]bool, len(g.states))
	var queue []id
	for i := range g.states {
		if live[i] = m.Goal(&g.states[i]); live[i] {
			queue = append(queue, id(i))
		}
	}
	for ; len(queue) > 0; queue = queue[1:] {
		for link := g.lastOwed[queue[0]]; link != 0; link = g.owed[link-1].sibling {
			if from := g.owed[link-1].from; !live[from] {
				live[from], queue = true, append(queue, from)
			}
		}
	}
	return slices.Index(live, false)
}

// trace returns the steps that lead to a state. It takes them again without reducing, so that each operator keeps its seat.
func (g *graph[S]) trace(m Model[S], to id) (steps []Step) {
	var path []S
	for ; to != 0; to = g.parents[to] {
		path = append(path, g.states[to])
	}
	now := m.Start()
	for _, want := range slices.Backward(path) {
		found := false
		m.Steps(now, func(s S, step Step) {
			m.Judge(&s)
			reduced := s
			if m.Reduce(&reduced); !found && reduced == want {
				found, now, steps = true, s, append(steps, step)
			}
		})
		if !found {
			panic("search: the model's Reduce has changed what can happen")
		}
	}
	return steps
}

// Sort puts plain values into an order that depends on nothing but their bytes. A model's Reduce uses it on the operators.
func Sort[T comparable](values []T) {
	raw := func(i int) []byte { return unsafe.Slice((*byte)(unsafe.Pointer(&values[i])), unsafe.Sizeof(values[i])) }
	for i := range values {
		for j := i; j > 0 && bytes.Compare(raw(j), raw(j-1)) < 0; j-- {
			values[j], values[j-1] = values[j-1], values[j]
		}
	}
}
