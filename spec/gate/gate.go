// Package gate models the rules of an opening: see "The gate" in docs/operator-protocol.md.
//
// The log is taken as agreed, and the liars choose its order: when a claim has its ninth receipt, when a checkpoint ends, how far the
// agreed time jumps there, and when an epoch is asked to end. There is one lane, and each claim costs 1.
//
// absence.go models how a window waits for an operator, quotas.go how a seat divides its allowance, and bills.go how sponsors are billed.
package gate

import (
	"slices"

	"github.com/ark-registry/ark/spec/search"
)

// The verdicts.
const (
	Early     search.Verdict = "before the bell" // A claim is taken before the opening time.
	Undrawn   search.Verdict = "no fair draw"    // A claim is opened that should have waited for the end of a whole window.
	Dropped   search.Verdict = "paid and lost"   // A claim that is paid for and sealed does not outlast the end of an epoch.
	Overspent search.Verdict = "overspent"       // The lane has entered more than its burst, and what the time has earned.
)

// The rules. An allowance earns one claim in each unit of time.
const opensAt, drawUntil, lastTime, window, burst = 2, 4, 6, 2, 2

type phase uint8

const (
	closed phase = iota
	drawing
	paused
	open
)

type state struct {
	phase              phase
	time, filled       uint8
	age, waiting, owed uint8 // The first counts the window's checkpoints.
	asked              bool  // the epoch has reason to close

	// The fields from here on are only for the judge.
	entered                 uint8
	hadWindow               bool // a whole one has ended
	early, undrawn, dropped bool
}

// rules is the set of rules with one removed, which without names.
type rules struct{ without string }

func (r rules) keeps(rule string) bool { return r.without != rule }

type model struct{ rules }

func (m *model) Start() state { return state{} }

func (m *model) Steps(s state, to func(state, search.Step)) {
	step := func(n state, verb, object string, owed bool) {
		to(n, search.Step{Actor: "the log", Verb: verb, Object: object, Owed: owed})
	}
	step(m.pass(s), "takes", "a claim's ninth receipt", false)
	for now := s.time; now <= lastTime; now++ {
		n := s
		if n.time = now; n.phase == drawing {
			n.age++
		}
		step(m.turn(n), "ends", "a checkpoint at time "+string('0'+rune(now)), true)
	}
	n := s
	if n.asked = !s.asked; n.asked {
		step(n, "takes", "a change of roster", false)
	} else if s.phase != drawing || !m.keeps("window: no roster takes over in one") {
		if n.waiting > 0 {
			n.dropped = true
		}
		if !m.keeps("allowance: what a lane owes outlasts epochs") {
			n.owed = 0
		}
		step(m.turn(n), "ends", "an epoch", true)
	}
}

func (m *model) pass(s state) state {
	if s.phase == closed && m.keeps("bell: receipts are ignored before it") ||
		s.phase == paused && m.keeps("window: receipts are ignored between two") ||
		s.owed == burst && m.keeps("allowance: a bundle that cannot pay is never due") {
		return s
	}
	s.owed, s.entered = s.owed+1, s.entered+1
	switch {
	case s.time < opensAt:
		s.early = true
	case s.phase == drawing:
		s.waiting++
	case s.time < drawUntil || !s.hadWindow:
		s.undrawn = true
	}
	return s
}

func (m *model) turn(s state) state {
	if s.phase == drawing && s.age < window {
		if s.time < drawUntil || m.keeps("window: only its checkpoints end it") {
			return s
		}
		if s.waiting > 0 {
			s.undrawn = true
		}
	}
	s.hadWindow, s.age, s.waiting = s.hadWindow || s.age == window, 0, 0
	s.owed, s.filled = s.owed-min(s.owed, s.time-s.filled), s.time
	switch {
	case s.time < opensAt:
		s.phase = closed
	case s.time >= drawUntil && (s.phase != closed || !m.keeps("bell: a closed gate opens into a window")):
		s.phase = open
	case !s.asked:
		s.phase = drawing
	case s.phase != closed || !m.keeps("bell: a closed gate stays so while the epoch closes"):
		s.phase = paused
	}
	return s
}

func (m *model) Judge(s *state) search.Verdict {
	switch {
	case s.early:
		return Early
	case s.undrawn:
		return Undrawn
	case s.dropped:
		return Dropped
	case s.entered > burst+max(s.time, opensAt)-opensAt:
		return Overspent
	}
	return search.Holds
}

func (m *model) Reduce(*state) {}

// Goal is that the draws are over, with nothing left sealed and no request left waiting.
func (m *model) Goal(s *state) bool { return s.phase == open && s.waiting == 0 && !s.asked }

// Cases returns every search of this package's models.
func Cases() []search.Case {
	return slices.Concat(gateCases(), absenceCases(), quotaCases(), billCases(), clockCases(), dateCases())
}

// casesOf returns a function that makes the case of a model which lacks one rule.
func casesOf[S comparable](world string, model func(rules) search.Model[S]) func(rule string, want search.Verdict) search.Case {
	return func(rule string, want search.Verdict) search.Case {
		return search.Case{World: world, Without: rule, Want: want, Run: func(budget search.Budget) search.Result {
			return search.Run(model(rules{rule}), budget)
		}}
	}
}

func gateCases() []search.Case {
	without := casesOf("an opening", func(r rules) search.Model[state] { return &model{r} })
	return []search.Case{
		without("", search.Holds),
		without("bell: receipts are ignored before it", Early),
		without("bell: a closed gate opens into a window", Undrawn),
		without("bell: a closed gate stays so while the epoch closes", Undrawn),
		without("window: only its checkpoints end it", Undrawn),
		without("window: receipts are ignored between two", Undrawn),
		without("window: no roster takes over in one", Dropped),
		without("allowance: a bundle that cannot pay is never due", Overspent),
		without("allowance: what a lane owes outlasts epochs", Overspent),
	}
}
