package sim

import (
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
)

// One machine of a busy shard boots again and again, so that its rejoins come to be rationed.
func TestAnOperatorThatOnlyWaitsItsTurnCallsForNobody(t *testing.T) {
	s := usual(4, 0)
	s.rules.RejoinCheckpoints = roster.DefaultRules().RejoinCheckpoints
	play(t, s, func(w *world) {
		w.await(w.absent)
		w.keepBusy()
		var longest time.Duration
		for range 3 {
			m, booted := w.machines[2], w.now
			m.doubtful = true
			m.crash(0)
			for w.pass(100 * ms); m.node == nil || m.status().Unproven; w.pass(100 * ms) {
				if m.node != nil && m.status().Awaits != wire.Nothing || w.now > booted+2*time.Minute {
					w.violate("%v calls for a person, or needs one, %v after its boot", m, w.now-booted)
				}
			}
			longest = max(longest, w.now-booted)
			w.pass(2 * time.Second)
		}
		w.assume(longest > 2*w.limits.RejoinWithin)
	})
}
