// Package names models what becomes of one name: the rules under "Executor", "Fast path" and "Epoch" in docs/operator-protocol.md,
// each in a file of its own. faults.go has what can befall an operator. promises.go has the judge, and the reader's rule of docs/protocol.md.
//
// There are four operators, so three stand for the protocol's nine. A liar has signed everything, and there is no network: a
// certificate exists as soon as it could be assembled. The log is taken as agreed, which package order checks.
// Package size can make that seven operators, of whom two lie.
package names

import (
	"slices"

	"github.com/ark-registry/ark/spec/search"
	"github.com/ark-registry/ark/spec/size"
)

const quorum = size.Quorum

// A set is some of the records.
type set uint8

// The name has an owner when the search begins. That record is version 0 here, and is in the ledger.
const (
	A, B   set = 1, 2   // rival updates, both signed by the owner
	C, D   set = 4, 8   // rival updates that follow A
	R      set = 16     // a release, and a rival of A and B
	X, Y   set = 32, 64 // claims that follow R
	Forged set = 128    // an update that the owner has not signed
)

type record struct {
	name     string
	id, prev set
	version  uint8
}

var records = []record{
	{"A", A, 0, 1}, {"B", B, 0, 1}, {"R", R, 0, 1}, {"a forgery", Forged, 0, 1},
	{"C", C, A, 2}, {"D", D, A, 2}, {"X", X, R, 2}, {"Y", Y, R, 2},
}

// upTo holds the records of each version or an earlier one.
var upTo = [3]set{0, A | B | R | Forged, 255}

func (r record) slot() set     { return upTo[r.version] &^ upTo[r.version-1] }
func (r record) isClaim() bool { return r.prev == R }

func (r record) rivals() set {
	switch r.prev {
	case A:
		return (C | D) &^ r.id
	case R:
		return (X | Y) &^ r.id
	}
	return upTo[1] &^ r.id
}

type role uint8

const (
	honest   role = iota
	liar          // It has signed everything, in every epoch.
	waiting       // It has no memory, and the second epoch will give it its seat.
	stranded      // It has lost its memory in the second epoch, and would need a third.
)

// A memory is what an operator loses with its disk.
type memory struct {
	epoch   uint8
	settled uint8 // the newest version that its own executor has drawn, which may lag behind the log
	filed   uint8 // the newest in its ledger, from which its executor starts again after a restart
	noted   uint8 // Its statements vouch for no version below this, nor below one that it has endorsed on the fast path.

	good, first, fastPath set
	done                  bool
}

func (o *memory) marked() set { return o.good | o.first | o.fastPath }

type operator struct {
	role role
	memory

	// The fields from here on are the model's record of the operator, which no loss of memory takes back.
	bits            set    // good bits that are on their way to the log, or in an open tally
	firsts, earlies [2]set // by epoch
	endorsed        uint8  // the newest version that it has endorsed from the executor
	saidDone        bool
	unproven        bool  // It has started on an old disk, and no epoch has begun since.
	ousted          bool  // A liar holds the key that this seat had in the first epoch.
	stale           uint8 // Bit v says that it could vouch for less than version v after that had been certified.
}

type state struct {
	operators [size.Operators]operator

	executed  set   // the winners, as the log has them
	newest    uint8 // the version of the last of those
	certified set

	requested bool  // The first epoch is closing.
	epoch     uint8 // of the log
	cut       uint8 // the newest version in the first epoch's last checkpoint
	closed    bool  // That checkpoint is certified.
	faults    uint8

	// These stay empty while every rule is in force.
	orphans set // were due before the record that they follow
	beyond  set // won in a block after the first epoch's last
	exposed bool
}

// A model is a world, and the rules that have been removed from it, if any.
type model struct {
	world
	without []string
}

// keeps reports whether a rule is in force.
func (m *model) keeps(rule string) bool { return !slices.Contains(m.without, rule) }

// count returns how many honest operators have said something, and how many liars will say whatever helps.
func (s *state) count(said func(*operator) bool) (sincere, liars int) {
	for i := range s.operators {
		if o := &s.operators[i]; o.role == liar {
			liars++
		} else if said(o) {
			sincere++
		}
	}
	return sincere, liars
}

// nine reports whether a quorum has said something, with the liars' help.
func (s *state) nine(said func(*operator) bool) bool {
	sincere, liars := s.count(said)
	return sincere+liars >= quorum
}

// nineHonest reports whether a quorum has said something without them.
func (s *state) nineHonest(said func(*operator) bool) bool {
	sincere, _ := s.count(said)
	return sincere >= quorum
}

func (m *model) Start() (s state) {
	for i := range m.liars {
		s.operators[size.Operators-1-i].role = liar
	}
	return s
}

type next = func(state, search.Step)

func by(seat int, verb, object string, owed bool) search.Step {
	return search.Step{Actor: size.Seats[seat], Verb: verb, Object: object, Owed: owed}
}

func byLog(verb, object string, owed bool) search.Step {
	return search.Step{Actor: "the log", Verb: verb, Object: object, Owed: owed}
}

func (m *model) Steps(s state, to next) {
	for _, r := range records {
		if m.records&r.id == 0 {
			continue
		}
		m.draw(&s, r, to)
		for i, o := range s.operators {
			if o.role == honest || o.role != liar && !m.keeps("rejoin: without its memory it marks and endorses nothing") {
				m.mark(&s, i, r, to)
				m.endorseOnFastPath(&s, i, r, to)
				m.lapse(&s, i, r, to)
			}
		}
	}
	for i := range s.operators {
		if s.operators[i].role == honest {
			m.follow(&s, i, to)
			m.sayDone(&s, i, to)
			m.restart(&s, i, to)
		}
		if s.operators[i].role != liar {
			m.enter(&s, i, to)
			m.fail(&s, i, to)
		}
	}
	m.endEpoch(&s, to)
}

// Reduce drops the good bits for slots that have a winner, and the first epoch's firsts once everyone has left it.
func (m *model) Reduce(s *state) {
	left := m.keeps("epoch: no nine firsts mix epochs") &&
		!slices.ContainsFunc(s.operators[:], func(o operator) bool { return o.role != liar && o.epoch == 0 })
	for i := range s.operators {
		o := &s.operators[i]
		if o.bits &^= upTo[s.newest]; left {
			o.firsts[0] = 0
		}
	}
	search.Sort(s.operators[:])
}
