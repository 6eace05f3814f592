package gate

import (
	"slices"

	"github.com/ark-registry/ark/spec/search"
)

// Starved is the verdict on allowances that stand still with the agreed time, although all honest clocks are right.
const Starved search.Verdict = "starved"

// A wrong clock is ahead by jump. The model has so many checkpoints, each of which takes one unit of true time.
const jump, checkpointsPlayed = 20, 6

// The 13 clocks move in three groups. The first and the liars make a majority.
const fewHonest, otherHonest, liars = 0, 1, 2

type groups [3]uint8

// ranked returns the value of each of the 13 seats, highest first.
func (g groups) ranked() []uint8 {
	all := slices.Concat(slices.Repeat(g[:1], 3), slices.Repeat(g[1:2], 6), slices.Repeat(g[2:], 4))
	slices.Sort(all)
	slices.Reverse(all)
	return all
}

// A timing is the time by which allowances fill: the agreed time, and what has been counted while that stood still.
type timing struct {
	now, agreed, stood uint8
	counted            groups
	right, starved     bool // The judge's own: all honest clocks were right at the last checkpoint.
}

type clocks struct{ rules }

func (m *clocks) Start() timing { return timing{} }

func (m *clocks) Steps(s timing, to func(timing, search.Step)) {
	if s.now++; s.now > checkpointsPlayed {
		return
	}
	readings := []uint8{s.now, s.now + jump}
	for _, few := range readings {
		for _, others := range readings {
			for lie := uint8(1); lie <= 2*jump; lie++ {
				to(m.strike(s, groups{few, others, lie}), search.Step{Actor: "the log", Verb: "ends", Object: "a checkpoint", Owed: true})
			}
		}
	}
}

func (m *clocks) strike(s timing, shown groups) timing {
	n, median := s, shown.ranked()[6]
	if n.agreed = max(s.agreed, median); !m.keeps("clocks: the time is not put back") {
		n.agreed, n.stood = median, s.stood+n.agreed-median // What has been earned is kept.
	}
	var advances groups
	n.counted = groups{}
	for g, clock := range shown {
		if clock < n.agreed && shown.ranked()[4] < n.agreed {
			if n.counted[g] = clock; s.counted[g] != 0 && clock > s.counted[g] {
				n.counted[g], advances[g] = s.counted[g], clock-s.counted[g]
			}
		}
	}
	passed := advances.ranked()[8]
	if !m.keeps("clocks: it takes nine to advance the count") {
		passed = max(passed, advances[liars])
	}
	if !m.keeps("clocks: a standstill is counted") {
		passed = 0
	}
	for g := range n.counted {
		if advances[g] != 0 {
			n.counted[g] = min(n.counted[g]+passed, shown[g])
		}
	}
	n.stood += passed
	n.right = shown[fewHonest] == s.now && shown[otherHonest] == s.now
	n.starved = s.right && n.right && s.now < n.agreed && n.agreed+n.stood == s.agreed+s.stood
	return n
}

// Judge allows the jump to be earned once. A standstill is earned a second time if the clocks jump ahead again after it.
func (m *clocks) Judge(s *timing) search.Verdict {
	switch {
	case s.agreed+s.stood > 2*s.now+jump:
		return Overspent
	case s.starved:
		return Starved
	}
	return search.Holds
}

func (m *clocks) Reduce(*timing) {}

func (m *clocks) Goal(s *timing) bool { return s.now == checkpointsPlayed }

func clockCases() []search.Case {
	without := casesOf("clocks that jump ahead and back", func(r rules) search.Model[timing] { return &clocks{r} })
	return []search.Case{
		without("", search.Holds),
		without("clocks: the time is not put back", Overspent),
		without("clocks: it takes nine to advance the count", Overspent),
		without("clocks: a standstill is counted", Starved),
	}
}
