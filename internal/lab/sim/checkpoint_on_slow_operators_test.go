package sim

import (
	"testing"
	"time"
)

// Again and again, one of the honest hears nothing for longer than its patience.
func TestCheckpointsKeepComingAmongStarvedOperators(t *testing.T) {
	attack(t, followers, func(w *world) {
		began := w.at(0).checkpoint
		for range 50 {
			starved := w.anyone()
			for _, m := range w.machines {
				for _, r := range m.routes {
					for i := range r.connections {
						if r.to == starved {
							r.connections[i].busyTill = w.now + 2*time.Second
						}
					}
				}
			}
			w.submit(w.sign(w.coin(0), nil), setOf(w.anyone().seat))
			w.pass(600 * ms)
		}
		if made := w.at(0).checkpoint - began; made < 2 {
			w.violate("there were %d checkpoints in half a minute", made)
		}
		w.settle()
	})
}
