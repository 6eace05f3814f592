package sim

import (
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// A name's second version is certified on the fast path. A claim that is sealed after that is opened before the log has it.
func TestAttackOnALoserWithAnUpdateThatTheLogLacks(t *testing.T) {
	attack(t, followers, func(w *world) {
		first := w.save(w.sign("a.ark", nil))
		lose := func() *client {
			c := w.submit(w.sign("a.ark", nil), setOf(5))
			w.pass(2 * time.Second)
			return c
		}
		if !lose().proven {
			w.violate("a loser was given no proof")
		}
		// A liar shows its bundle to five, and the liars mark it first and not good. So the log cannot take it from there.
		update := w.sign("a.ark", first)
		b := &wire.Bundle{Seat: 3, Updates: []*record.Record{update}}
		mend := w.drop(func(from, _ *machine, m wire.Message) bool {
			repair, ok := m.(*wire.Bundle)
			return ok && len(repair.Updates) > 0 && !from.lies
		})
		w.tell(setOf(0, 1, 2, 4, 5), 3, b)
		w.liarsReport(w.honest(), wire.Report{Receipts: []wire.Receipt{{Bundle: b.Key(), First: wire.All(1)}}})
		w.pass(500 * ms)
		if c := lose(); c.floor != 2 || c.outcome == nil {
			w.violate("the claim followed version %d, and had the outcome %v", c.floor, c.outcome)
		}
		mend()
		w.settle()
	})
}
