package sim

import (
	"slices"
	"strings"
	"testing"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/seal"
)

// An operator cannot read from its ledger the release that a claim follows, just as it draws that claim's block. It must stop
// without signing a list of winners that leaves the claim out. It would stand by that list after a restart, sign the true one too,
// and be convicted. Nor may it refuse the claimant, who would believe that if four liars said the same.
func TestAnOperatorThatCannotReadItsLedgerSignsNothingMore(t *testing.T) {
	s := usual(13, setOf(3))
	s.limits.ResumeAfter *= 5 // The victim is kept several checkpoints behind, and must not leap.
	play(t, s, func(w *world) {
		w.adversary.silence()
		w.await(w.absent)
		held, other, victim := w.claimed("a.ark"), w.claimed("b.ark"), w.at(1)
		release, update := w.release(held), w.release(other)
		var kept *wire.Bundle
		w.drop(func(_, to *machine, m wire.Message) bool {
			b, _ := m.(*wire.Bundle)
			if b != nil && slices.Contains(b.Updates, update) {
				kept = b
			}
			return to == victim && (b != nil && b == kept || is[*wire.Copy](m) || says(m, cert.KindCheckpoint) || is[*wire.Checkpoint](m))
		})

		// The victim opens the claim before its ledger has the release. It draws it afterwards, having waited for an earlier bundle.
		w.mustWin(w.submit(release, setOf(0)))
		w.until(func() bool { return w.at(0).holds(release.Slot()) })
		release = w.referee.winners[release.Slot()] // with its date
		shown := []*cert.CertifiedCheckpoint{w.at(0).ledger.Checkpoint()}
		for range w.limits.Kept / 2 { // The executor would have the release at hand for so many more.
			w.until(func() bool { return w.at(0).ledger.Checkpoint().Number > shown[len(shown)-1].Number })
			shown = append(shown, w.at(0).ledger.Checkpoint())
		}
		w.mustWin(w.submit(update, setOf(0)))
		claim, beside := w.sign(held.Name, release), w.sign("c.ark", nil)
		claimant := w.newClient(claim)
		w.tell(w.honest(), 3, &wire.Bundle{Seat: 3, Envelopes: []seal.Envelope{claimant.envelope, w.seal(beside)}})
		claimant.sendTo(victim)
		w.until(func() bool { return w.referee.hasWon(claim.Digest()) })
		w.pass(100 * ms)
		for _, k := range shown {
			w.tell(setOf(victim.seat), 3, &wire.Checkpoint{Certified: k})
			w.until(func() bool { return victim.ledger.Checkpoint().Number >= k.Number })
			w.pass(20 * ms)
		}
		w.drop(func(_, to *machine, _ wire.Message) bool { return to == victim }) // so that it is free to sign at once
		w.pass(60 * ms)

		at := strings.Index(victim.disk.Contents()["ledger-pages"], string(release.Bytes()))
		w.assume(at > 0 && victim.disk.Flip("ledger-pages", int64(at)+20) && victim.receive(kept.Seat, kept, true) == nil)
		scheduled := w.events.scheduled
		victim.node.Tick()
		if w.assume(victim.node.Err() != nil); claimant.refused {
			w.violate("%v refuses for good a claim that has won", victim)
		}
		for queue := slices.Clone(w.events.queue); len(queue) > 0; queue = queue[1:] { // A server waits for the work that it has begun.
			if queue[0].number > scheduled {
				queue[0].do()
			}
		}
		for _, f := range victim.stored() {
			for _, list := range f.Winners {
				if len(list) == 1 && list[0].Digest() == beside.Digest() {
					w.violate("%v has signed and stored a list of winners that differs from its peers'", victim)
				}
			}
		}
	})
}
