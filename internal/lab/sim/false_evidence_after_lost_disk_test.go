package sim

import (
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/epoch"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/net/wire"
)

// An honest operator loses its disk. Three liars and six retired keys let it into the registry's very first epoch, where it signs a
// batch under a number that it used long ago. Once it has rejoined in earnest, they show the two to its peers.
func TestAttackByFramingAnOperatorThatHasLostItsDisk(t *testing.T) {
	play(t, usual(13, setOf(3, 6, 9)), func(w *world) {
		w.await(w.absent)
		claim := w.claimed("a.ark")
		f, victim := w.retire(setOf(4, 5, 7, 8, 10, 12), w.forge(claim.Name, claim)), w.at(1)
		e := &cert.Evidence{A: cert.Signed{Member: cert.Member{Header: victim.batches[place{number: 1}]}}}

		f.isolate(victim)
		victim.replaceDisk(faultfs.NewMemory())
		w.referee.forgive(victim)
		var request *wire.Rejoin
		w.adversary.eavesdrop = func(message wire.Message) {
			if p, ok := message.(*wire.Heartbeat); ok && p.Rejoin != nil && p.Rejoin.Seat == victim.seat {
				request = p.Rejoin
			}
		}
		w.until(func() bool { return request != nil })
		granted := epoch.Epoch{Roster: 1}
		granted.Rejoins[victim.seat] = epoch.Rejoin{Nonce: request.Nonce, Granted: 1}
		f.show(f.snapshot(forgedEpoch, granted), 3, victim)
		w.pass(3 * time.Second)
		for _, frame := range victim.stored() { // It sends them to whoever says that it is live.
			if frame.Batch != nil && frame.Batch.Header.Number == 1 {
				e.B.Header = frame.Batch.Header
			}
		}
		f.restore(victim)
		if e.B.Header == nil {
			return
		}
		w.tell(w.honest(), 3, &wire.Evidence{Cases: []*cert.Evidence{e}})
		if w.pass(time.Second); w.at(0).status().Convicted.Has(victim.seat) {
			w.violate("every honest operator holds evidence against an honest one: %v", e)
		}
	})
}
