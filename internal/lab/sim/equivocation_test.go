package sim

import (
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/wire"
)

// No honest operator is sent both batches, and their entries do not conflict. Only the headers that heartbeats pass on bring them together.
func TestAttackByTwoBatchesUnderOneNumber(t *testing.T) {
	const liar = 6
	attack(t, setOf(liar), func(w *world) {
		w.adversary.silence()
		like, key := w.present(), w.machines[liar].key
		like.Seat, like.Number = liar, 1<<20
		for _, seat := range []int{1, 2} {
			face := wire.NewBatch(w.cast.id, key, like, []cert.Entry{{Kind: cert.KindCheckpoint, Number: uint64(seat)}})
			w.tell(setOf(seat), liar, face)
		}
		w.pass(10 * time.Second)
		for _, m := range w.serving() {
			if !m.status().Convicted.Has(liar) {
				w.violate("%v holds no evidence against the liar", m)
			}
		}
	})
}
