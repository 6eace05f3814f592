package names

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/ark-registry/ark/spec/search"
)

// This file is a model of its own: one name through several tenures, with claims that are signed without a look at it.
// It takes the log as agreed, and so counts no operators. Anybody may enter any claim at any time, as a liar would.

// These are its ways to break a promise.
const (
	Replayed        search.Verdict = "replayed"         // An honest claim follows a release that came after it was signed.
	SameTenure      search.Verdict = "same tenure"      // Two holdings of the name have one tenure.
	WrongOutcome    search.Verdict = "wrong outcome"    // A claimant is told that it has lost, and has won or does later.
	ExecutorsDiffer search.Verdict = "executors differ" // An operator whose ledger lags would pass over a claim that wins.
)

const (
	checkpoints = 3
	holdings    = 3
	cheat       = 2 // the claimant that may state any checkpoint
)

// A holding is a tenure's claim, and its release if that has come.
type holding struct {
	claimant, freed, claimedIn uint8
	releasedIn, listedIn       uint8 // the release's date and its checkpoint, or 0
}

type blindClaim struct {
	since    uint8 // 0 until it is signed
	releases uint8 // how many there had been by then
	isLost   bool  // as its claimant has been told
}

type tenures struct {
	ended   uint8 // the last checkpoint
	count   uint8
	history [holdings]holding
	claims  [cheat + 1]blindClaim
	broken  search.Verdict
}

func (s *tenures) held() []holding { return s.history[:s.count] }

func (s *tenures) releases() (n uint8) {
	for _, h := range s.held() {
		n += min(h.listedIn, 1)
	}
	return n
}

// newest returns the last holding as of a checkpoint. A name that was never claimed counts as released before all.
func (s *tenures) newest(checkpoint uint8) (h holding, isFree bool) {
	for _, h := range slices.Backward(s.held()) {
		if h.claimedIn <= checkpoint {
			return h, h.listedIn != 0 && h.listedIn <= checkpoint
		}
	}
	return holding{}, true
}

type tenureModel struct{ model }

func (*tenureModel) Start() tenures                  { return tenures{} }
func (*tenureModel) Reduce(*tenures)                 {}
func (*tenureModel) Goal(*tenures) bool              { return true }
func (*tenureModel) Judge(s *tenures) search.Verdict { return cmp.Or(s.broken, search.Holds) }

func (m *tenureModel) Steps(s tenures, to func(tenures, search.Step)) {
	if t := s; s.ended < checkpoints {
		t.ended++
		to(t, byLog("ends", "a checkpoint", false))
	}
	if h, isFree := s.newest(s.ended + 1); !isFree {
		t := s
		last := &t.history[s.count-1]
		if last.listedIn = s.ended + 1; m.keeps("date: a release has the number of its checkpoint") {
			last.releasedIn = s.ended + 1
		}
		if m.keeps("date: it is later than the last") {
			last.releasedIn = max(last.releasedIn, h.freed+1)
		}
		to(t, byLog("executes", "a release", false))
	}
	for i, c := range s.claims {
		if c.since == 0 {
			m.sign(s, uint8(i), to)
			continue
		}
		m.enter(s, uint8(i), to)
		m.conclude(s, uint8(i), to)
	}
}

func (m *tenureModel) sign(s tenures, i uint8, to func(tenures, search.Step)) {
	h, isFree := s.newest(s.ended + 1)
	for since := uint8(1); since <= checkpoints+holdings; since++ {
		isCertified, isLinked := since <= s.ended+1, isFree && since == h.releasedIn+1
		if t := s; isCertified || isLinked || i == cheat || !m.keeps("claim: it states a certified checkpoint, or the date of the newest release") {
			t.claims[i] = blindClaim{since: since, releases: s.releases()}
			to(t, search.Step{Actor: fmt.Sprint("claimant ", i), Verb: "signs", Object: fmt.Sprint("with since ", since)})
		}
	}
}

func (m *tenureModel) enter(s tenures, i uint8, to func(tenures, search.Step)) {
	c := s.claims[i]
	mayFollow := func(h holding, isFree bool) bool {
		return isFree && (h.releasedIn < c.since || !m.keeps("executor: a claim follows only a release from before its checkpoint"))
	}
	h, isFree := s.newest(s.ended + 1)
	if !mayFollow(h, isFree) || s.count == holdings {
		return
	}
	t := s
	t.history[s.count], t.count = holding{claimant: i, freed: h.releasedIn, claimedIn: s.ended + 1}, s.count+1
	for ledger := range s.ended + 1 {
		trusts := c.since <= ledger+1 || !m.keeps("executor: a ledger shows a claim lost only once it has that checkpoint")
		if trusts && !mayFollow(s.newest(ledger)) {
			t.broken = ExecutorsDiffer
		}
	}
	isTwin := func(before holding) bool {
		return before.claimant == i && (before.freed == h.releasedIn || !m.keeps("tenure: it covers the date of the release"))
	}
	switch {
	case i != cheat && s.releases() > c.releases:
		t.broken = Replayed
	case slices.ContainsFunc(s.held(), isTwin):
		t.broken = SameTenure
	case c.isLost:
		t.broken = WrongOutcome
	}
	to(t, byLog("opens and executes", fmt.Sprint("claim ", i), false))
}

// conclude is an honest claimant's verdict, from a lookup and as little of the history as the rule allows.
func (m *tenureModel) conclude(s tenures, i uint8, to func(tenures, search.Step)) {
	c := s.claims[i]
	for shown := s.count; i != cheat && shown > 0; shown-- {
		h := s.history[shown-1]
		isOpen := h.listedIn != 0 && h.releasedIn < c.since && m.keeps("client: a claim that could still follow the newest record has not lost")
		isOpen = isOpen && m.keeps("client: only a fresh lookup shows a loss") // Otherwise it may be shown the claim alone.
		at := shown - 1
		for at > 0 && s.history[at].freed >= c.since && m.keeps("client: it looks behind each release that is later than its claim") {
			at--
		}
		if t := s; !isOpen && s.history[at].claimant != i {
			if t.claims[i].isLost = true; slices.ContainsFunc(s.held(), func(h holding) bool { return h.claimant == i }) {
				t.broken = WrongOutcome
			}
			to(t, search.Step{Actor: fmt.Sprint("claimant ", i), Verb: "is told", Object: "that it has lost"})
		}
		if m.keeps("client: only a fresh lookup shows a loss") {
			return
		}
	}
}

func tenureCases() []search.Case {
	without := func(rule string, want search.Verdict) search.Case {
		return search.Case{World: "three tenures", Without: rule, Want: want, Run: func(budget search.Budget) search.Result {
			return search.Run(&tenureModel{model{without: []string{rule}}}, budget)
		}}
	}
	return []search.Case{
		without("", search.Holds),
		without("date: a release has the number of its checkpoint", Replayed),
		without("date: it is later than the last", SameTenure),
		without("claim: it states a certified checkpoint, or the date of the newest release", Replayed),
		without("executor: a claim follows only a release from before its checkpoint", Replayed),
		without("executor: a ledger shows a claim lost only once it has that checkpoint", ExecutorsDiffer),
		without("tenure: it covers the date of the release", SameTenure),
		without("client: a claim that could still follow the newest record has not lost", WrongOutcome),
		without("client: it looks behind each release that is later than its claim", WrongOutcome),
		without("client: only a fresh lookup shows a loss", WrongOutcome),
	}
}
