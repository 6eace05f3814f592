package sim

import (
	"testing"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/knownbug"
	"github.com/ark-registry/ark/record"
)

// The operator has stored the true change, and has not yet noted in its log that it has left the rival.
func TestALaggardThatIsKilledAsItLeavesARivalKeepsItsMemory(t *testing.T) {
	knownbug.Expect(t, "leaving-a-rival", "has lost its memory to a kill")
	besideAMisledLaggard(t, func(w *world, misled *machine) {
		must(0, misled.verifier.Follow(w.at(0).verifier.Changes(0)...))
		laggard := w.bringOver(misled)
		if w.until(func() bool { return laggard.node != nil }); laggard.node.Stats().Lost {
			w.violate("%v has lost its memory to a kill", laggard)
		}
	})
}

// The second rival replaces a signer of the first, and the true change replaces a signer of the second.
func TestALaggardReturnsFromTwoRivals(t *testing.T) {
	knownbug.Expect(t, "leaving-a-rival", "has not returned")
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
		w.network.heal()
		w.awaitReturn([]*machine{laggard}, saved)
	})
}

// besideAMisledLaggard replaces a key while four operators are cut off. The script goes on from there, and is given one of the four
// from the other side, where the retired key has led them to a change of rules that was signed and dropped.
func besideAMisledLaggard(t *testing.T, script func(w *world, misled *machine)) {
	side(t, setOf(7, 8, 10, 11), func(w *world) {
		w.changeRoster(1, true)
		w.await(w.unanswered)
		w.await(w.absent)
		script(w, certifyRival(t, setOf(0, 2, 4, 5), loneRivals["a change of rules that was signed and dropped"], nil, 0).at(7))
	})
}
