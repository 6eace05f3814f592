package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/core/admission"
	"github.com/ark-registry/ark/internal/core/executor"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
	"github.com/ark-registry/ark/seal"
)

// The referee must notice these in the random runs, with no script's help.
var windows = []mutation{
	{"a bell that rings two seconds early", gateGo, theSeeds, []string{"case now < rules.OpensAt:", "case now != 0 && now < rules.OpensAt-2:"}},
	{"a window that is a checkpoint short", gateGo, theSeeds, []string{"s.Ended < g.Began+", "s.Ended+1 < g.Began+"}},
	{"a lane that may run into debt", gateGo, theSeeds, []string{"key.Price <= g.Allowance(key.Seat, current)", "key.Price > 0"}},
}

const hedgesGo = "admission/hedges.go"

var fairness = []mutation{
	{"a window that waits for nobody", gateGo, "^TestAWindowWaitsForAnOperatorThatHonestClaimsNeed$", []string{"s.extendWindow(current); ", ""}},
	{"refusing a claim whose window waits for it", "admission/opening.go", "^TestAWindowWaitsForAnOperatorThatHonestClaimsNeed$", []string{"if ac.drawing(it) {", "if false {"}},
	{"a change of roster early in a window", "fastpath/fastpath.go", "^TestAChangeOfRosterInAWindowStopsLookupsOnlyBriefly$", []string{"&& ms.MidWindow", "&& false"}},
	{"a change of roster at the very end of a window", gateGo, "^TestAChangeOfRosterInAWindowStopsLookupsOnlyBriefly$", []string{"left < leastLeftForChange || ", ""}},
	{"a receipt for priced slips", "lanes/lanes.go", theAttack("ByCuttingAPricedBundle"), []string{" l.isCut(m) ||", ""}},
	{"taking a bare copy of a priced bundle", "lanes/copies.go", theAttack("ByCuttingAPricedBundle"), []string{" && !l.isCut(m.Bundle)", ""}},
	{"holders that give up on a liar together", hedgesGo, "^TestALuredClaimIsPaidForOnce$", []string{"ac.world.Now < it.hedge.asked+wait", "wait < 0"}},
	{"a sponsor's wait that a liar can start", hedgesGo, theAttack("OnASponsorsBill"), []string{" || bySponsor && !h.sponsored", ""}},
	{"paying for the twin of a claim that is entered", hedgesGo, theAttack("OnASponsorsQuotaWithATwin"), []string{"if first.entered {", "if false {"}},
}

// raceAtTheBell has an honest claimant and the liars' friend enter as the first window begins. The liars' machines run, and give honest bundles no
// receipts, so the honest claim needs every honest operator's. It must be in the draw, whatever the trouble.
func raceAtTheBell(t *testing.T, s setting, checkpoints int, trouble func(w *world)) {
	s.rules.Opening = draws
	s.rules.OpensAt, s.rules.DrawCheckpoints = after(4*time.Second), checkpoints
	play(t, s, func(w *world) {
		w.await(w.absent)
		liar, honest, friend := w.machines[0], w.serving()[0], w.sign("a.ark", nil)
		w.until(func() bool { return honest.node.Stats().Phase == executor.Drawing })
		w.pass(100 * ms)
		w.drop(func(from, to *machine, m wire.Message) bool { return to.lies && !from.lies && is[*wire.Bundle](m) })
		trouble(w)
		liar.turn(0, func() { liar.node.Submit(new(entrant), []seal.Envelope{w.seal(friend)}, nil) })
		w.enter(honest.seat, "a.ark")
		w.until(func() bool { return honest.node.Stats().Due > 0 })
		if honest.node.Stats().Due < 2 {
			w.violate("a claim that was made at the bell has missed the first draw")
		}
	})
}

// censorAtTheBell has four liars lead in turn, and leave one honest seat's reports out. The other seats' ticks go on ending checkpoints.
func censorAtTheBell(t *testing.T, checkpoints int) {
	raceAtTheBell(t, usual(13, setOf(0, 1, 2, 3)), checkpoints, func(w *world) { w.adversary.vices, w.adversary.victims = censoring, setOf(12) })
}

func TestAttackByCensoringThroughoutAWindow(t *testing.T) {
	censorAtTheBell(t, roster.DefaultDrawCheckpoints)
}

// Four lying leaders in a row outlast a window of five checkpoints.
func TestAttackByCensoringThroughoutAShortWindow(t *testing.T) { censorAtTheBell(t, 5) }

