package sim

import (
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/seal"
)

// Liars have four operators ask for a bundle just after its five honest holders have let it go. They then give it to the five again, and
// it becomes due. The four must ask again, or they never draw that block, and beside silent liars nothing more is certified.
// The network is timely throughout, and nobody crashes.
func TestAttackByABundleThatIsDueAfterItsHoldersWereAskedInVain(t *testing.T) {
	t.Parallel()
	for name, inVain := range map[string]bool{"asked in vain": true, "not asked before": false} {
		t.Run(name, func(t *testing.T) {
			attack(t, followers, func(w *world) {
				holders, holder := setOf(0, 1, 2, 4, 5), w.at(0)
				bundle := func(number uint64, e seal.Envelope) *wire.Bundle {
					return &wire.Bundle{Seat: 3, Number: number, Envelopes: []seal.Envelope{e}}
				}
				claim := w.sign("a.ark", nil)
				b, junk := bundle(0, w.seal(claim)), w.spoil(w.seal(w.sign("b.ark", nil)), w.size.All())
				reach := func(checkpoint uint64) { w.until(func() bool { return holder.checkpoint >= checkpoint }) }

				// Receipts that mark nothing good begin the tally early, so that it lapses soon after the honest have added theirs.
				reach(1)
				began := holder.checkpoint
				w.liarsReport(w.honest(), wire.Report{Receipts: []wire.Receipt{{Bundle: b.Key()}}})

				// The bundle waits in its lane. So the holders know of it for longer than the others do, and forget it sooner.
				reach(began + w.limits.TallyLife - uint64(w.limits.Kept) - 1)
				for number := range uint64(140) {
					w.tell(holders, 3, bundle(1+number, junk))
					w.pass(2 * ms)
				}
				w.tell(holders, 3, b)
				reach(began + w.limits.TallyLife)
				w.pass(50 * ms)

				// With the liars' receipts, the others have heard nine.
				refused := 0
				w.adversary.eavesdrop = func(m wire.Message) {
					if c, ok := m.(*wire.Copy); ok && c.Key == b.Key() && c.Bundle == nil {
						refused++
					}
				}
				if !inVain {
					w.tell(holders, 3, b)
				}
				w.liarsReport(w.honest(), vouch(1, b))
				if inVain {
					w.until(func() bool { return refused == 4*holders.Len() })
					w.tell(holders, 3, b)
				}
				w.pass(time.Second)
				w.assume(w.referee.shown[claim.Slot()].at != 0)
				w.claimed("c.ark")
			})
		})
	}
}
