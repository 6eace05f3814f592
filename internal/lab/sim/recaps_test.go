package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/net/wire"
)

// An operator that is needed has missed some blocks, and its connections keep coming back, so that a recap is always due. Each takes
// more help than its peers may give it before the next. It must get those blocks all the same.
func TestAttackByRecapsThatTakeAllTheHelp(t *testing.T) {
	s := usual(4, setOf(3))
	s.limits.HelpBytes = 500
	play(t, s, func(w *world) {
		w.claimed("a.ark")
		victim := w.at(1)
		w.drop(func(from, to *machine, m wire.Message) bool {
			return to == victim && is[*wire.Proposal](m) || from == victim && is[*wire.WantBlocks](m)
		})
		w.mustWin(w.insistAt(w.sign("b.ark", nil), setOf(0)))
		w.adversary.silence()
		var reconnect func()
		reconnect = func() {
			for _, peer := range []*machine{w.at(0), w.at(2)} {
				peer.turn(0, func() { peer.node.Connected(victim.seat) })
			}
			w.after(100*ms, reconnect)
		}
		reconnect()
		w.pass(10 * time.Second)
		decided := w.at(0).status().Height
		w.assume(victim.status().Height < decided)
		w.network.drops = nil
		w.await(func() string {
			if victim.status().Height < decided {
				return fmt.Sprintf("%v lacks block %d", victim, decided)
			}
			return ""
		})
	})
}
