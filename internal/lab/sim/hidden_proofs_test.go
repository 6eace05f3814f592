package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// A client gives its record to five seats, of which one is honest, and relies on that one to show it to all. In these attacks the
// liars complete a proof from votes that the honest operators cannot read each other cast. A seat that took the proof to mean that
// all is well would stay quiet, and leave the record to the liars.

// tellSome has a liar send a message to some of the honest.
func (w *world) tellSome(seats roster.Set, liar int, m wire.Message) {
	for _, o := range w.operators {
		if seats.Has(o.seat) {
			w.adversary.tell(o, liar, 0, m)
		}
	}
}

// liarsSay has every liar say some entries to some of the honest.
func (w *world) liarsSay(seats roster.Set, entries ...cert.Entry) {
	for liar := range liars.Seats() {
		w.tellSome(seats, liar, &wire.Batch{Batch: w.adversary.batch(w.adversary.header(liar, 1), entries)})
	}
}

func (w *world) liarBundles(seats roster.Set, liar int, records ...*record.Record) {
	w.tellSome(seats, liar, &wire.Bundle{Bundle: w.adversary.bundle(liar, 1, records...)})
}

// openOnlyAt has all but some operators shut a liar's lane for a minute, by sending them a forged update of a name. They will then
// not fetch that liar's bundles, and so cannot read votes on them.
func (w *world) openOnlyAt(seats roster.Set, liar int, held *record.Record) {
	content := held.Next()
	content.Data = fmt.Append(nil, liar, w.now)
	forgery := must(content.With([]record.Share{{}}))
	w.referee.meet(forgery, false)
	w.liarBundles(w.size.All()&^seats, liar, forgery)
}

// saved returns a claim of a name once it is in every ledger.
func (w *world) saved(name string) *record.Record {
	claim := w.sign(name, nil)
	w.settle(w.send(claim, w.size.All(), 0))
	return claim
}

func entry(kind cert.Kind, round uint32, r *record.Record) cert.Entry {
	return cert.Entry{Kind: kind, Round: round, Slot: r.Slot(), Digest: r.Digest()}
}

// The liar that is named first shows a claim to five honest operators, in two bundles, and the liars' votes complete a proof at the
// client's honest seat alone. The other four never see the claim, and vote for the thief's rival once that has waited its time.
func TestAttackByLullingTheSeatOfAClaim(t *testing.T) {
	siege(t, func(w *world) {
		const first, carrier = 1, 4
		seat, shown, blind := setOf(0), setOf(0, 2, 3, 5, 6), setOf(8, 9, 11, 12)
		anchor := w.saved("anchor.ark")
		w.openOnlyAt(shown, first, anchor)
		w.pass(time.Second)

		name := w.nameRankedFirstBy(8)
		claim, theft := w.sign(name, nil), w.sign(name, nil)
		claimant := w.send(claim, seat|liars, first)
		w.pass(w.referee.roster().Rules.Wait())

		w.liarBundles(setOf(0, 2, 3), first, claim)
		w.liarBundles(setOf(5, 6), first, claim, anchor)
		w.tellSome(shown|blind, first, &wire.Notices{Notices: []wire.ShortNotice{wire.Shorten(theft.Notice())}})
		w.pass(100 * ms)
		w.liarsSay(seat, entry(cert.Vote, 0, claim))
		w.pass(200 * ms)
		w.liarBundles(blind, carrier, theft)
		w.pass(400 * ms)
		w.liarsSay((shown|blind)&^seat, entry(cert.Vote, 0, theft))
		for range 10 {
			w.pass(150 * ms)
			w.liarsSay(shown|blind, entry(cert.Vote, 1, theft), entry(cert.Endorsement, 1, theft))
		}
		w.settle(claimant)
		if claimant.winner != claim.Digest() {
			w.violate("a lone claim of a secret name is stolen")
		}
	})
}

// Three liars each show an update to a group of the honest at which their lane alone is open, and hand everyone the proof. All
// endorse, and no group can read another's endorsements. If the owner's honest seat does not bundle the update, it is left to the
// repair of stalled slots, which begins after 2 s. Liars that keep the repair busy with names of their own can stretch that to 20 s.
func TestAttackByLullingTheSeatOfAnUpdate(t *testing.T) {
	siege(t, func(w *world) {
		const first = 1
		lanes := []struct {
			liar int
			open roster.Set
		}{{first, setOf(0, 2, 3, 5)}, {4, setOf(6, 8, 9)}, {7, setOf(11, 12)}}
		anchor, claim := w.saved("anchor.ark"), w.saved("victim.ark")
		for _, lane := range lanes {
			w.openOnlyAt(lane.open, lane.liar, anchor)
		}
		w.pass(time.Second)

		update := w.sign(claim.Name, claim)
		owner := w.send(update, liars.With(0), first)
		for _, lane := range lanes {
			w.liarBundles(lane.open, lane.liar, update, w.adversary.junk()) // so that the three bundles differ
		}
		w.pass(100 * ms)
		proof := w.adversary.assemble(w.referee.slot(update.Slot()), entry(cert.Vote, 0, update))
		w.tellSome(w.size.All(), first, &wire.Dossier{Slot: update.Slot(), Quorum: proof})
		w.pass(time.Second)
		if owner.winner.IsZero() {
			w.violate("the owner's update is left to the repair")
		}
	})
}
