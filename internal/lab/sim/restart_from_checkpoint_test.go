package sim

import (
	"testing"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/executor"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// An operator that has restarted answers no reader in the same epoch, and seldom votes in it. One that has resumed from a later
// checkpoint does both, from the same frames. So these attacks reach what a restart no longer does.

// mustOwnUp demands that an operator answers, and tells of a record that it has endorsed and its ledger lacks.
func (w *world) mustOwnUp(m *machine, r *record.Record) {
	s := m.node.Statement(&cert.Question{Checkpoint: m.checkpoint, Asks: []cert.ShortAsk{{Names: []cert.Prefix{cert.PrefixOf(r.Slot().Name)}}}})
	if w.assume(s != nil && !m.holds(r.Slot())); len(s.Exceptions) == 0 || s.Exceptions[0].Version < r.Version {
		w.violate("%v has endorsed %v, and vouches for an older version", m, r.Slot())
	}
}

func (m *machine) hasResumed() bool {
	return m.node.Stats().Resumptions > 0 && m.status().State == wire.Live
}

func TestAttackByResumingAfterAFastPathEndorsement(t *testing.T) {
	attack(t, followers, func(w *world) {
		w.adversary.vices |= flattering // So the log goes on without the victim.
		claim, _ := strand(w, setOf(1, 2, 4, 5, 7))
		victim, repairs := w.at(1), w.network.drops
		w.drop(func(from, to *machine, m wire.Message) bool { return repairs(from, to, m) || to == victim })
		w.until(func() bool { return w.at(0).checkpoint > victim.checkpoint+uint64(w.limits.Kept) })
		mend := w.drop(repairs)
		w.until(victim.hasResumed)
		w.mustOwnUp(victim, w.referee.newest[claim.Slot().Name])
		mend()
		w.settle()
	})
}

// An operator goes on executing, and is shown no checkpoint's certificate. It is then given one from before its last endorsement to resume from.
func TestAttackByResumingAfterEndorsingAWinner(t *testing.T) {
	attack(t, followers, func(w *world) {
		w.adversary.vices |= flattering
		claim, victim, first, deaf := w.claimed("a.ark"), w.at(1), w.at(0), false
		mend := w.drop(func(_, to *machine, m wire.Message) bool {
			return to == victim && (deaf && !is[*wire.Heartbeat](m) || is[*wire.Checkpoint](m) || is[*wire.Snapshot](m) || says(m, cert.KindCheckpoint))
		})
		w.until(func() bool { return first.checkpoint >= victim.checkpoint+2 })
		bait := &wire.Snapshot{Checkpoint: first.ledger.Checkpoint()}
		for _, f := range first.stored() {
			if executor.Hash(f.Snapshot) == bait.Checkpoint.Fold {
				bait.ExecutorState = f.Snapshot
			}
		}
		w.tell(setOf(victim.seat), 3, &wire.Checkpoint{Certified: bait.Checkpoint})

		release, won := w.release(claim), victim.node.Stats().Won
		w.insistAt(release, setOf(0))
		w.until(func() bool { return victim.node.Stats().Won > won })
		w.pass(w.limits.ResumeAfter)
		deaf = true
		w.pass(100 * ms)
		w.tell(setOf(victim.seat), 3, bait)
		w.until(victim.hasResumed)
		w.mustOwnUp(victim, release)
		mend()
		w.settle()
	})
}

// An operator that is needed for every quorum loses its ledger, and is shown no checkpoint. It has deleted the frames that bear on
// the log from the start, so it must not vote from there.
func TestAttackByLosingTheLedgerOfANeededOperator(t *testing.T) {
	attack(t, followers, func(w *world) {
		victim := w.at(1)
		for victim.stored()[0].Checkpoint == 0 {
			w.claimed(w.coin(0))
		}
		mend := w.drop(func(_, to *machine, m wire.Message) bool {
			return to == victim && (is[*wire.Checkpoint](m) || is[*wire.Snapshot](m))
		})
		disk := victim.disk.Clone()
		disk.Remove("ledger-pages")
		disk.Remove("ledger-checkpoint")
		victim.replaceAndVouch(disk)
		if w.pass(2 * w.limits.RejoinWithin); victim.status().State == wire.Live {
			w.violate("%v takes part from before the frames that it has kept", victim)
		}
		mend()
		w.settle()
	})
}

// A copy of a wiped operator's disk is made while it asks to rejoin, and is restored once it has spoken again. The grant must not
// serve twice.
func TestAttackByRestoringADiskThatWasRejoining(t *testing.T) {
	attack(t, setOf(3, 6, 9), func(w *world) {
		w.claimed("a.ark")
		m, asked := w.at(1), false
		w.adversary.eavesdrop = func(message wire.Message) {
			p, isHeartbeat := message.(*wire.Heartbeat)
			asked = asked || isHeartbeat && p.Rejoin != nil
		}
		m.replaceDisk(faultfs.NewMemory())
		w.until(func() bool { return asked })
		w.pass(100 * ms)
		backup := m.backUp()
		w.await(w.absent)
		w.claimed("b.ark")
		before := m.stint()
		m.replaceAndVouch(backup)
		if w.await(w.absent); m.stint() == before {
			w.violate("%v takes part again in the same life", m)
		}
		w.settle()
	})
}
