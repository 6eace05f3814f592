package sim

import (
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/knownbug"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
)

// These scenarios are about what liars can get from the detours that a view's blocks may take.

// The leader is only so late that some operators stay content, and the rest get its blocks from those.
func dallyWithDarlings(t *testing.T, darlings roster.Set, late time.Duration) {
	var since time.Duration
	race(t, setOf(0, 1, 2, 3), func(r *rush, from, to *machine, m wire.Message) time.Duration {
		switch {
		case is[*wire.Reports](m) || is[*wire.Batch](m) && from.seat != 0:
			return never
		case !is[*wire.Proposal](m) || since == 0:
			return 0
		case darlings.Has(to.seat):
			return late
		}
		return 550 * ms
	}, func(r *rush) {
		r.rate = landrush / 25
		r.pass(3 * time.Second)
		since = r.now
		r.pass(6 * time.Second)
		before, _ := r.outcome(since-3*time.Second, since-time.Second)
		after, _ := r.outcome(since, since+4*time.Second)
		t.Logf("claims took %v, and then %v; the view is %d", before, after, r.at(4).status().View)
		if r.at(4).status().View == 0 && after > before+r.limits.Slack {
			r.violate("the leader stays, though claims take %v where they took %v", after, before)
		}
	})
}

func TestALeaderWithOneDarlingAddsOnlyItsSlackOrIsReplaced(t *testing.T) {
	dallyWithDarlings(t, setOf(12), 80*ms)
}

func TestALeaderWithThreeDarlingsAddsOnlyItsSlackOrIsReplaced(t *testing.T) {
	knownbug.Parallel(t)
	knownbug.Expect(t, "leader-with-three-darlings", "the leader stays")
	dallyWithDarlings(t, setOf(4, 5, 6), 115*ms)
}

func TestALiarCannotHaveEveryOperatorSendItEveryBlock(t *testing.T) {
	knownbug.Parallel(t)
	knownbug.Expect(t, "unrationed-liars", "copies of each block")
	play(t, usual(13, setOf(3)), func(w *world) {
		w.await(w.absent)
		var passed uint64
		w.drop(func(from, to *machine, m wire.Message) bool {
			switch m := m.(type) {
			case *wire.Heartbeat:
				if from.lies {
					m.Wants = w.size.All()
				}
			case *wire.Progress:
				return from.lies
			case *wire.Passed:
				passed++
			}
			return false
		})
		w.keepBusy()
		w.pass(5 * time.Second)
		if copies := passed / w.at(0).status().Height; copies > uint64(w.size.OneHonest()) {
			w.violate("the liar has been sent %d copies of each block by an honest leader's peers", copies)
		}
	})
}
