package sim

import (
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/net/wire"
)

// A retired key has led four laggards beyond the true numbers. One of them then finds that ledger damaged, which no peer can mend.
func TestAMisledLaggardReturnsThoughItsLedgerIsDamaged(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		spoil func(*machine)
		ended bool
	}{
		"a rotten page, in the old epoch": {(*machine).rotAPage, false},
		"a rotten page, at a second end":  {(*machine).rotAPage, true},
		"no ledger, in the old epoch":     {(*machine).loseLedger, false},
		"no ledger, at a second end":      {(*machine).loseLedger, true},
		"control, in the old epoch":       {func(*machine) {}, false},
		"control, at a second end":        {func(*machine) {}, true},
	} {
		t.Run(name, func(t *testing.T) {
			const outgoing = 1
			informed, cutOff := setOf(0, 2, 4, 5), setOf(7, 8, 10, 11)
			t.Parallel()
			forged := side(t, informed, func(w *world) {
				for range 15 {
					w.claimed(w.coin(0))
				}
				if c.ended {
					w.submitChange(must(w.referee.roster().Replace(outgoing, w.cast.operator(13))))
					w.until(func() bool { return w.machines[outgoing].status().State == wire.Retired })
				}
				w.pass(time.Second)
			})
			side(t, cutOff, func(w *world) {
				saved := w.claimed("a.ark")
				w.changeRosterAndCall(outgoing)
				w.until(func() bool { return w.at(0).node.Stats().TakenUp == 2 })
				for seat := range followers.With(outgoing).Seats() {
					w.machines[seat].switchOff()
				}
				var laggards []*machine
				for seat := range cutOff.Seats() {
					laggards = append(laggards, w.bringOver(forged.at(seat)))
				}
				c.spoil(laggards[0])
				w.pass(10 * time.Second)
				w.awaitReturn(laggards[:1], saved)
				w.claimed("c.ark")
			})
		})
	}
}
