package sim

import (
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// One honest operator is down for some minutes, on an ordinary day. The liar helps with everything but checkpoints, so the log goes on
// and nothing is forgotten. Then it falls silent for good, and the honest operator returns, and must execute all of that. There are four
// seats only to keep the run short. The limits are the usual ones.
func TestAnOperatorReturnsToALongLogWithoutCheckpoints(t *testing.T) {
	play(t, usual(4, setOf(3)), func(w *world) {
		w.await(w.absent)
		victim := w.at(2)
		victim.crash(time.Hour)
		w.network.latency = 2 * ms
		w.network.drops = func(from, _ *machine, m wire.Message) bool {
			return from.lies && (says(m, cert.KindCheckpoint) || is[*wire.Checkpoint](m) || is[*wire.Snapshot](m))
		}
		for end := w.now + 6*time.Minute; w.now < end; w.pass(40 * ms) {
			claim := []*record.Record{w.sign(w.coin(0), nil)}
			w.referee.lists[cert.NewWinners(claim).Digest()] = claim // The referee would otherwise read a whole disk for each.
			w.submit(claim[0], setOf(0))
		}
		w.adversary.silence()
		w.network.latency = 20 * ms
		victim.crash(0)
		var watch func()
		watch = func() {
			t.Logf("at %v it has settled %d of %d names", w.now, victim.node.Stats().Won, w.at(0).node.Stats().Won)
			w.after(15*time.Second, watch)
		}
		w.after(15*time.Second, watch)
		w.inTime(time.Minute, "a claim", func() { w.mustWin(w.insist(w.sign("a.ark", nil))) })
	})
}
