package sim

import (
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/core/desk"
	"github.com/ark-registry/ark/internal/net/wire"
)

// A seat goes deaf. Its first bundle is entered, and its second reaches only the liar, who says on the seat's return that it was paid for.
func TestAttackByInventingAPayment(t *testing.T) {
	s := usual(4, setOf(3))
	s.rules.ClaimsPerDay, s.rules.ClaimsBurst = 100, 100
	play(t, s, func(w *world) {
		w.claimed("a.ark")
		m := w.at(1)
		m.node.SetQuotas([]desk.Quota{{Sponsor: sponsors[0], PerDay: 10}, {Sponsor: sponsors[1], PerDay: 10}})
		var mend func()
		for i, sponsor := range sponsors {
			mend = w.drop(func(from, to *machine, _ wire.Message) bool { return to == m || from == m && i > 0 })
			c := w.newClient(w.sign(w.coin(0), nil))
			c.sponsor = sponsor
			c.send(setOf(m.seat))
			w.pass(200 * ms)
		}
		invented := &wire.Payments{Bundles: [][8]byte{[8]byte(m.dealing.ID[:])}}
		w.keepBusy()
		w.pass(20 * time.Second)
		mend()
		w.drop(func(from, _ *machine, message wire.Message) bool { return from == m && is[*wire.Bundle](message) })
		for range 20 {
			w.tell(setOf(m.seat), 3, invented)
			w.pass(500 * ms)
		}
		if accounts := m.node.Stats().Books.Accounts; accounts[1].Claims != 1 || accounts[2].Claims != 0 {
			w.violate("%v bills %d for the claim that was entered, and %d for the other", m, accounts[1].Claims, accounts[2].Claims)
		}
	})
}
