package sim

import (
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/knownbug"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
)

// These scenarios are about what the end of an epoch costs, and how often one is needed.

func TestClaimsGoOnWhileAWipedOperatorReturns(t *testing.T) {
	knownbug.Parallel(t)
	knownbug.Expect(t, "rejoin-stalls-writes", "no claim has been saved for")
	playRush(t, 0, func(r *rush) {
		r.rate, r.avoided = landrush/5, setOf(8)
		r.pass(2100 * ms)
		r.at(8).replaceDisk(faultfs.NewMemory())
		for until, saved, savedAt := r.now+4*time.Second, 0, r.now; r.now < until; r.pass(10 * ms) {
			if r.saved() > saved {
				saved, savedAt = r.saved(), r.now
			} else if r.now > savedAt+400*ms {
				r.violate("no claim has been saved for %v", r.now-savedAt)
			}
		}
	})
}

// Updates are promised whatever the leader does. Here a liar has the epoch close, and no block gets through after that.
func TestUpdatesNeedNoLeaderWhileALiarEndsAnEpoch(t *testing.T) {
	knownbug.Parallel(t)
	knownbug.Expect(t, "liars-end-epochs", "an update waits for the log")
	attack(t, followers, func(w *world) {
		claim := w.claimed("a.ark")
		w.pass(2 * time.Second)
		askToRejoin(w, 3, 0)
		w.drop(func(_, _ *machine, m wire.Message) bool { return is[*wire.Proposal](m) })
		w.pass(2 * time.Second)
		owner := w.insistAt(w.sign(claim.Name, claim), w.honest())
		if w.pass(3 * time.Second); owner.outcome == nil {
			w.violate("an update waits for the log")
		}
	})
}

// The operator's process is killed three times, each just as the log has granted its request, and before it has heard so.
// If it needs no new request, it is killed as soon as it is back.
func TestAKillDuringARejoinCostsNoNewOne(t *testing.T) {
	s := usual(4, 0)
	s.rules = roster.DefaultRules()
	play(t, s, func(w *world) {
		w.claimed("a.ark")
		w.keepBusy()
		wiped := w.at(2)
		w.inTime(30*time.Second, "the return", func() {
			wiped.replaceDisk(faultfs.NewMemory())
			for range 3 {
				epoch := w.present().Epoch
				w.until(func() bool { return w.present().Epoch > epoch || wiped.answers() })
				wiped.kill(0)
			}
			w.until(wiped.answers)
		})
	})
}

// This is TestAttackByAskingToRejoinForMinutes with the limit that it had while a seat's wait went on doubling.
func TestALiarEndsAtMostSevenEpochsInThreeMinutes(t *testing.T) {
	knownbug.Parallel(t)
	knownbug.Expect(t, "twenty-ends", "the liar has ended")
	askToRejoinForMinutes(t, 7)
}
