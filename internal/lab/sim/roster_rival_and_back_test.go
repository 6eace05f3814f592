package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/wire"
)

// An operator has voted under the true second roster, and is then cut off while two keys are replaced. Three others have been cut off for
// longer. With those three, the retired keys and the liars certify a replacement that was signed and dropped. They show the operator that
// rival, for which it leaves the true roster, and then the true third change, for which it comes back. It has voted there before.
func TestAttackByLeadingAnOperatorToARivalAndBack(t *testing.T) {
	t.Parallel()
	for name, shown := range map[string]bool{"shown the rival": true, "control": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var rival []*cert.Certified
			side(t, setOf(0, 4, 5, 11), func(w *world) {
				w.submitChange(must(w.referee.roster().Replace(0, w.cast.operator(17))))
				w.until(func() bool { return w.at(7).verifier.Roster().Version() == 2 })
				rival = w.at(7).verifier.Changes(0)
			})
			perform(t, usual(13, followers), func(w *world) {
				for _, seat := range []int{7, 8, 10} {
					w.at(seat).switchOff()
				}
				w.await(w.absent)
				victim, liar := w.at(11), w.machines[3]
				var said []*cert.Header
				w.adversary.eavesdrop = func(m wire.Message) {
					if b, ok := m.(*wire.Batch); ok && b.Header.Seat == victim.seat {
						if i := slices.IndexFunc(said, b.Header.Contradicts); i >= 0 {
							e := &cert.Evidence{A: cert.Signed{Member: cert.Member{Header: said[i]}}, B: cert.Signed{Member: cert.Member{Header: b.Header}}}
							if err := liar.verifier.Evidence(e); err == nil || errors.Is(err, cert.ErrEvidenceRetired) {
								w.violate("%v has contradicted itself under the true roster: %v", victim, e)
							}
						}
						said = append(said, b.Header)
					}
				}
				w.amendRules()
				w.until(func() bool { return victim.node.Stats().TakenUp == 2 })
				w.network.isolate(victim.seat)
				w.network.cut(func(r *route) bool { return r.from == victim || r.to == victim })
				k := liar.checkpoint
				w.until(func() bool { return liar.checkpoint > k+1 })
				unsigned, epoch := liar.snapshot(), liar.status().Epoch // The victim's own signature would remind it.
				for _, seat := range []int{1, 2} {
					w.changeRosterAndCall(seat)
					version := uint64(len(w.changes) + 1)
					w.until(func() bool { return w.at(0).node.Stats().TakenUp == version })
				}

				if shown {
					victim.exposed, victim.deceived = true, true // Or the referee would stop at the frames that it gives up.
					w.adversary.tell(victim, liar.seat, &wire.Rosters{Changes: rival})
					w.pass(500 * ms)
				}
				w.adversary.tell(victim, liar.seat, &wire.Rosters{Changes: liar.verifier.Changes(0)[:2]})
				for serial := range uint64(20) {
					w.pass(500 * ms)
					w.adversary.tell(victim, liar.seat, unsigned)
					w.adversary.tell(victim, liar.seat, &wire.Heartbeat{Run: 1, Serial: serial + 1, Live: true, Remembers: true, Roster: 3, Epoch: epoch, Checkpoint: unsigned.Checkpoint.Number + 1})
				}
				w.pass(5 * time.Second)
			})
		})
	}
}
