package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/seal"
)

// One honest operator is down. The liar helps with everything but checkpoints, so the log goes on and nothing is ever forgotten. It
// fills its lane with envelopes that never become due, and so do not count towards Behind. Each is kept in memory and in the
// write-ahead log, and is read again at every start. That must have a bound. Four liars would send four times as much.
func TestAttackByJunkWhileNoCheckpointIsCertified(t *testing.T) {
	play(t, usual(4, setOf(3)), func(w *world) {
		w.await(w.absent)
		away := w.at(2)
		away.crash(time.Hour)
		w.network.drops = func(from, _ *machine, m wire.Message) bool {
			return from.lies && (says(m, cert.KindCheckpoint) || is[*wire.Checkpoint](m) || is[*wire.Snapshot](m))
		}
		junk := w.seal(w.forge("junk.ark", nil))
		junk = append(junk, make([]byte, seal.MaxEnvelope-len(junk))...)
		flood := func(length time.Duration) (stored int) {
			for end := w.now + length; w.now < end; w.pass(40 * ms) {
				w.tell(w.honest(), 3, &wire.Bundle{Seat: 3, Number: uint64(w.now), Envelopes: slices.Repeat([]seal.Envelope{junk}, w.rules.ClaimBytes/25/len(junk))})
			}
			for _, contents := range w.at(0).disk.Contents() {
				stored += len(contents)
			}
			t.Logf("at %v an honest operator holds %d MB", w.now, stored/1e6)
			return stored
		}
		if before, after := flood(25*time.Second), flood(25*time.Second); after > before+10e6 {
			w.violate("25 s more of junk have grown the write-ahead log from %d to %d MB", before/1e6, after/1e6)
		}
		w.adversary.silence()
		away.crash(0)
		w.inTime(30*time.Second, "the calm", w.settle)
	})
}
