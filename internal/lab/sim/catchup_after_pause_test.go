package sim

import (
	"testing"
	"time"

	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// A busy seat sends a bundle as often as it may, however small. If that were as often as its lane takes them, an operator that had fallen
// behind would stay so, and beside four silent liars every write would wait for it.
func TestAnOperatorThatHasPausedCatchesUpWithSmallBundles(t *testing.T) {
	t.Parallel()
	t.Run("alone", func(t *testing.T) { catchUpWithSmallBundles(t, usual(4, setOf(3)), setOf(2)) })
	// Neither has the last receipt that a bundle lacks, so both must keep to the lane's pace.
	t.Run("beside another", func(t *testing.T) { catchUpWithSmallBundles(t, usual(7, setOf(5, 6)), setOf(2, 3)) })
}

func catchUpWithSmallBundles(t *testing.T, s setting, paused roster.Set) {
	play(t, s, func(w *world) {
		w.adversary.silence()
		w.await(w.absent)
		var owned []*record.Record
		for range 300 {
			owned = append(owned, w.submit(w.sign(w.coin(0), nil), setOf(1)).record)
		}
		last := w.claimed("a.ark")
		for i, claim := range owned {
			w.after(time.Duration(i)*15*ms, func() { w.submit(w.sign(claim.Name, claim), setOf(1)) })
		}
		for seat := range paused.Seats() {
			w.at(seat).pausedUntil = w.now + 1900*ms
		}
		w.pass(4 * time.Second)
		w.inTime(300*ms, "an update", func() { w.mustWin(w.submit(w.sign(last.Name, last), setOf(1))) })
	})
}
