// Package handover models the end of a roster in which one seat changes hands, as internal/core/node/handover.go has it.
//
// The other models forge nothing. In this one the outgoing key leaks, and the liars can use it to end the roster a second time, or to
// certify a rival of the change. All the liars keep their seats. They have signed and said everything, but a step is owed only if it
// can be taken without them.
package handover

import (
	"github.com/ark-registry/ark/spec/search"
	"github.com/ark-registry/ark/spec/size"
)

const (
	// Theft says that the new roster has a quorum at the second end, whose ledger lacks a saved write.
	Theft search.Verdict = "theft"
	// Rival says that the old roster has certified something else after the new one has begun.
	Rival search.Verdict = "rival"
)

// A history is what the old roster may certify after the checkpoint that all operators share.
type history uint8

const (
	trueEnd history = 1 << iota
	secondEnd
	rivalChange
)

var words = map[history]string{trueEnd: "the true end", secondEnd: "a second end", rivalChange: "a rival change"}

// staying is the number of honest operators that keep their seats.
const staying = size.Operators - 1 - size.Liars

type operator struct {
	signed, remembers history // The second is less than the first once its disk has been restored.
	at                history // the end that its ledger has reached, if any
	restored          bool    // so it has not been admitted to any epoch
	speaks            bool    // under the new roster
}

type state struct {
	staying  [staying]operator
	newcomer operator

	outgoingSigned bool // the true end
	leaked         bool
	byOutgoingKey  bool // The certificate that the newcomer holds has that key's signature.
	sure           bool // The newcomer tells its peers where it is.
}

// A model is a world, and the rule that has been removed from it, if any.
type model struct {
	world
	without string
}

// keeps reports whether a rule is in force.
func (m *model) keeps(rule string) bool { return m.without != rule }

func (m *model) Start() state { return state{} }

type next = func(state, search.Step)

func (s *state) count(test func(*operator) bool) (n int) {
	for i := range s.staying {
		if test(&s.staying[i]) {
			n++
		}
	}
	return n
}

// stayingSigners counts the staying seats that have signed something, liars included.
func (s *state) stayingSigners(h history) int {
	return size.Liars + s.count(func(o *operator) bool { return o.signed&h != 0 })
}

func (s *state) hasOutgoingKey(h history) bool { return s.leaked || h == trueEnd && s.outgoingSigned }

func (s *state) certified(h history) bool {
	return s.stayingSigners(h) >= size.Quorum || s.stayingSigners(h) == size.Quorum-1 && s.hasOutgoingKey(h)
}

// hasBegun reports whether the new roster has a quorum at an end.
func (s *state) hasBegun(end history) bool {
	speakers := size.Liars + s.count(func(o *operator) bool { return o.speaks && o.at == end })
	return speakers >= size.Quorum || speakers == size.Quorum-1 && s.newcomer.speaks && s.newcomer.at == end
}

// standing counts the honest staying operators that tell their peers that they are at an end.
func (m *model) standing(s *state, end history) int {
	return s.count(func(o *operator) bool {
		return o.at == end && (!o.restored || !m.keeps("outset: it is shown only by one that has been admitted"))
	})
}

func (m *model) Steps(s state, to next) {
	for i := range s.staying {
		m.stay(s, i, to)
	}
	m.arrive(s, to)
	if t := s; !m.outgoingIsDead {
		t.outgoingSigned = true
		to(t, search.Step{Actor: "the outgoing operator", Verb: "signs", Object: words[trueEnd], Owed: true})
	}
	if t := s; m.leaksAtTheEnd && s.certified(trueEnd) || m.leaksLater && s.hasBegun(trueEnd) {
		t.leaked = true
		to(t, search.Step{Actor: "the outgoing key", Verb: "leaks"})
	}
}

