package search

import (
	"slices"
	"testing"
)

// A walk goes from 0 to its end, by owed steps of 1 and by leaps of 10 that only a liar would bring about.
type walk struct {
	end    int
	broken int // a promise is broken here
	idle   int // no step is owed here
}

func (w walk) Start() int       { return 0 }
func (w walk) Reduce(*int)      {}
func (w walk) Goal(s *int) bool { return *s == w.end }

func (w walk) Steps(s int, next func(int, Step)) {
	if s < w.end {
		next(s+1, Step{Verb: "step", Owed: s != w.idle})
		next(min(s+10, w.end), Step{Verb: "leap"})
	}
}

func (w walk) Judge(s *int) Verdict {
	if *s == w.broken {
		return "broken"
	}
	return Holds
}

func TestEveryStateIsVisitedOnce(t *testing.T) {
	if r := Run(walk{end: 10_000, broken: -1, idle: -1}, Budget{}); r.Verdict != Holds || r.States != 10_001 {
		t.Fatalf("%s after %d states", r.Verdict, r.States)
	}
}

func TestABrokenPromiseComesWithTheShortestTrace(t *testing.T) {
	r := Run(walk{end: 100, broken: 21, idle: -1}, Budget{})
	if want := []Step{{Verb: "step", Owed: true}, {Verb: "leap"}, {Verb: "leap"}}; r.Verdict != "broken" || !slices.Equal(r.Trace, want) {
		t.Fatalf("%s after %v", r.Verdict, r.Trace)
	}
}

func TestProgressThatNeedsALiarIsAStall(t *testing.T) {
	if r := Run(walk{end: 100, broken: -1, idle: 50}, Budget{}); r.Verdict != Stall {
		t.Fatal(r.Verdict)
	}
}

func TestWalksGoOnWhereTheBudgetOfStatesEnds(t *testing.T) {
	for want, model := range map[Verdict]walk{
		Holds:    {end: 100, broken: -1, idle: -1},
		"broken": {end: 100, broken: 77, idle: -1},
		Stall:    {end: 100, broken: -1, idle: 77},
	} {
		if r := Run(model, Budget{States: 10, Walks: 100}); r.Verdict != want || !r.Partial || r.States > 12 {
			t.Errorf("%s after %d states and %d walks, and should be %s", r.Verdict, r.States, r.Walks, want)
		}
	}
}
