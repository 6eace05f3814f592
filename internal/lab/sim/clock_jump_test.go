package sim

import (
	"testing"
	"time"

	"github.com/ark-registry/ark/roster"
)

var timekeeping = []mutation{
	{"allowances that stand still with the time", "executor/state.go", "^TestClaimsGoOnAfterAllClocksWereADayAhead$", []string{"s.Clocks.countStandstill(size)", ""}},
}

// Each seat earns a claim a second, and one is asked for four. A restart in the middle shows that the count is in the checkpoints.
func TestClaimsGoOnAfterAllClocksWereADayAhead(t *testing.T) {
	t.Parallel()
	const seconds = 40
	for name, liars := range map[string]roster.Set{"with no liar": 0, "beside silent liars": followers} {
		t.Run(name, func(t *testing.T) {
			s := usual(13, liars)
			s.rules.Opening = roster.Opening{ClaimsPerDay: 86_400, ClaimsBurst: 5}
			play(t, s, func(w *world) {
				w.adversary.silence()
				w.await(w.absent)
				for _, skew := range []time.Duration{24 * time.Hour, 0} {
					for _, m := range w.machines {
						m.skew = skew
					}
					w.pass(3 * time.Second)
				}
				for turn := range 4 * seconds {
					if w.enter(0, w.coin(0)); turn == 2*seconds {
						w.at(1).kill(0)
					}
					w.pass(250 * ms)
				}
				if earned := len(w.referee.winners) - s.rules.ClaimsBurst; earned < seconds*9/10 || earned > seconds {
					w.violate("%d s have earned %d claims", seconds, earned)
				}
			})
		})
	}
}
