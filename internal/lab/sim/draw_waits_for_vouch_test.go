package sim

import (
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/knownbug"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
	"github.com/ark-registry/ark/seal"
)

func TestAWindowWaitsForAnOperatorThatBootsAndIsVouchedFor(t *testing.T) {
	raceAtTheBell(t, usual(4, setOf(0)), roster.DefaultDrawCheckpoints, func(w *world) { w.at(3).crash(5 * time.Second) })
}

// One liar is away, and the other's bundle would be due with its receipt. That is stuck after the change has been marked good, and before the
// log has heard of its certificate.
func TestAFeignedAbsenceDoesNotStopLookupsAfterAChangeOfRoster(t *testing.T) {
	knownbug.Parallel(t)
	knownbug.Expect(t, "change-in-a-window", "the pause in lookups")
	// The attack needs a checkpoint to end at the right moment, so the change is handed in at several.
	for delay := 100 * ms; delay <= 500*ms; delay += 100 * ms {
		t.Run(delay.String(), func(t *testing.T) { feignAnAbsenceAtAChange(t, delay) })
	}
}

func feignAnAbsenceAtAChange(t *testing.T, delay time.Duration) {
	s := usual(7, setOf(3, 6))
	s.rules.Opening = draws
	play(t, s, func(w *world) {
		w.adversary.silence()
		w.await(w.absent)
		w.until(func() bool { return w.at(0).checkpoint >= 23 })
		w.tell(w.honest(5), 3, &wire.Bundle{Seat: 3, Priced: true, Envelopes: []seal.Envelope{w.seal(w.sign("b.ark", nil))}})
		w.until(func() bool { return w.at(0).checkpoint >= 25 })
		w.pass(delay)
		w.amendRules()
		w.until(func() bool { return w.referee.roster().Version() == 2 })
		w.inTime(5*time.Second, "the pause in lookups", func() {
			w.until(func() bool { return w.at(0).status().Epoch > 0 && w.unreadable("a.ark") == "" })
		})
	})
}

// Under the first rules no epoch ends in a window, so only a vouch can keep it from the liars.
func TestAnOperatorAsksForAVouchWhileAWindowWaitsForIt(t *testing.T) {
	raceAtTheBell(t, usual(4, setOf(0)), roster.DefaultDrawCheckpoints, func(w *world) {
		booted := w.at(3)
		booted.bootUnvouched(time.Second)
		w.after(15*time.Second, func() {
			if booted.doubtful = false; booted.status().Awaits != wire.AVouch {
				w.violate("%v does not ask for a vouch", booted)
			}
		})
	})
}
