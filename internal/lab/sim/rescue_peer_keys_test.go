package sim

import (
	"testing"
	"time"
)

// An operator has restarted in a shard that has no quorum, and waits to vote. It then hears of a rescue. It must take the new keys for its
// peers', or it hears only from those seats that have not changed hands, and from whoever has the retired keys.
func TestAnOperatorThatWaitsToVoteTakesARescuesKeysForItsPeers(t *testing.T) {
	t.Parallel()
	for name, restarted := range map[string]bool{"it has restarted": true, "it is still in its session": false} {
		t.Run(name, func(t *testing.T) {
			attack(t, followers, func(w *world) {
				w.claimed("a.ark")
				victim := w.at(1)
				for seat := range rescuedSeats.Seats() {
					w.at(seat).switchOff()
				}
				if restarted {
					victim.crash(0)
				}
				w.pass(time.Second)
				w.network.isolate(victim.seat)
				must(0, victim.verifier.Follow(w.rescue(rescuedSeats|followers)))
				victim.tick()
				w.pass(10 * time.Second)
				for seat := range (rescuedSeats | followers).Seats() {
					if victim.takes(seat, w.cast.keys[seat].Public()) {
						w.violate("%v has heard of the rescue, and still takes the retired key of seat %d for its peer", victim, seat)
					}
				}
			})
		})
	}
}
