package sim

import (
	"testing"
	"time"

	"github.com/ark-registry/ark/roster"
)

func TestATenthBlackoutIsAsQuickAsTheFirst(t *testing.T) {
	s := usual(4, 0)
	s.rules.RejoinCheckpoints = roster.DefaultRules().RejoinCheckpoints
	play(t, s, func(w *world) {
		w.claimed("a.ark")
		w.keepBusy()
		for range 10 {
			for _, m := range w.machines {
				m.crash(0)
			}
			w.pass(ms)
			w.inTime(5*time.Second, "a fresh lookup", func() { w.await(func() string { return w.unreadable("a.ark") }) })
		}
	})
}

func TestAttackOnTheAgreedTime(t *testing.T) {
	t.Parallel()
	for name, skew := range map[string]time.Duration{"ahead": 1000 * time.Hour, "behind": -1000 * time.Hour} {
		t.Run(name, func(t *testing.T) {
			play(t, usual(13, leaders), func(w *world) {
				for _, m := range w.machines {
					if m.lies {
						m.skew = skew
					}
				}
				w.await(w.absent)
				w.keepBusy()
				w.pass(2 * time.Second)
				w.amendSlightly() // The clocks outlast the epoch that this ends.
				for range 20 {
					w.pass(200 * ms)
					agreed := time.UnixMilli(int64(w.at(1).node.Stats().Clocks.Time))
					if lag := founded.Add(w.now).Sub(agreed); lag < 0 || lag > 2*time.Second {
						w.violate("the agreed time is %v behind", lag)
					}
				}
				w.assume(w.present().Epoch > 0)
			})
		})
	}
}