func TestAWindowWaitsForAnOperatorThatHonestClaimsNeed(t *testing.T) {
	raceAtTheBell(t, usual(4, setOf(0)), roster.DefaultDrawCheckpoints, func(w *world) { w.at(3).pausedUntil = w.now + 10*time.Second })
}

// The change is handed in early in a window of 15 s, and at several moments near its end.
func TestAChangeOfRosterInAWindowStopsLookupsOnlyBriefly(t *testing.T) {
	t.Parallel()
	for _, at := range []uint64{2, 24, 27, 29} {
		t.Run(fmt.Sprint("at checkpoint ", at), func(t *testing.T) {
			s := usual(4, 0)
			s.rules.Opening = draws
			play(t, s, func(w *world) {
				w.await(w.absent)
				w.until(func() bool { return w.at(0).checkpoint >= at })
				w.changeRoster(1, true)
				w.until(func() bool { return w.referee.roster().Version() == 2 })
				w.inTime(5*time.Second, "the pause in lookups", func() {
					w.until(func() bool { return w.at(0).status().Epoch > 0 && w.unreadable("a.ark") == "" })
				})
			})
		})
	}
}

// misdealWindow has the liar fill a window with misdealt envelopes, and plays a script from the window's end. Help is slowed so that proofs of their shares
// would take as long as those of a whole window of 400,000.
func misdealWindow(t *testing.T, script func(w *world, owned *record.Record, e *entrant)) {
	const bundles = 2*wire.MaxPaths/wire.MaxBundle + 1
	s := usual(4, setOf(3))
	s.rules.Opening, s.limits.HelpBytes = draws, s.limits.HelpBytes*bundles*wire.MaxBundle/executor.MostWaiting
	s.rules.ClaimsBurst, s.rules.DrawCheckpoints = bundles*wire.MaxBundle, 18
	play(t, s, func(w *world) {
		w.adversary.silence()
		w.await(w.absent)
		owned, misdealt := w.claimed("a.ark"), slices.Repeat([]seal.Envelope{w.misdeal(w.sign("void.ark", nil))}, wire.MaxBundle)
		e := w.enter(0, "b.ark")
		for number := range uint64(bundles) {
			for seat, hand := range (&wire.Bundle{Seat: 3, Number: number, Priced: true, Envelopes: misdealt}).Deal(w.honest()) {
				w.tell(setOf(seat), 3, hand)
			}
			w.pass(65 * ms)
		}
		w.until(func() bool { return w.at(0).node.Stats().Due > bundles*wire.MaxBundle })
		script(w, owned, e)
	})
}

func TestAttackOnUpdatesWithAWindowOfMisdealtEnvelopes(t *testing.T) {
	misdealWindow(t, func(w *world, owned *record.Record, e *entrant) {
		for deadline := w.now + patience; w.referee.winners[e.claim.Slot()] == nil; w.pass(time.Second) {
			if owned = w.sign("a.ark", owned); w.now > deadline {
				w.violate("the window is never drawn")
			}
			w.inTime(time.Second, "an update", func() { w.mustWin(w.insist(owned)) })
		}
	})
}

func TestMisdealtEnvelopesDoNotHoldUpADraw(t *testing.T) {
	misdealWindow(t, func(w *world, _ *record.Record, e *entrant) {
		if w.pass(2 * time.Second); e.outcome == nil {
			w.violate("two seconds after its window, a claim has no outcome")
		}
	})
}

// The liar deals a misdealt envelope as slips. It then deals one whole to all but one operator, and offers that one a copy with no commitments.
func TestAttackByCuttingAPricedBundle(t *testing.T) {
	rules := draws
	rules.DrawCheckpoints = 4
	playOpening(t, rules, func(w *world) {
		e := w.misdeal(w.sign("void.ark", nil))
		bundleOf := func(number uint64, e seal.Envelope) *wire.Bundle {
			return &wire.Bundle{Seat: 3, Number: number, Priced: true, Envelopes: []seal.Envelope{e}}
		}
		for seat := range w.honest().Seats() {
			w.tell(setOf(seat), 3, bundleOf(0, e.CopyFor(seat)))
		}
		w.tell(w.honest(2), 3, bundleOf(1, e))
		w.liarsReport(w.honest(), vouch(0, bundleOf(0, e), bundleOf(1, e)))
		for cut := bundleOf(1, e.CopyFor(2).CopyFor(2)); w.now < 5*time.Second; w.pass(5 * ms) {
			w.tell(setOf(2), 3, &wire.Copy{Key: cut.Key(), Bundle: cut})
		}
		stats := w.at(2).node.Stats()
		if w.assume(stats.Due > 0); stats.Doubts > 0 {
			w.violate("a draw has needed a round of proofs")
		}
	})
}

