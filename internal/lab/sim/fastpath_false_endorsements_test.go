package sim

import (
	"testing"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// fastPathEntryIn returns a batch's fast-path endorsement of an update, if it has one.
func (w *world) fastPathEntryIn(b *wire.Batch, update *record.Record) (_ cert.Signed, found bool) {
	for i, e := range b.FastPath {
		subtrees := wire.Subtrees{Bundle: w.referee.tagged[e.Bundle]}
		for _, run := range b.Runs(i) {
			for item := range run.Items.Indexes() {
				if subtrees.Bundle.Updates[item].Digest() == update.Digest() {
					return cert.Signed{Entry: cert.FastPathEntry(update), Member: subtrees.Member(run, item)}, true
				}
			}
		}
	}
	return cert.Signed{}, false
}

// updatesInAStandstill claims some names, stops the log, and returns an update of each. Only fast-path endorsements can certify those.
func (w *world) updatesInAStandstill(count int) (updates []*record.Record) {
	for range count {
		claim := w.insist(w.sign(w.coin(0), nil)).record
		updates = append(updates, w.sign(claim.Name, claim))
	}
	w.await(w.unanswered)
	w.await(w.referee.unsaved)
	w.drop(func(_, _ *machine, m wire.Message) bool { return is[*wire.Proposal](m) })
	return updates
}

// mustAllWinAt submits updates to one seat, and demands their certificates sooner than any timer could help.
func (w *world) mustAllWinAt(seat int, updates ...*record.Record) {
	var owners []*client
	for _, update := range updates {
		owners = append(owners, w.submit(update, setOf(seat)))
	}
	w.pass(250 * ms)
	for _, owner := range owners {
		if owner.outcome == nil {
			w.violate("the update of %s has no certificate", owner.record.Name)
		}
		w.mustWin(owner)
	}
}

// Only the roots of an endorsement are signed. The liars are the first to answer each bundle, with the roots of other updates. An operator
// that counted those would give owners certificates that do not verify.
func TestAttackByMisnamingWhatIsEndorsed(t *testing.T) {
	attack(t, followers, func(w *world) {
		updates := w.updatesInAStandstill(2)
		w.adversary.eavesdrop = func(m wire.Message) {
			if b, ok := m.(*wire.Bundle); ok {
				lie := (&wire.Bundle{Updates: updates[1:]}).Endorsement(wire.All(1))
				lie.Bundle = b.Key().Tag()
				w.after(20*ms, func() { w.liarsEndorse(w.honest(), lie) })
			}
		}
		w.mustAllWinAt(1, updates[0])
	})
}

// The liars have five operators endorse an update for a bundle that the other four never see. Its owner then turns to one of the four.
func TestAttackByHavingAnUpdateEndorsedForAnotherBundle(t *testing.T) {
	attack(t, followers, func(w *world) {
		update := w.updatesInAStandstill(1)[0]
		w.certifyAhead(setOf(1, 2, 4, 5, 7), 3, 0, update)
		w.pass(100 * ms)
		w.mustAllWinAt(8, update)
	})
}

// A hostile owner has a rival at each other operator, so that no two endorse the same items of a bundle. The liars each mark other items
// first, so that those get their ninth first at five different times. Nobody else's update may wait for that, or be endorsed on its own.
func TestAttackByFrayingTheEndorsementsOfABundle(t *testing.T) {
	const count, entryBytes = 60, 67
	s := usual(13, followers)
	s.rules.UpdateBytes = 3_000_000
	play(t, s, func(w *world) {
		w.adversary.silence()
		w.await(w.absent)
		updates := w.updatesInAStandstill(count)
		var hostile []*record.Record
		for seat := range w.honest(1).Seats() {
			hostile, updates = append(hostile, updates[0]), updates[1:]
			last := hostile[len(hostile)-1]
			w.bundle(setOf(seat), 3, w.sign(last.Name, w.referee.records[last.Prev].Record))
		}
		w.pass(100 * ms)

		var reports uint64
		var bytes, entries int
		w.adversary.eavesdrop = func(m wire.Message) {
			switch m := m.(type) {
			case *wire.Bundle:
				for liar := range followers.Seats() {
					r := vouch(reports, m)
					r.Receipts[0].First = r.Receipts[0].First.Without(wire.Selection{w.Uint64()})
					w.tell(w.honest(), liar, w.report(w.present(), liar, r))
				}
				reports++
			case *wire.Batch:
				for _, e := range m.FastPath {
					bytes, entries = bytes+len(codec.Append(nil, &e)), entries+e.Items.Len()
				}
			}
		}
		for _, update := range hostile {
			w.submit(update, setOf(1))
		}
		w.mustAllWinAt(1, updates...)
		t.Logf("%d bytes stood for %d fast-path entries", bytes, entries)
		if 5*bytes > entryBytes*entries {
			w.violate("%d fast-path entries took %d bytes", entries, bytes)
		}
	})
}