// stay has the steps of one operator that keeps its seat.
func (m *model) stay(s state, i int, to next) {
	o := s.staying[i]
	step := func(changed operator, verb, object string, owed bool) {
		t := s
		t.staying[i] = changed
		to(t, search.Step{Actor: size.Seats[i], Verb: verb, Object: object, Owed: owed})
	}
	for _, h := range []history{trueEnd, secondEnd, rivalChange} {
		ended := o.remembers & (trueEnd | secondEnd) &^ h
		// Only a leaked key can decide other blocks. An operator that has signed the true ones is shown those after a restart.
		if p := o; o.at == 0 && !o.restored && (h == trueEnd || s.leaked) && (ended == 0 || !m.keeps("end: it endorses nothing else after signing one")) {
			p.signed, p.remembers = o.signed|h, o.remembers|h
			step(p, "signs", words[h], h == trueEnd)
		}
		if p := o; o.at == 0 && h != rivalChange && s.certified(h) && (ended == 0 || !m.keeps("end: it goes to no other after signing one")) {
			p.at = h
			step(p, "goes to", words[h], s.count(func(o *operator) bool { return o.at == h }) > 0)
		}
	}
	if p := o; o.at != 0 && !o.restored {
		peers := m.standing(&s, o.at) - 1
		if s.sure && s.newcomer.at == o.at {
			peers++
		}
		if p.speaks = true; peers+size.Liars >= size.Quorum-1 {
			step(p, "speaks under", "the new roster", peers >= size.Quorum-1)
		}
	}
	if p := o; o.restored && o.at != 0 && !m.keeps("grant: an old disk takes none from the end of a roster") {
		p.restored = false
		step(p, "is let in by", words[o.at], false)
	}
	if m.oldDisks && !o.speaks {
		step(operator{signed: o.signed, restored: true}, "is restored from", "a backup", false)
	}
}

// arrive has the newcomer's steps.
func (m *model) arrive(s state, to next) {
	step := func(t state, verb, object string, owed bool) {
		to(t, search.Step{Actor: "the newcomer", Verb: verb, Object: object, Owed: owed})
	}
	at := s.newcomer.at
	if at == 0 {
		for _, end := range []history{trueEnd, secondEnd} {
			t, held := s, m.standing(&s, end) > 0
			if t.newcomer.at = end; s.stayingSigners(end) >= size.Quorum {
				step(t, "fetches", words[end]+", which nine staying seats have signed", held && !s.hasOutgoingKey(end))
			}
			if t.byOutgoingKey = true; s.certified(end) && s.hasOutgoingKey(end) {
				step(t, "fetches", words[end], held)
			}
		}
		return
	}
	t, peers, needed := s, m.standing(&s, at), size.Quorum
	if !m.keeps("newcomer: nine staying seats stand at its end") {
		needed--
	}
	told := m.calls && s.outgoingSigned && (at == trueEnd || !m.keeps("newcomer: the end that it is given is the one that it has"))
	certain := told || !s.byOutgoingKey && m.keeps("newcomer: or nine staying seats have signed it")
	if t.sure = true; certain || peers+size.Liars >= needed {
		step(t, "is sure of", words[at], certain || peers >= needed)
	}
	if t.newcomer.speaks = true; s.sure && peers+size.Liars >= size.Quorum-1 {
		step(t, "speaks under", "the new roster", peers >= size.Quorum-1)
	}
}

func (m *model) Judge(s *state) search.Verdict {
	switch {
	case s.hasBegun(secondEnd):
		return Theft
	case m.leaksLater && (s.certified(rivalChange) || s.certified(secondEnd)):
		return Rival
	}
	return search.Holds
}

func (m *model) Reduce(s *state) { search.Sort(s.staying[:]) }

// Goal holds once every honest operator speaks under the new roster. Nothing is owed before one of them has reached the end, which is
// for the model of epochs to show, nor in a world where the outgoing key is a fifth faulty one.
func (m *model) Goal(s *state) bool {
	return m.leaksAtTheEnd || m.leaksLater || m.standing(s, trueEnd) == 0 ||
		s.newcomer.speaks && s.count(func(o *operator) bool { return o.speaks }) == staying
}
