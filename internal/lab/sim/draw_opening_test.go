package sim

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/admission"
	"github.com/ark-registry/ark/internal/core/executor"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
	"github.com/ark-registry/ark/seal"
)

const gateGo = "executor/gate.go"

var opening = []mutation{
	{"counting receipts before the opening time", gateGo, theAttack("ByClaimingBeforeTheBell"), []string{"g.Phase == Closed || g.Phase == Paused", "g.Phase == Paused"}},
	{"a receipt for claims with no price", "lanes/lanes.go", theAttack("ByClaimingBeforeTheBell"), []string{" m.Priced != l.mustBePriced(m) ||", ""}},
	{"no first window after a stall", gateGo, "^TestAStallCannotSkipTheFirstWindow$", []string{" && g.Phase != Closed:", ":"}},
	{"a lane that pays nothing", gateGo, theAttack("BySpendingMoreThanAnAllowance"), []string{"+= uint64(key.Price) * secondsInADay", "+= 0"}},
	{"an epoch that refills the allowances", "executor/state.go", theAttack("BySpendingMoreThanAnAllowance"), []string{", Gate: s.Gate}", "}"}},
	{"an epoch that ends in a window", "epoch/epoch.go", "^TestAWindowOutlasts$", []string{" && !e.Held", ""}},
	{"forgetting a bundle that waits for its draw", "executor/state.go", "^TestAWindowOutlasts$", []string{" || s.Gate.holders[key].Has(voter)", ""}},
	{"an admission controller that forgets what it has sent", "admission/opening.go admission/quotas.go", "^TestASeatRefusesAtOnceWhatItCannotPayFor$", []string{
		"-ac.parts.Lanes.Unpaid()", "", "a.owes()-a.Held", "a.owes()"}},
}

func after(d time.Duration) int64 { return founded.Add(d).Unix() }

// draws have windows of about 20 s, which is longer than an admission controller holds any other write.
var draws = roster.Opening{DrawUntil: after(time.Hour), DrawCheckpoints: 30, ClaimsPerDay: 1000, ClaimsBurst: 100}

// playOpening has one liar among four, who does only what the script says.
func playOpening(t *testing.T, rules roster.Opening, script func(w *world)) {
	s := usual(4, setOf(3))
	s.rules.Opening = rules
	play(t, s, func(w *world) {
		w.adversary.silence()
		w.await(w.absent)
		script(w)
	})
}

// An entrant hands one claim to one seat, once.
type entrant struct {
	claim   *record.Record
	outcome *cert.Certified
	refusal *wire.Refusal
}

func (e *entrant) Source() admission.Source { return e }

func (e *entrant) Send(message wire.Message) {
	switch m := message.(type) {
	case *wire.Outcome:
		e.outcome = m.Certified
	case *wire.Refusal:
		e.refusal = m
	}
}

func (w *world) enter(seat int, name string) *entrant {
	e, m := &entrant{claim: w.sign(name, nil)}, w.at(seat)
	m.turn(0, func() { m.node.Submit(e, []seal.Envelope{w.seal(e.claim)}, nil) })
	return e
}

// smuggleClaim has the liar bundle a claim.
func (w *world) smuggleClaim(name string, priced bool) *record.Record {
	claim := w.sign(name, nil)
	w.tell(w.honest(), 3, &wire.Bundle{Epoch: w.present().Epoch, Seat: 3, Number: w.Uint64N(1 << 32), Priced: priced, Envelopes: []seal.Envelope{w.seal(claim)}})
	return claim
}

func TestAttackByClaimingBeforeTheBell(t *testing.T) {
	const bell = time.Minute
	rules := draws
	rules.OpensAt, rules.DrawCheckpoints = after(bell), 3
	playOpening(t, rules, func(w *world) {
		early := w.enter(0, "a.ark")
		for ; w.now < bell-time.Second; w.pass(time.Second) {
			w.smuggleClaim("a.ark", true)
			w.smuggleClaim("a.ark", false)
		}
		if len(w.referee.shown) > 0 || early.refusal == nil || early.refusal.Reason != wire.Closed {
			w.violate("before the bell, %d claims have been shown, and a claimant has been told %v", len(w.referee.shown), early.refusal)
		}
		if w.until(func() bool { return w.at(0).node.Stats().Phase == executor.Drawing }); w.now < bell || w.now > bell+2*time.Second {
			w.violate("the first window has begun at %v", w.now)
		}
		w.claimed("a.ark")
	})
}

