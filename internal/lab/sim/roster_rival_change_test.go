package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/epoch"
	"github.com/ark-registry/ark/internal/core/node"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// An impostor is a member of the cast that no true change seats.
const impostor = 19

// showRivalChange wipes an operator, and has it follow a forged second roster, in which an impostor has one seat.
func (f *forger) showRivalChange(victim *machine, seat int) {
	f.isolate(victim)
	victim.replaceDisk(faultfs.NewMemory())
	f.until(func() bool { return victim.node != nil })
	first := f.cast.genesis.Roster
	change := must(must(first.Replace(seat, f.cast.operator(impostor))).Sign(f.cast.id, first.Record, f.cast.offline...))
	winners := cert.NewWinners([]*record.Record{change})
	q := f.quorum(cert.Entry{Kind: cert.KindWinners, Number: 1, Digest: winners.Digest()})
	q.Place = winners.Place(0)
	must(0, victim.verifier.Follow(&cert.Certified{Record: change, Certificate: q}))
}

// Retired keys persuade an operator that it has lost its seat. It must come back once it has been shown the true changes.
func TestAttackByAForgedLossOfASeat(t *testing.T) {
	play(t, usual(13, followers), func(w *world) {
		w.await(w.absent)
		claim := w.claimed("a.ark")
		f, victim := w.retire(setOf(4, 5, 7, 8, 10), w.forge(claim.Name, claim)), w.at(1)
		f.showRivalChange(victim, victim.seat)
		m := f.snapshot(forgedEpoch+1, epoch.Epoch{Number: forgedEpoch, Roster: 2})
		scope := victim.verifier.Scope(victim.verifier.RosterAt(2))
		for i, member := range m.Checkpoint.Certificate.Members { // It believes no checkpoint of the first roster, which has lost its own key.
			header := cert.Header{Roster: 2, Epoch: forgedEpoch, Seat: member.Header.Seat, Number: 1}
			m.Checkpoint.Certificate.Members[i] = wire.NewBatch(scope, w.cast.keys[header.Seat], header, []cert.Entry{m.Checkpoint.Entry()}).Signed(0).Member
		}
		f.show(m, 3, victim)
		w.assume(victim.status().State == wire.Retired)

		must(0, victim.verifier.Follow(w.at(0).verifier.Changes(1)...))
		f.disregard(victim)
		victim.lost = true
		w.network.heal()
		w.await(w.absent)
	})
}

// A header that verified under a forged roster must not be passed on under the true one, or the operator's peers take it for a liar.
func TestAttackWithAHeaderUnderAForgedRoster(t *testing.T) {
	play(t, usual(13, followers), func(w *world) {
		w.await(w.absent)
		claim := w.claimed("a.ark")
		f, victim := w.retire(setOf(4, 5, 7, 8, 10), w.forge(claim.Name, claim)), w.at(1)
		w.adversary.silence()
		f.showRivalChange(victim, 6)
		forged := wire.NewBatch(w.cast.id, w.cast.keys[impostor], cert.Header{Roster: 2, Seat: 6, Number: 1}, []cert.Entry{{}}).Header
		w.adversary.tell(victim, 3, &wire.Heartbeat{Run: 1, Serial: 1, Headers: []*cert.Header{forged}})
		w.pass(100 * ms)

		must(0, victim.verifier.Follow(w.at(0).verifier.Changes(1)...))
		w.pass(100 * ms)
		w.adversary.eavesdrop = func(m wire.Message) {
			if err := w.at(0).node.Verify(m); err != nil && is[*wire.Heartbeat](m) {
				w.violate("an honest operator's heartbeat looks like a lie: %v", err)
			}
		}
		w.pass(5 * time.Second)
	})
}

// An operator holds a rival of the second roster, so no true header of that roster verifies there. Its peers show it such a header in
// every heartbeat, if it has signed nothing since. It must not hang up on them, since the true changes come by the same connection.
func TestAnOperatorWithARivalChangeDoesNotTakePeersThatKnowMoreForLiars(t *testing.T) {
	play(t, usual(13, followers), func(w *world) {
		w.await(w.absent)
		claim := w.claimed("a.ark")
		f, victim, honest := w.retire(setOf(4, 5, 7, 8, 10), w.forge(claim.Name, claim)), w.at(1), w.at(0).verifier
		f.showRivalChange(victim, 6)
		own := wire.NewBatch(honest.Scope(honest.RosterAt(2)), w.cast.keys[1], cert.Header{Roster: 2, Seat: 1, Number: 1}, []cert.Entry{{}}).Header
		w.assume(honest.Header(own) == nil && victim.verifier.Header(own) != nil)
		verdict := func(knows uint64) error {
			return victim.node.Verify(&wire.Heartbeat{Run: 1, Serial: 1, Roster: knows, Headers: []*cert.Header{own}})
		}
		if err := verdict(honest.Roster().Version()); !errors.Is(err, node.ErrStale) {
			w.violate("%v should pass over the heartbeat of an honest peer, and its verdict is: %v", victim, err)
		}
		if err := verdict(2); !errors.Is(err, cert.ErrInvalid) {
			w.violate("%v lets a bad signature pass, though its sender knows no later roster: %v", victim, err)
		}
	})
}

// An operator is on its way out, and is restored from a snapshot. All its peers hold batches that it has forgotten. Its successor
// lies, and signs a header under the next roster, so that they show it that one instead.
func TestAttackByASuccessorThatHidesWhatAnOldDiskHasForgotten(t *testing.T) {
	attack(t, setOf(3, 6, 9), func(w *world) {
		w.claimed("a.ark")
		victim := w.at(1)
		backup := victim.backUp()
		w.claimed("b.ark")
		w.drop(func(_, _ *machine, m wire.Message) bool {
			r, ok := m.(*wire.Reports)
			return ok && len(r.Reports) > 0 && r.Reports[0].Change
		})
		w.submitChange(must(w.referee.roster().Replace(1, w.cast.operator(13))))
		w.until(func() bool { return w.at(0).verifier.Roster().Version() == 2 })
		w.pass(200 * ms)
		w.assume(w.at(0).status().Epoch == 0)
		mask := wire.NewBatch(w.cast.id, w.cast.keys[13], cert.Header{Roster: 2, Seat: 1, Number: 1}, []cert.Entry{{}}).Header
		w.tell(w.honest(), 3, &wire.Heartbeat{Run: 1, Serial: 1, Headers: []*cert.Header{mask}})
		w.pass(10 * ms)
		w.drop(func(_, _ *machine, m wire.Message) bool { return !is[*wire.Heartbeat](m) })
		victim.replaceData(backup)
		victim.doubtful = false // Somebody vouches for it, wrongly.
		w.referee.forgive(victim)
		if w.pass(10 * time.Second); victim.status().State == wire.Live {
			w.violate("%v votes from an old disk, though nine peers that know better have answered it", victim)
		}
	})
}
