package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
)

// The network is timely throughout. Leaders drop out one at a time, with a claim saved after each, and then the roster changes,
// which ends the epoch. After that four leaders in a row are silent. They must not be given the patience that the last epoch had reached,
// which took the claim to 40 s.
func TestAnEpochBeginsWithThePlainPatience(t *testing.T) {
	t.Parallel()
	for _, hiccups := range []int{0, 4, 6, 8, 9, 10} {
		t.Run(fmt.Sprint(hiccups), func(t *testing.T) {
			play(t, usual(13, 0), func(w *world) {
				w.await(w.absent)
				silence := func(count int) {
					var seats roster.Set
					for i := range count {
						seats = seats.With((w.at(12).status().Leader + i) % 13)
					}
					mend := w.drop(func(from, _ *machine, _ wire.Message) bool { return seats.Has(from.seat) })
					view := w.at(12).status().View
					for w.at(12).status().View < view+uint64(count) {
						w.pass(10 * ms)
					}
					w.mustWin(w.insist(w.sign(w.coin(0), nil)))
					mend()
					w.pass(500 * ms)
				}
				for range hiccups / 4 {
					silence(4)
				}
				for range hiccups % 4 {
					silence(1)
				}
				w.endEpoch(w.at(12))
				w.await(w.absent)
				began, patience := w.now, w.at(12).node.Stats().Patience
				w.inTime(10*time.Second, "a claim", func() { silence(4); t.Logf("patience %v: %v", patience, w.now-began) })
			})
		})
	}
}
