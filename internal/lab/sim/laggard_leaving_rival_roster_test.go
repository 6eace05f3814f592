package sim

import (
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// These scenarios are beyond the bound of four faulty keys. The newcomer has been let in by hand while four operators were cut off, so the
// outgoing key still counts when it joins the four liars. They show what holds even then. Without the call no rival can be certified:
// see TestAttackByARivalAfterAHandoverWithNobodysWord.

// The operator has stored the true change, and has not yet noted in its log that it has left the rival. It cannot tell that log from
// another registry's, so it gives it up, and is silent until nine others have let it back in.
func TestALaggardThatIsKilledAsItLeavesARivalRejoins(t *testing.T) {
	besideAMisledLaggard(t, func(w *world, misled *machine) {
		saved, epoch := w.claimed("a.ark"), w.at(0).status().Epoch
		must(0, misled.verifier.Follow(w.at(0).verifier.Changes(0)...))
		laggard := w.bringOver(misled)
		w.adversary.eavesdrop = func(m wire.Message) {
			if b, ok := m.(*wire.Batch); ok && b.Header.Seat == laggard.seat && b.Header.Epoch <= epoch && b.Header.Life() == 0 {
				w.violate("%v has signed a batch before it was let back in", laggard)
			}
		}
		w.awaitReturn([]*machine{laggard}, saved)
		w.await(func() string {
			if laggard.status().Unproven {
				return laggard.String() + " has not been let back in"
			}
			return ""
		})
	})
}

// The second rival replaces a signer of the first, and the true change replaces a signer of the second. The operator cannot tell under
// which of them it has spoken, so it says nothing under that version, and returns with the next.
func TestALaggardReturnsFromTwoRivalsAtTheNextChange(t *testing.T) {
	besideAMisledLaggard(t, func(w *world, misled *machine) {
		replaceALaggard := func(w *world, _ *record.Record) *record.Record {
			first := w.cast.genesis.Roster
			return must(must(first.Replace(8, w.cast.operator(impostor))).Sign(w.cast.id, first.Record, w.cast.offline...))
		}
		second := certifyRival(t, setOf(0, 2, 4, 5), replaceALaggard, nil, 0)
		saved, laggard := w.claimed("a.ark"), w.bringOver(misled)
		w.network.isolate(laggard.seat)
		w.until(func() bool { return laggard.node != nil })
		for _, changes := range [][]*cert.Certified{second.at(7).verifier.Changes(0), w.at(0).verifier.Changes(0)} {
			must(0, laggard.verifier.Follow(changes...))
			w.pass(500 * ms)
		}
		w.adversary.eavesdrop = func(m wire.Message) {
			if b, ok := m.(*wire.Batch); ok && b.Header.Seat == laggard.seat && b.Header.Roster <= 2 {
				w.violate("%v speaks under a version of the roster that it has left twice", laggard)
			}
		}
		w.network.heal()
		w.pass(20 * time.Second)
		w.amendRules()
		w.awaitReturn([]*machine{laggard}, saved)
	})
}

// besideAMisledLaggard replaces a key while four operators are cut off. The script goes on from there, and is given one of the four
// from the other side, where the retired key has led them to a change of rules that was signed and dropped.
func besideAMisledLaggard(t *testing.T, script func(w *world, misled *machine)) {
	side(t, setOf(7, 8, 10, 11), func(w *world) {
		w.changeRosterAndCall(1)
		w.await(w.unanswered)
		w.await(w.absent)
		script(w, certifyRival(t, setOf(0, 2, 4, 5), loneRivals["a change of rules that was signed and dropped"], nil, 0).at(7))
	})
}