// The liar is the claimant's first seat. It shows the claim to the next four alone, so its bundle is never due and costs it nothing.
func TestALuredClaimIsPaidForOnce(t *testing.T) {
	s := usual(13, followers)
	s.rules.Opening = draws
	play(t, s, func(w *world) {
		w.adversary.silence()
		w.await(w.absent)
		next, e := setOf(0, 1, 2, 4), []seal.Envelope{w.seal(w.sign("a.ark", nil))}
		w.tell(next, 3, &wire.Bundle{Seat: 3, Priced: true, Envelopes: e})
		for seat := range next.Seats() {
			w.pass(250 * ms)
			m := w.at(seat)
			m.turn(0, func() { m.node.Submit(new(entrant), e, nil) })
		}
		w.pass(4 * time.Second)
		if paid := slices.DeleteFunc(w.at(0).node.Stats().Allowances, func(left int) bool { return left == draws.ClaimsBurst }); len(paid) != 1 {
			w.violate("%d seats have paid for one claim", len(paid))
		}
	})
}

// A liar hands four seats a spoilt copy before the sponsor comes. Only one of them may then spend the sponsor's quota on the true envelope.
func TestAttackOnASponsorsQuotaWithATwin(t *testing.T) {
	s, next := usual(13, followers), setOf(0, 1, 2, 4)
	s.rules.Opening = draws
	play(t, s, func(w *world) {
		w.adversary.silence()
		w.await(w.absent)
		c := w.newClient(w.sign("a.ark", nil))
		posed := &client{world: w, record: c.record, envelope: w.spoil(c.envelope, w.size.All()&^next), spoilt: true}
		w.tell(next, 3, &wire.Bundle{Seat: 3, Priced: true, Envelopes: []seal.Envelope{posed.envelope}})
		w.pass(50 * ms)
		posed.send(next)
		c.sponsor = sponsors[0]
		for seat := range next.Seats() {
			w.at(seat).node.SetQuotas([]admission.Quota{{Sponsor: c.sponsor, PerDay: draws.ClaimsPerDay}})
			w.after(time.Duration(1+seat)*250*ms, func() { c.send(setOf(seat)) })
		}
		w.pass(4 * time.Second)
		charged := slices.DeleteFunc(slices.Collect(next.Seats()), func(seat int) bool { return w.at(seat).node.Stats().Books.Accounts[1].Owed == 0 })
		if len(charged) != 1 {
			w.violate("%d seats have spent the sponsor's quota on one claim", len(charged))
		}
	})
}

// Seat 0 bundles the claims, and seat 1 is handed each a moment later. Only the first may fill its clients' connections with their outcomes.
func TestASeatSpreadsOutTheOutcomesThatAnotherHasGiven(t *testing.T) {
	const count = 1100
	s := usual(4, 0)
	s.rules.Opening, s.rules.ClaimBytes = draws, 1_200_000
	s.rules.ClaimsBurst, s.rules.DrawCheckpoints = count, 16
	play(t, s, func(w *world) {
		w.await(w.absent)
		var entrants [2][]*entrant
		for range count {
			envelopes := []seal.Envelope{w.seal(w.sign("a.ark", nil))}
			for seat := range entrants {
				e, m := new(entrant), w.at(seat)
				entrants[seat] = append(entrants[seat], e)
				m.turn(time.Duration(seat)*250*ms, func() { m.node.Submit(e, envelopes, nil) })
			}
			w.pass(5 * ms)
		}
		var spread [2]time.Duration // from each seat's first outcome to its last
		w.until(func() (done bool) {
			done = true
			for seat := range entrants {
				waits := slices.ContainsFunc(entrants[seat], func(e *entrant) bool { return e.outcome == nil })
				if done = done && !waits; waits && slices.ContainsFunc(entrants[seat], func(e *entrant) bool { return e.outcome != nil }) {
					spread[seat] += ms
				}
			}
			return done
		})
		if spread[0] > 10*ms || spread[1] < 100*ms || spread[1] > 500*ms {
			w.violate("the seats have taken %v over their outcomes, of which the second has bundled %d", spread, w.at(1).node.Stats().Bundled)
		}
	})
}
