package sim

import (
	"testing"
	"time"
)

// A liar shows one operator the release of a name that it owns, in one bundle after another. A release is marked good and never
// first, so nobody repairs it, and it never becomes due. Its mark must be kept, but not every frame that has been written since.
func TestAttackByKeepingOneMarkAlive(t *testing.T) {
	play(t, usual(4, setOf(3)), func(w *world) {
		w.adversary.silence()
		w.await(w.absent)
		victim, release := w.at(1), w.release(w.claimed("liars.ark"))
		remind := func(length time.Duration) (frames int) {
			for end := w.now + length; w.now < end; w.pass(2 * time.Second) {
				w.bundle(setOf(victim.seat), 3, release)
			}
			w.assume(victim.storedMark(release))
			return len(victim.stored())
		}
		if before, after := remind(20*time.Second), remind(40*time.Second); after > 2*before {
			w.violate("40 s more have grown the write-ahead log from %d to %d frames", before, after)
		}
	})
}
