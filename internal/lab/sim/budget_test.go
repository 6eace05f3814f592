package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/core/budget"
	"github.com/ark-registry/ark/internal/core/executor"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/seal"
)

// junkData is the length of the data in a junk record.
const junkData = 4000

// onABudget plays a script among four operators, of which the last lies, under a budget that junk uses up in seconds. Each seat earns
// 231 bytes a second, and saves 5 MB for claims and 500 kB for updates.
func onABudget(t *testing.T, script func(w *world)) {
	s := usual(4, setOf(3))
	s.rules.DailyMB, s.segment = 20, 0
	play(t, s, func(w *world) {
		w.adversary.silence()
		w.await(w.absent)
		script(w)
	})
}

func (w *world) bulky(name string, prev *record.Record) *record.Record {
	content := w.content(name, prev)
	content.Data = append(content.Data, make([]byte, junkData)...)
	return w.referee.meet(must(content.Sign(w.cast.id, prev, w.cast.owners...)), true)
}

// junkUpdates claims some names. The function that it returns gives a large update of each in turn, after its version in seat 0's ledger.
func (w *world) junkUpdates(names int) (next func() *record.Record) {
	var updates []*record.Record
	for range names {
		updates = append(updates, w.insistAt(w.sign(w.coin(0), nil), w.honest()).record)
	}
	w.await(w.unanswered)
	w.await(w.referee.unsaved)
	turn := 0
	return func() *record.Record {
		turn = (turn + 1) % names
		if last := updates[turn]; w.at(0).ledger.Newest(last.Slot().Name).Slot == last.Slot() {
			updates[turn] = w.bulky(last.Name, last)
		}
		return updates[turn]
	}
}

// repeat does something at each step of a span of time.
func (w *world) repeat(span, step time.Duration, do func()) {
	for until := w.now + span; w.now < until; w.pass(step) {
		do()
	}
}

// budgetOf returns what a lane has left and what it can save, by the count of seat 0.
func (w *world) budgetOf(seat int, kind budget.Kind) (left, most int64) {
	stats := w.at(0).node.Stats()
	return stats.Budgets[seat][kind], stats.MostBudget[kind]
}

// ownerGoesOn demands that every honest seat takes a write of a name that has rested, at the first attempt.
func (w *world) ownerGoesOn(names []*record.Record) {
	for seat := range w.honest().Seats() {
		if left, most := w.budgetOf(seat, budget.Updates); left < 0 || left > most/2 {
			w.violate("honest seat %d has %d of %d bytes left, and should be rationing them", seat, left, most)
		}
		c := w.submit(w.sign(names[seat].Name, names[seat]), setOf(seat))
		if w.pass(time.Second); c.outcome == nil {
			w.violate("seat %d has not saved an owner's update", seat)
		}
	}
}

func (w *world) ownersNames() (names []*record.Record) {
	for range w.honest().Seats() {
		names = append(names, w.claimed(w.coin(0)))
	}
	return names
}

// A liar fills its own lanes with junk. It gets what they have saved, and no more after every honest operator has restarted.
func TestAttackByFillingTheLedger(t *testing.T) {
	onABudget(t, func(w *world) {
		update, number, began := w.junkUpdates(100), uint64(0), w.at(0).ledger.Length()
		flood := func() {
			claims, updates := &wire.Bundle{Seat: 3, Number: 2 * number}, &wire.Bundle{Seat: 3, Number: 2*number + 1, Updates: []*record.Record{update()}}
			for range 10 {
				claims.Envelopes = append(claims.Envelopes, w.seal(w.bulky(w.coin(0), nil)))
			}
			w.tell(w.honest(), 3, claims)
			w.tell(w.honest(), 3, updates)
			number++
		}
		w.repeat(10*time.Second, 50*ms, flood)
		w.await(w.referee.unsaved)
		_, forClaims := w.budgetOf(3, budget.Claims)
		_, forUpdates := w.budgetOf(3, budget.Updates)
		filled := w.at(0).ledger.Length()
		if w.assume(filled-began > forClaims); filled-began > (forClaims+forUpdates)*11/10 {
			w.violate("the liar has added %d bytes, and could save %d and %d", filled-began, forClaims, forUpdates)
		}

		for seat := range w.honest().Seats() {
			w.at(seat).kill(100 * ms)
			w.pass(time.Second)
			w.await(w.absent)
		}
		w.repeat(2*time.Second, 50*ms, flood)
		if w.pass(2 * time.Second); w.at(0).ledger.Length() > filled+seal.MaxEnvelope {
			w.violate("the restarts have let the liar add %d bytes", w.at(0).ledger.Length()-filled)
		}
		owned := w.claimed("honest.ark")
		w.save(w.sign(owned.Name, owned))
	})
}