func TestAStallCannotSkipTheFirstWindow(t *testing.T) {
	rules := draws
	rules.OpensAt, rules.DrawUntil = after(10*time.Second), after(20*time.Second)
	playOpening(t, rules, func(w *world) {
		for _, m := range w.serving() {
			m.pausedUntil = 30 * time.Second
		}
		w.pass(35 * time.Second)
		e := w.enter(0, "a.ark")
		if w.pass(5 * time.Second); e.outcome != nil || e.refusal != nil {
			w.violate("the first claim has not waited for a draw")
		}
		w.until(func() bool { return e.outcome != nil })
		w.inTime(3*time.Second, "a claim after the draws", func() { w.claimed("b.ark") })
	})
}

func TestAttackBySpendingMoreThanAnAllowance(t *testing.T) {
	const burst, perMinute = 10, 6
	playOpening(t, roster.Opening{ClaimsPerDay: perMinute * 24 * 60, ClaimsBurst: burst}, func(w *world) {
		for round := range 120 {
			if w.smuggleClaim(w.coin(0), true); round == 60 {
				w.amendSlightly()
			}
			w.pass(500 * ms)
		}
		w.assume(w.present().Epoch > 0)
		if won := len(w.referee.winners) - 1; won < burst+perMinute-2 || won > burst+perMinute {
			w.violate("the liar has won %d names in a minute", won)
		}
		w.save(w.sign("a.ark", w.claimed("a.ark")))
	})
}

func TestASeatRefusesAtOnceWhatItCannotPayFor(t *testing.T) {
	const burst = 10
	playOpening(t, roster.Opening{ClaimsPerDay: 1, ClaimsBurst: burst}, func(w *world) {
		var entrants []*entrant
		for range 2 * burst {
			entrants = append(entrants, w.enter(0, w.coin(0)))
			w.pass(5 * ms)
		}
		for _, e := range entrants[burst:] {
			if e.refusal == nil || e.refusal.Reason != wire.NoAllowance {
				w.violate("a claimant beyond the allowance has been told %v", e.refusal)
			}
		}
		entrants = append(entrants[:burst], w.enter(1, w.coin(0)))
		if w.pass(time.Second); slices.ContainsFunc(entrants, func(e *entrant) bool { return e.outcome == nil }) {
			w.violate("a claim that could be paid for has no outcome")
		}
	})
}

// Rivals enter over many seconds, and something happens in between. No claim may be shown before the window's end, none may need to be entered
// again, and the winner must be the one that the certificate's lot ranks first.
func TestAWindowOutlasts(t *testing.T) {
	t.Parallel()
	for name, mishap := range map[string]func(w *world){
		"nothing":            func(*world) {},
		"a reboot":           func(w *world) { w.at(1).crash(time.Second) },
		"a lost disk":        func(w *world) { w.at(1).replaceData(faultfs.NewMemory()) },
		"a change of roster": func(w *world) { w.changeRoster(1, true) },
		"the loss of a leader, and of all that was in memory": func(w *world) {
			for _, m := range w.serving() {
				m.kill(time.Duration(1+2*(3-m.seat)/3) * time.Second)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := usual(4, 0)
			s.rules.Opening = draws
			play(t, s, func(w *world) {
				w.await(w.absent)
				var claims []*record.Record
				for i := range 16 {
					claims = append(claims, w.enter(i%4, "a.ark").claim)
					w.pass(100 * ms)
				}
				w.until(func() bool { return w.at(2).checkpoint >= 18 })
				mishap(w)
				w.until(func() bool { return w.at(2).checkpoint >= uint64(draws.DrawCheckpoints)-1 })
				if len(w.referee.shown) > 0 || w.at(2).status().Epoch > 0 {
					w.violate("a claim has been shown, or the epoch has ended, before the window has")
				}
				watcher, m := new(entrant), w.at(2)
				m.turn(0, func() { m.node.Watch(watcher, []record.Slot{claims[0].Slot()}) })
				if w.pass(8 * time.Second); watcher.outcome == nil {
					w.violate("the draw has no winner")
				}
				lot, stated := watcher.outcome.Certificate.Lot()
				rank := func(r *record.Record) []byte { d := lot.Rank(r); return d[:] }
				first := slices.MinFunc(claims, func(a, b *record.Record) int { return bytes.Compare(rank(a), rank(b)) })
				// The old roster's certificate is retired, so after a change the outcome comes from the ledger.
				if w.referee.roster().Version() == 1 && (!stated || first.Digest() != watcher.outcome.Record.Digest()) {
					w.violate("the lot does not pick the winner")
				}
			})
		})
	}
}

func TestAClaimantIsAnsweredAfterAWindowThatIsLongerThanARequestsLife(t *testing.T) {
	playOpening(t, draws, func(w *world) {
		began, e := w.now, w.enter(0, "a.ark")
		w.until(func() bool { return e.outcome != nil || e.refusal != nil })
		if w.assume(w.now > began+w.limits.RequestLife); e.outcome == nil {
			w.violate("the claimant has been told %v", e.refusal)
		}
	})
}
