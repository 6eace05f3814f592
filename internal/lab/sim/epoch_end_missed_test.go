package sim

import (
	"testing"

	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
)

// The peers no longer help with an epoch that they have left, so an operator that has missed its last block must not wait to execute that.
func TestAnOperatorThatMissesTheEndOfAnEpochSoonFollowsItsPeers(t *testing.T) {
	t.Parallel()
	t.Run("who go on without it", func(t *testing.T) { missTheEnd(t, 0) })
	t.Run("who need it for their next checkpoint", func(t *testing.T) { missTheEnd(t, setOf(3, 5, 7, 9)) })
}

// missTheEnd has some seats fall silent as the next epoch begins.
func missTheEnd(t *testing.T, silent roster.Set) {
	attack(t, setOf(3), func(w *world) {
		victim := w.at(12)
		w.drop(func(_, to *machine, m wire.Message) bool {
			return to == victim && (is[*wire.Proposal](m) || is[*wire.Passed](m) || is[*wire.Blocks](m)) && w.at(0).status().Epoch == 0
		})
		w.closeEpoch(0)
		w.until(func() bool { return w.at(0).inForce == 2 })
		w.pass(100 * ms) // The others have then begun too.
		for seat := range silent.Seats() {
			w.machines[seat].switchOff()
		}
		w.inTime(900*ms, "following the others", func() { w.until(func() bool { return victim.status().Epoch > 0 }) })
	})
}
