package sim

import (
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/epoch"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/net/wire"
)

// An operator has lost both its directories, and retired keys grant its request in an epoch with a low number. A liar then shows it
// the changes and the true checkpoint. It has heard no honest peer, so it must not vote in the epoch in which it has forgotten what it
// said. The heartbeats that retired keys sent it do not count as eight answers.
func TestAttackByAForgedGrantWithALowNumber(t *testing.T) {
	play(t, usual(13, followers), func(w *world) {
		w.await(w.absent)
		claim := w.claimed("a.ark")
		f, victim := w.retire(setOf(4, 5, 7, 8, 10), w.forge(claim.Name, claim)), w.at(1)
		w.pass(2 * time.Second)
		forgotten := victim.batches[place{epoch: victim.status().Epoch, number: 1}]

		f.isolate(victim)
		victim.replaceDisk(faultfs.NewMemory())
		w.referee.forgive(victim) // It is judged by what comes of it.
		requests := w.keepRequests()
		w.until(func() bool { return len(*requests) > 0 })
		for _, seat := range f.seats {
			victim.turn(0, func() {
				must(0, victim.receive(seat, &wire.Heartbeat{Run: 1, Serial: 1, Remembers: true, Roster: 1, Checkpoint: 1}, true))
			})
		}
		granted := epoch.Epoch{Number: 1, Roster: 1}
		granted.Rejoins[victim.seat] = epoch.Rejoin{Nonce: (*requests)[0].Nonce, Granted: 1}
		forged := f.snapshot(1, granted)
		k := forged.Checkpoint
		k.Checkpoint = cert.Checkpoint{Number: 1, Fold: k.Fold}
		k.Certificate = f.quorum(k.Entry())
		delete(w.referee.checkpoints, place{number: 1})
		f.show(forged, 3, victim)
		w.assume(victim.status().State == wire.Live)

		must(0, victim.verifier.Follow(w.at(0).verifier.Changes(1)...))
		w.referee.forgive(victim)
		w.referee.epochs[0] = nil
		w.adversary.eavesdrop = func(m wire.Message) {
			if b, ok := m.(*wire.Batch); ok && b.Header.Seat == victim.seat {
				e := &cert.Evidence{A: cert.Signed{Member: cert.Member{Header: forgotten}}, B: cert.Signed{Member: cert.Member{Header: b.Header}}}
				if w.at(0).verifier.Evidence(e) == nil {
					w.violate("an honest operator is convicted under the newest roster: %v", e)
				}
			}
		}
		f.ledger = w.at(0).ledger
		truth := w.at(0).snapshot()
		f.show(truth, 3, victim)
		w.assume(victim.ledger.Checkpoint().Number == truth.Checkpoint.Number)
		w.adversary.tell(victim, 3, &wire.Heartbeat{Run: 1, Serial: 2, Live: true, Remembers: true, Roster: 6, Epoch: forgotten.Epoch})
		w.pass(10 * time.Second)
	})
}

// An operator sees that the log has granted the request of another process with its key, and is then cut off. Its peers' heartbeats from
// before say nothing of what that process has signed, so it must not vote on the strength of them.
func TestAnOperatorThatIsCutOffMakesWayForAnotherProcessWithItsKey(t *testing.T) {
	attack(t, 0, func(w *world) {
		first := w.at(1)
		w.claimed("a.ark")
		w.askElsewhere(first)
		w.until(func() bool { return first.status().Unproven })
		w.network.isolate(first.seat)
		w.network.cut(func(r *route) bool { return r.from == first || r.to == first })
		if w.pass(10 * time.Second); first.status().State == wire.Live {
			w.violate("%v has heard nobody since, and votes in the life that was given to another process with its key", first)
		}
	})
}

// An operator restarts with no word of a change of roster, and eight peers answer it. It then hears of the change, and nothing more.
// Any of those answers may have come from a retired key, so it must not vote on the strength of them.
func TestAnOperatorThatHearsOfAChangeOfRosterAsksItsPeersAgain(t *testing.T) {
	attack(t, 0, func(w *world) {
		away := w.at(1)
		w.claimed("a.ark")
		away.switchOff()
		w.changeRoster(2, true)
		w.await(w.unanswered)
		w.network.isolate(away.seat)
		away.off = false
		away.crash(0)
		w.pass(time.Second)
		w.assume(away.verifier.Roster().Version() == 1)
		away.turn(0, func() {
			for seat := range w.size.All().Without(away.seat).Without(0).Seats() {
				must(0, away.receive(seat, &wire.Heartbeat{Run: 1, Serial: 1, Remembers: true, Roster: 1, Checkpoint: 1}, true))
			}
		})
		w.pass(w.limits.Patience / 2)
		must(0, away.verifier.Follow(w.at(0).verifier.Changes(1)...))
		if w.pass(10 * time.Second); away.status().State == wire.Live {
			w.violate("%v has heard nobody since the change of roster, and votes from its disk", away)
		}
	})
}
