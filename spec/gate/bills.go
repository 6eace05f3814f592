package gate

import "github.com/ark-registry/ark/spec/search"

// The verdicts of the model of bills.
const (
	Unbilled   search.Verdict = "won and not billed"
	Overbilled search.Verdict = "billed and not won"
)

// The lanes of the model. A sponsor hands its claims to the two honest seats, and the liar copies them with their tags.
const honestLanes, liarsLane, allLanes = 2, 2, 3

type counts [allLanes]int8

func (c counts) plus(more counts) counts {
	for lane := range c {
		c[lane] += more[lane]
	}
	return c
}

// A tally is the bills of two names, each of which any lane may enter any number of times. No seat remembers anything,
// so kills and lost disks change nothing here.
type tally struct {
	taken    [2]bool
	executor counts // the open sheet, as of the last block
	state    counts // the same, as of the last checkpoint
	ledger   counts // the sheets that have been filed
	winners  counts // the judge's own reckoning
	settled  bool   // no block has come since the last checkpoint
}

type billing struct{ rules }

func (m *billing) Start() tally { return tally{settled: true} }

func (m *billing) Steps(s tally, to func(tally, search.Step)) {
	for name := range s.taken {
		for lane, whose := range []string{"one seat's entry", "the other seat's entry", "the liar's copy"} {
			to(m.open(s, name, lane), search.Step{Actor: "the executor", Verb: "opens", Object: whose})
		}
	}
	n := s
	n.state, n.settled = s.executor, true
	to(n, search.Step{Actor: "the log", Verb: "ends", Object: "a checkpoint", Owed: true})

	if n.executor, n.state = (counts{}), (counts{}); m.keeps("bill: the sheet is filed when the hour turns") {
		n.ledger = s.ledger.plus(s.executor)
	}
	to(n, search.Step{Actor: "the log", Verb: "ends", Object: "a checkpoint in another hour"})

	if n.ledger = s.ledger.plus(s.state); m.keeps("bill: a rescue files the sheet as its replay leaves it") {
		n.ledger = s.ledger.plus(s.executor)
	}
	to(n, search.Step{Actor: "the parties", Verb: "sign", Object: "a rescue"})
}

func (m *billing) open(s tally, name, lane int) tally {
	billed := lane
	if lane == liarsLane && !m.keeps("bill: a tag counts only in the lane that carries it") {
		billed = 0
	}
	if !s.taken[name] || !m.keeps("bill: only the entry that wins is counted") {
		s.executor[billed]++
	}
	if !s.taken[name] {
		s.winners[lane]++
	}
	s.taken[name], s.settled = true, false
	return s
}

func (m *billing) Judge(s *tally) search.Verdict {
	for lane, billed := range s.ledger.plus(s.state) {
		switch {
		case lane < honestLanes && billed > s.winners[lane]:
			return Overbilled
		case lane < honestLanes && s.settled && billed < s.winners[lane]:
			return Unbilled
		}
	}
	return search.Holds
}

func (m *billing) Reduce(s *tally) {
	s.executor[liarsLane], s.state[liarsLane], s.ledger[liarsLane] = 0, 0, 0 // A liar can bill its own sponsors anything.
}

func (m *billing) Goal(s *tally) bool { return s.settled }

func billCases() []search.Case {
	without := casesOf("bills of copied claims", func(r rules) search.Model[tally] { return &billing{r} })
	return []search.Case{
		without("", search.Holds),
		without("bill: only the entry that wins is counted", Overbilled),
		without("bill: a tag counts only in the lane that carries it", Overbilled),
		without("bill: the sheet is filed when the hour turns", Unbilled),
		without("bill: a rescue files the sheet as its replay leaves it", Unbilled),
	}
}
