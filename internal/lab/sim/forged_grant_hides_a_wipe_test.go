package sim

import (
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/net/wire"
)

// No peer has heard what an operator has said in the present epoch. It loses its disk and its changes of roster, and retired keys let
// it into a forged epoch. When it has learnt the truth, it is needed, and must still know that it has forgotten something.
func TestAForgedGrantDoesNotMakeAWipedDiskPassForIntact(t *testing.T) {
	play(t, usual(13, followers), func(w *world) {
		w.await(w.absent)
		claim, victim := w.claimed("a.ark"), w.at(1)
		mend := w.drop(func(from, _ *machine, m wire.Message) bool {
			return from == victim && !is[*wire.Heartbeat](m)
		})
		f := w.retire(setOf(4, 5, 7, 8, 10), w.forge(claim.Name, claim))
		w.until(func() bool { return victim.last.Epoch == w.at(0).status().Epoch })
		forgotten := victim.stint()
		f.admit(victim)
		victim.kill(0)
		w.until(func() bool { return victim.node != nil })
		must(0, victim.verifier.Follow(w.at(0).verifier.Changes(1)...))
		f.disregard(victim)
		w.adversary.silence()
		mend()
		w.network.heal()
		w.repeat(20*time.Second, 10*ms, func() {
			if victim.status().State == wire.Live && victim.stint() == forgotten {
				w.violate("%v takes part again in a life in which it has forgotten what it said", victim)
			}
		})
	})
}
