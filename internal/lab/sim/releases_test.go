package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/seal"
)

// One operator is kept from a checkpoint that its peers have, and then draws races for the names that were released in it.
// It must find the same winners as they do, although it groups the claims otherwise.
func TestAttackOnAClaimWhoseReleaseOneLedgerLacks(t *testing.T) {
	attack(t, setOf(3), func(w *world) {
		var held []*record.Record
		for n := range 8 {
			held = append(held, w.claimed(fmt.Sprintf("n%d.ark", n)))
		}
		victim := w.at(1)
		mend := w.drop(func(_, to *machine, m wire.Message) bool {
			return to == victim && (says(m, cert.KindCheckpoint) || is[*wire.Checkpoint](m))
		})
		var releases []*client
		for _, r := range held {
			releases = append(releases, w.submit(w.release(r), setOf(0)))
		}
		var envelopes []seal.Envelope
		for _, c := range releases {
			w.mustWin(c)
			w.until(func() bool { return w.at(0).checkpoint >= c.outcome.ReleasedIn+2 }) // Its peers then group all of version 1 together.
		}
		for _, c := range releases {
			date := c.outcome.ReleasedIn
			for _, since := range []uint64{date, date + 1, date + 2, date + 3} { // The first is too early.
				content := w.content(c.record.Name, nil)
				content.Format, content.Since = record.Format2, since
				envelopes = append(envelopes, w.seal(w.referee.meet(must(content.Sign(w.cast.id, nil, w.cast.owners...)), since > date)))
			}
			envelopes = append(envelopes, w.seal(w.sign(c.record.Name, c.outcome)))
		}
		w.tell(w.honest(), 3, &wire.Bundle{Seat: 3, Envelopes: envelopes})
		won := victim.node.Stats().Won
		w.until(func() bool { return w.referee.winners[record.Slot{Name: held[0].Slot().Name, Version: 3}] != nil })
		w.pass(300 * time.Millisecond)
		w.assume(!victim.holds(releases[0].record.Slot()))
		if victim.node.Stats().Won < won+uint64(len(held)) {
			w.violate("%v has passed over claims that its peers have drawn", victim)
		}
		mend()
		w.settle()
	})
}
