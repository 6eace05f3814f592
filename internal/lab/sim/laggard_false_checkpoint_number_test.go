package sim

import (
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
)

// Four operators are cut off while the other nine replace a key and take up the new roster. The retired key and the liars lead the four
// on under the old roster, to a checkpoint whose number makes their heartbeats look ordinary, and fall silent. The four must be shown the truth.
func TestLaggardsAreShownTheTruthWhateverNumberTheyWereLedTo(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		ahead   uint64 // of the five others
		hoarded bool
	}{
		"one ahead, and the five have restarted and been shown the next": {ahead: 1, hoarded: true},
		"control: one ahead":                     {ahead: 1},
		"control: two ahead, and shown the next": {ahead: 2, hoarded: true},
		"control: level, in another epoch":       {},
	} {
		t.Run(name, func(t *testing.T) {
			const outgoing = 1
			informed, cutOff := setOf(0, 2, 4, 5), setOf(7, 8, 10, 11)
			t.Parallel()
			side(t, cutOff, func(w *world) {
				w.claimed("a.ark")
				saved := w.claimed("b.ark")
				w.changeRosterAndCall(outgoing)
				w.await(w.unanswered)
				w.await(w.absent)
				five, liar := informed.With(outgoing), w.at(3)
				last := w.at(0).checkpoint + 3
				w.until(func() bool { return w.allHave(five, last) })
				if c.hoarded {
					mend := w.drop(func(from, to *machine, m wire.Message) bool {
						return followers.Has(from.seat) && five.Has(to.seat) && (says(m, cert.KindCheckpoint) || is[*wire.Snapshot](m) || is[*wire.Checkpoint](m))
					})
					w.until(func() bool { return liar.checkpoint > last })
					next := liar.ledger.Checkpoint()
					for seat := range followers.Seats() {
						w.machines[seat].switchOff()
					}
					mend()
					// The five have signed it, and would take it at once. But they lose power, and so cannot execute the blocks that lead there.
					for seat := range five.Seats() {
						w.at(seat).crash(0)
					}
					w.pass(time.Second)
					w.adversary.corrupt(liar.public)
					w.tell(five, liar.seat, &wire.Checkpoint{Certified: next})
				}
				for seat := range followers.With(outgoing).Seats() {
					w.machines[seat].switchOff()
				}
				w.pass(time.Second)

				forged := side(t, informed, func(f *world) {
					for f.at(7).checkpoint < last+c.ahead {
						k := f.at(7).checkpoint
						f.until(func() bool { return f.allHave(cutOff, k+1) })
					}
				})
				var laggards []*machine
				for seat := range cutOff.Seats() {
					laggards = append(laggards, w.bringOver(forged.at(seat)))
				}
				w.awaitReturn(laggards, saved)
				if !c.hoarded { // The referee now counts eight liars, and would misjudge a claim.
					w.claimed("c.ark")
				}
			})
		})
	}
}

func (w *world) allHave(seats roster.Set, checkpoint uint64) bool {
	for seat := range seats.Seats() {
		if w.at(seat).checkpoint < checkpoint {
			return false
		}
	}
	return true
}
