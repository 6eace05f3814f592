package sim

import (
	"testing"
	"time"
)

// The write-ahead log keeps a bundle for as long as it waits for its draw, which is longer than the log remembers having charged for it.
func TestASeatThatRestartsPaysForNoBundleAgain(t *testing.T) {
	const claims = 5
	s := usual(4, 0)
	s.rules.Opening = draws
	s.rules.DrawCheckpoints, s.rules.ClaimsPerDay = 12, 1
	play(t, s, func(w *world) {
		w.await(w.absent)
		for range claims {
			w.enter(1, w.coin(0))
		}
		w.until(func() bool { return w.at(1).checkpoint >= 9 })
		w.at(1).kill(8 * time.Second)
		w.pass(20 * time.Second)
		if paid := draws.ClaimsBurst - w.at(0).node.Stats().Allowances[1]; paid != claims {
			w.violate("the seat has paid for %d claims, and made %d", paid, claims)
		}
	})
}
