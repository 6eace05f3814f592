package sim

import (
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
	"github.com/ark-registry/ark/seal"
)

// These scenarios are about a draw's window that waits, so that an operator which its claims need can rejoin.

const theAdjournedWindow = "^TestAWindowThatTheLastReleaseAdjourned"

var awaiting = []mutation{
	{"a window that stops waiting for a stalled rejoin", "executor/absence.go", theAttack("ByNeverLettingAnOperatorRejoinInAWindow"), []string{"g.Began++", ""}},
	{"a wiped holder that seems ready", "node/status.go", "^TestAWipedHolderIsNotReady", []string{" || n.session.lacksShares()", ""}},
	{"reading no waiting bundle of an earlier epoch", sessionGo, theAdjournedWindow, []string{"append(world.Take(&n.earlier), found...)", "frames"}},
	{"dropping the waiting bundles with the epoch", sessionGo, theAdjournedWindow, []string{"len(state.Gate.Waiting) > 0 { // The next", "false { // The next"}},
}

func TestAWindowWaitsForAnOperatorThatMustRejoin(t *testing.T) {
	s := usual(4, setOf(0))
	s.limits.TickAfter = 330 * ms // so that a window which waits in vain ends within the script's minute
	raceAtTheBell(t, s, roster.DefaultDrawCheckpoints, func(w *world) { w.at(3).bootUnvouched(5 * time.Second) })
}

// playFeint has a claim entered, and two silent liars beside it. The script's feint has one of them be missed, and ask to rejoin.
func playFeint(t *testing.T, checkpoints int, script func(w *world, e *entrant, feint func())) {
	s := usual(10, setOf(3, 6))
	s.rules.Opening = draws
	s.rules.DrawCheckpoints = checkpoints
	play(t, s, func(w *world) {
		w.adversary.silence()
		w.await(w.absent)
		w.at(9).pausedUntil = w.now + 500*ms // so that all the others hold the claim
		e := w.enter(0, "a.ark")
		script(w, e, func() {
			w.tell(w.honest(8, 9), 3, &wire.Bundle{Seat: 3, Priced: true, Envelopes: []seal.Envelope{w.seal(w.sign("b.ark", nil))}})
			life := w.at(0).node.Stats().Lives[6]
			w.tell(w.honest(), 6, &wire.Heartbeat{Run: 1, Serial: uint64(w.now), Rejoin: w.request(w.cast.keys[6], w.seatIn(6), life)})
		})
	})
}

func TestAWindowWaitsForAnOperatorThatIsVouchedFor(t *testing.T) {
	raceAtTheBell(t, usual(4, setOf(0)), roster.DefaultDrawCheckpoints, func(w *world) { w.at(3).crash(5 * time.Second) })
}

func TestAWindowWaitsForAnOperatorThatHasLostItsDisk(t *testing.T) {
	s := usual(4, setOf(0))
	s.rules = roster.DefaultRules()
	raceAtTheBell(t, s, roster.DefaultDrawCheckpoints, func(w *world) { w.at(3).replaceDisk(faultfs.NewMemory()) })
}

// The liar votes, but none of its reports gets out once its friend has entered, so the rejoin lacks a drain. The operator is vouched for only
// when a window that was merely extended would long have stopped waiting for it.
func TestAttackByNeverLettingAnOperatorRejoinInAWindow(t *testing.T) {
	s := usual(4, setOf(3))
	s.rules.Opening = draws
	play(t, s, func(w *world) {
		w.await(w.absent)
		booted, liar, mute := w.at(2), w.machines[3], w.now+time.Second
		booted.bootUnvouched(2 * time.Second)
		w.drop(func(from, to *machine, m wire.Message) bool {
			return to.lies && is[*wire.Bundle](m) || from.lies && is[*wire.Reports](m) && w.now > mute
		})
		liar.turn(0, func() { liar.node.Submit(new(entrant), []seal.Envelope{w.seal(w.sign("a.ark", nil))}, nil) })
		w.enter(0, "a.ark")
		if w.pass(100 * time.Second); len(w.referee.shown) > 0 {
			w.violate("the liar has had the draw to itself")
		}
		if booted.status().Awaits != wire.AVouch {
			w.violate("%v does not ask for a vouch", booted)
		}
		booted.doubtful = false
		w.enter(0, "a.ark")
		if w.until(func() bool { return w.at(0).node.Stats().Due > 0 }); w.at(0).node.Stats().Due < 2 {
			w.violate("the window has ended before an honest claim could enter")
		}
	})
}

func TestAttackByFeigningRejoinsToHoldAWindow(t *testing.T) {
	playFeint(t, 10, func(w *world, e *entrant, feint func()) {
		for ; e.outcome == nil; w.pass(2 * time.Second) {
			if feint(); w.at(0).checkpoint > roster.MostExtension+2*10 {
				w.violate("the window has lasted for %d checkpoints", w.at(0).checkpoint)
			}
		}
		w.assume(w.at(0).node.Stats().Lives[6] > 2)
		if paid := draws.ClaimsBurst - w.at(0).node.Stats().Allowances[0]; paid > 1 {
			w.violate("the seat has paid %d times for one claim", paid)
		}
	})
}

// A copy may have spoilt shares, so an operator whose receipt has been counted must never need one.
func TestAnOperatorKeepsWhatWaitsForADraw(t *testing.T) {
	t.Parallel()
	for name, meanwhile := range map[string]func(holder *machine){
		"if it stays up": func(*machine) {},
		"if it leaps again and again, and rejoins": func(holder *machine) {
			holder.bootUnvouched(4 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			playFeint(t, 30, func(w *world, e *entrant, feint func()) {
				holder, fetched := w.at(2), false
				w.drop(func(from, _ *machine, m wire.Message) bool {
					want, ok := m.(*wire.WantBundle)
					fetched = fetched || ok && from == holder && want.Key.Seat == 0
					return false
				})
				w.pass(time.Second)
				meanwhile(holder)
				for range 2 {
					feint()
					w.pass(10 * time.Second)
				}
				w.assume(holder.answers() && e.outcome == nil)
				holder.kill(0)
				if w.pass(20 * time.Second); e.outcome == nil || fetched {
					w.violate("%v has lost a bundle that it had promised to keep", holder)
				}
			})
		})
	}
}

// Administrators replace the next disk once all operators are ready, and lost shares must not add up.
func TestAWipedHolderIsNotReadyUntilItsWindowIsDrawn(t *testing.T) {
	playFeint(t, 30, func(w *world, e *entrant, feint func()) {
		wiped := w.at(2)
		w.pass(time.Second)
		wiped.replaceDisk(faultfs.NewMemory())
		feint()
		w.until(wiped.answers)
		w.pass(2 * time.Second) // so that a restart needs no new rejoin
		w.assume(e.outcome == nil)
		for wiped.kill(0); e.outcome == nil; w.pass(100 * ms) {
			if wiped.node != nil && !wiped.status().Unproven || w.at(1).status().Unproven {
				w.violate("%v seems to hold its shares, or an operator that does seems not to", wiped)
			}
			w.assume(w.now < patience)
		}
		w.inTime(10*time.Second, "its return", func() { w.until(func() bool { return !wiped.status().Unproven }) })
	})
}