// A liar shows each update to one honest operator alone. So none counts against its own lane, and honest seats carry all as repairs.
func TestAttackByLeavingJunkToRepairs(t *testing.T) {
	onABudget(t, func(w *world) {
		names, update := w.ownersNames(), w.junkUpdates(90)
		honest := slices.Collect(w.honest().Seats())
		w.repeat(70*time.Second, 50*ms, func() {
			w.bundle(setOf(oneOf(w, honest...)), 3, update())
		})
		w.ownerGoesOn(names)
	})
}

// A liar leaves each honest operator as many updates to repair as it can at once, before any budget is scarce.
func TestAttackByLeavingABurstToRepairs(t *testing.T) {
	onABudget(t, func(w *world) {
		const burst = 150
		honest := slices.Collect(w.honest().Seats())
		names, update := w.ownersNames(), w.junkUpdates(burst*len(honest))
		for range burst / 5 {
			for _, seat := range honest {
				w.bundle(setOf(seat), 3, update(), update(), update(), update(), update())
			}
			w.pass(15 * ms)
		}
		w.pass(10 * time.Second)
		for _, seat := range honest {
			left, _ := w.budgetOf(seat, budget.Updates)
			c := w.submit(w.sign(names[seat].Name, names[seat]), setOf(seat))
			if w.pass(time.Second); c.outcome == nil {
				w.violate("seat %d has not saved an owner's update, and has %d bytes left", seat, left)
			}
		}
	})
}

// A window's winners are charged only at its end, so the seat must remember until then what it has bundled.
func TestAWindowOverdrawsNoHonestLane(t *testing.T) {
	s := usual(4, 0)
	s.rules.DailyMB, s.segment, s.rules.Opening = 4, 0, draws
	s.rules.ClaimsBurst, s.rules.DrawCheckpoints = 1000, 30
	play(t, s, func(w *world) {
		w.await(w.absent)
		seat := w.at(0)
		w.until(func() bool { return seat.node.Stats().Phase == executor.Drawing })
		w.repeat(10*time.Second, 25*ms, func() {
			e := w.seal(w.bulky(w.coin(0), nil))
			seat.turn(0, func() { seat.node.Submit(new(entrant), []seal.Envelope{e}, nil) })
		})
		w.pass(10 * time.Second)
		left, most := w.budgetOf(0, budget.Claims)
		if w.assume(left < most/2); left < 0 {
			w.violate("an honest lane of claims is overdrawn by %d bytes, and could save %d", -left, most)
		}
	})
}

// A mob that owns names brings updates to honest seats, from one address or from a new one each time.
func TestAttackBySpendingTheBudgetsOfHonestSeats(t *testing.T) {
	for name, addresses := range map[string]int{"from one address": 1, "from countless": 1 << 30} {
		t.Run(name, func(t *testing.T) {
			onABudget(t, func(w *world) {
				names, update := w.ownersNames(), w.junkUpdates(90)
				w.repeat(20*time.Second, 25*ms, func() {
					m, r, source := oneOf(w, w.serving()...), update(), mobster(w.IntN(addresses))
					m.turn(0, func() { m.node.Submit(source, nil, []*record.Record{r}) })
				})
				w.ownerGoesOn(names)
				if addresses == 1 { // It cannot even make the owner of a name that has just changed wait.
					newest := w.claimed("busy.ark")
					for range 3 {
						w.inTime(3*time.Second, "a busy owner's update", func() { newest = w.save(w.sign(newest.Name, newest)) })
					}
				}
			})
		})
	}
}

// budgets takes out, one at a time, the rules that bound the ledger's growth and keep a mob from spending it.
var budgets = []mutation{
	{"taking bundles from a lane that is overdrawn", lanesGo, theAttack("ByFillingTheLedger"), []string{" && !sess.Budget.Overdrawn(m)", ""}},
	{"forgetting the debts in a restart", "executor/debts.go", theAttack("ByFillingTheLedger"), []string{"return ex.session.Budget.Debts()", "return budget.Debts{}"}},
	{"repairing all that a lane leaves", "budget/budget.go", theAttack("ByLeavingJunkToRepairs"), []string{"case !b.IsScarce(Updates):", "case true:"}},
	{"owing more repairs than the budget has left", "budget/budget.go", theAttack("ByLeavingABurstToRepairs"), []string{"return min(usual, affordable)", "return usual"}},
	{"forgetting the claims that wait for a draw", "budget/budget.go", "^TestAWindowOverdrawsNoHonestLane$", []string{"; claimsWait {", "; false {"}},
	{"rationing no name", "budget/budget.go", theAttack("BySpendingTheBudgetsOfHonestSeats"), []string{"float64(w.Rested) >= k*float64(w.Size)-b.grace()", "true"}},
}
