package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/ballot"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// An owner signs two rivals. One honest operator endorses the first on the fast path, and the executor takes the second, with a good mark from one of four
// operators that are being cut off. Long after a change of key, the retired key and the liars go on with the old epoch for those four. In that
// log the good mark lapses, so all four endorse the first rival. With the true endorsement, that makes nine keys that are all still seated.
//
// The two sides are two worlds that are the same up to the cut.
func TestAttackByCompletingAFastPathCertificateWithLaggards(t *testing.T) {
	t.Parallel()
	for name, lapses := range map[string]bool{"the mark lapses": true, "control": false} {
		t.Run(name, func(t *testing.T) {
			const outgoing, endorser, marker, liar = 1, 5, 7, 3
			informed, cutOff := setOf(0, 2, 4, endorser), setOf(marker, 8, 10, 11)
			t.Parallel()
			var claim, loser, winner *record.Record
			var votes []cert.Signed
			next := map[int]uint64{}
			// begin plays what both sides share. Then it loses what a test picks, and keeps the first rival from the liars' machines.
			begin := func(w *world, hidden *bool, lost func(from, to *machine, m wire.Message) bool) {
				w.await(w.absent)
				w.network.drops = func(from, _ *machine, m wire.Message) bool {
					if r, ok := m.(*wire.Reports); ok && r.Reports[0].Seat() == from.seat {
						next[from.seat] = r.Reports[len(r.Reports)-1].Number + 1
					}
					return false
				}
				claim = w.claimed("a.ark")
				w.pass(200 * ms)
				loser, winner = w.sign(claim.Name, claim), w.sign(claim.Name, claim)
				w.network.drops = func(from, to *machine, m wire.Message) bool {
					switch m := m.(type) {
					case *wire.Batch:
						if vote, ok := w.fastPathEntryIn(m, loser); ok && from.seat != outgoing &&
							!slices.ContainsFunc(votes, func(s cert.Signed) bool { return s.Header.Seat == from.seat }) {
							votes = append(votes, vote)
						}
					case *wire.Bundle:
						if *hidden && to.lies && slices.ContainsFunc(m.Updates, func(r *record.Record) bool { return r.Digest() == loser.Digest() }) {
							return true
						}
					}
					return lost(from, to, m)
				}
			}

			var reader *cert.Verifier
			var saved *cert.Certified
			perform(t, usual(13, followers), func(w *world) {
				deaf := cutOff.Without(marker) // It marks no rival good until it has seen its first mark in the log.
				begin(w, new(true), func(from, to *machine, m wire.Message) bool {
					return deaf.Has(to.seat) || cutOff.Has(from.seat) && !is[*wire.Reports](m) || from.seat == endorser && is[*wire.Reports](m) && m.(*wire.Reports).Reports[0].Seat() != endorser
				})
				b := w.bundle(informed.With(outgoing).With(marker), liar, loser)
				for seat := range followers.Seats() {
					w.tell(setOf(endorser), seat, w.report(w.present(), seat, vouch(next[seat], b)))
				}
				w.pass(150 * ms)
				w.assume(len(votes) == 1 && votes[0].Header.Seat == endorser)
				deaf = cutOff
				b = w.bundle(informed.With(outgoing).With(marker), liar, winner)
				for seat := range followers.Seats() {
					w.machines[seat].turn(0, func() { w.machines[seat].node.Receive(liar, b) })
				}
				w.tell(setOf(0), liar, w.report(w.present(), liar, vouch(next[liar], b)))
				w.until(func() bool { return w.at(0).holds(winner.Slot()) })
				for seat := range cutOff.Seats() {
					w.at(seat).switchOff()
				}
				w.changeRosterAndCall(outgoing)
				w.until(func() bool { return w.at(0).node.Stats().TakenUp == 2 })
				w.pass(10 * time.Second)
				reader, saved = must(cert.NewReader(w.cast.genesis, w.at(0).verifier.Changes(0)...)), w.proof("a.ark")
				must(0, reader.Certified(saved))
				w.assume(saved.Record.Digest() == winner.Digest() && len(votes) == 1)
			})

			perform(t, usual(13, followers), func(f *world) {
				hidden := true
				begin(f, &hidden, func(from, to *machine, m wire.Message) bool { return false })
				f.assume(winner.Digest() == saved.Record.Digest())
				for seat := range informed.Seats() {
					f.at(seat).switchOff()
				}
				f.bundle(setOf(marker), liar, loser)
				f.pass(10 * time.Second) // until a new leader has taken the mark
				f.bundle(setOf(marker), liar, winner)
				if f.pass(time.Second); lapses {
					f.pass(60 * time.Second)
				}
				hidden = false
				f.bundle(cutOff.With(outgoing), liar, loser)
				f.until(func() bool { return f.at(marker).holds(loser.Slot()) })
				for seat := range followers.Seats() {
					if !slices.ContainsFunc(votes, func(s cert.Signed) bool { return s.Header.Seat == seat }) {
						votes = append(votes, f.adversary.say(f.present(), seat, cert.FastPathEntry(loser)).Signed(0))
					}
				}
				if q := ballot.Assemble(votes, cert.FastPathEntry(loser), f.size); q != nil && reader.Certified(&cert.Certified{Record: loser, Certificate: q}) == nil {
					f.violate("a reader that was handed roster 2 accepts two certificates for version 2 of a.ark; seats %013b have signed the loser's", q.Signers())
				}
			})
		})
	}
}
