package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/core/ballot"
	"github.com/ark-registry/ark/internal/core/epoch"
	"github.com/ark-registry/ark/internal/core/executor"
	"github.com/ark-registry/ark/internal/core/node"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/internal/store/members"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/seal"
)

// One shard's log stands still while two seats of four are to change hands. If both did, that shard's newcomers could believe none
// of its checkpoints, and it would stop for good.
func TestAChangeWaitsUntilEveryShardHasTakenUpTheLast(t *testing.T) {
	s := usual(4, 0)
	s.shards = 2
	play(t, s, func(w *world) {
		w.await(w.absent)
		behind := 1 - executor.RosterName.Shard(s.shards)
		mend := w.drop(func(from, _ *machine, m wire.Message) bool { return from.shard == behind && is[*wire.Proposal](m) })
		w.changeRoster(2, true)
		w.await(w.unanswered)
		w.changeRoster(3, true)
		if w.pass(30 * time.Second); w.referee.roster().Version() > 2 {
			w.violate("roster 3 is certified, while a shard is still in an epoch of the first")
		}
		mend()
		w.settle()
	})
}

// Nine offline keys sign a change to a version of Unicode that no release has. Claims must wait, but the next change puts it right.
func TestASlipInTheVersionOfUnicodeCanBeTakenBack(t *testing.T) {
	attack(t, followers, func(w *world) {
		claim, slip := w.claimed("a.ark"), w.rules
		slip.Unicode = "15.0.1"
		w.submitChange(must(w.referee.roster().Amend(slip)))
		w.await(w.unanswered)
		w.await(w.absent)
		w.save(w.sign(claim.Name, claim))
		w.await(func() string { return w.unreadable(claim.Name) })

		// Nor can liars stop the operators, by getting a claim in for them to judge.
		b := &wire.Bundle{Epoch: w.present().Epoch, Seat: 3, Envelopes: []seal.Envelope{w.seal(w.sign("b.ark", nil))}}
		w.tell(w.honest(), 3, b)
		w.liarsReport(w.honest(), vouch(0, b))
		w.pass(2 * time.Second)

		w.submitChange(must(w.referee.roster().Amend(w.rules)))
		w.settle()
	})
}

func TestAnOperatorReturnsWhenItsSeatIsGivenBack(t *testing.T) {
	attack(t, followers, func(w *world) {
		first := w.at(1)
		w.changeRosterAndCall(1)
		w.await(w.unanswered)
		w.await(w.absent)
		w.until(func() bool { return first.status().State == wire.Retired })
		w.submitChange(must(w.referee.roster().Replace(1, w.cast.operator(1))))
		w.settle()
	})
}

// An operator has lost even its changes of roster, and retired keys have let it into a forged epoch, with a stolen name and a number
// that the registry will not reach for days. From the moment that it hears of the changes it must vouch for nothing, and it must find
// its way back with no help.
func TestADeceivedOperatorRecoversByItself(t *testing.T) {
	play(t, usual(13, followers), func(w *world) {
		w.await(w.absent)
		claim := w.claimed("a.ark")
		f, victim := w.retire(setOf(4, 5, 7, 8, 10), w.forge(claim.Name, claim)), w.at(1)
		f.admit(victim)
		w.assume(victim.answers() && victim.ledger.Newest(claim.Slot().Name).Digest != claim.Digest())

		must(0, victim.verifier.Follow(w.at(0).verifier.Changes(1)...))
		if victim.answers() {
			w.violate("%v vouches under the newest roster for what retired keys have told it", victim)
		}
		f.disregard(victim)
		w.network.heal()
		w.await(w.absent)
		w.settle()
	})
}

// The operator keeps its disk, but hears of none of the changes. Nothing that its peers hold shows that it has gone astray.
func TestAnOperatorThatWasDeceivedWhileCutOffRecoversByItself(t *testing.T) {
	t.Parallel()
	t.Run("with the forged ledger", func(t *testing.T) { deceiveWhileCutOff(t, false) })
	t.Run("with nothing but the forged numbers in its log", func(t *testing.T) { deceiveWhileCutOff(t, true) })
}

func deceiveWhileCutOff(t *testing.T, losesLedger bool) {
	play(t, usual(13, setOf(3, 6, 9)), func(w *world) {
		w.await(w.absent)
		claim, victim := w.claimed("a.ark"), w.at(1)
		(&forger{world: w}).isolate(victim)
		victim.off = true // so that nobody waits for it
		f := w.retire(setOf(4, 5, 7, 8, 10, 12), w.forge(claim.Name, claim))
		victim.off = false
		f.show(f.snapshot(forgedEpoch, epoch.Epoch{Number: forgedEpoch, Roster: 1}), 3, victim)
		w.assume(victim.status().Epoch == forgedEpoch)
		if losesLedger {
			disk := victim.disk.Clone()
			disk.Remove("ledger-pages")
			disk.Remove("ledger-checkpoint")
			victim.replaceAndVouch(disk)
		}

		f.disregard(victim)
		w.network.heal()
		w.await(w.absent)
		w.settle()
	})
}

// contradict leads a cut-off operator onto a forged ledger, and forges a later checkpoint that does not follow from that. Until the
// operator hears that their signers have retired, it cannot tell which is false. The later has one page fewer, and then so many added.
func (w *world) contradict(victim *machine, added int) (*forger, *wire.Snapshot) {
	w.await(w.absent)
	claim := w.claimed("a.ark")
	(&forger{world: w}).isolate(victim)
	victim.off = true // so that nobody waits for it
	f := w.retire(setOf(4, 5, 7, 8, 10, 12), w.forge(claim.Name, claim))
	victim.off = false
	f.show(f.snapshot(forgedEpoch, epoch.Epoch{Number: forgedEpoch, Roster: 1}), 3, victim)
	w.assume(victim.status().Epoch == forgedEpoch)

	f.ledger = must(ledger.Open(w.at(0).disk.Clone(), w.at(0).verifier, 0))
	for range added {
		must(0, f.ledger.Commit(must(f.ledger.Prepare([]*record.Record{w.sign(w.coin(0), nil)})), nil))
	}
	const later = forgedEpoch + 100
	m := f.snapshot(later, epoch.Epoch{Number: later, Roster: 1})
	w.assume(m.Checkpoint.Pages == victim.ledger.Checkpoint().Pages-1+uint64(added))
	return f, m
}

func TestADeceivedOperatorIgnoresALaterCheckpointThatItsLedgerExcludes(t *testing.T) {
	t.Parallel()
	for name, added := range map[string]int{"with fewer pages": 0, "with as many, but others": 1} {
		t.Run(name, func(t *testing.T) {
			play(t, usual(13, setOf(3, 6, 9)), func(w *world) {
				victim := w.at(1)
				f, m := w.contradict(victim, added)
				resumptions := victim.node.Stats().Resumptions
				f.show(m, 3, victim)
				if victim.node.Stats().Resumptions > resumptions {
					w.violate("the operator has taken up a checkpoint that it cannot reach, as it could be made to without end")
				}

				f.disregard(victim)
				w.network.heal()
				w.await(w.absent)
				w.settle()
			})
		})
	}
}

// A checkpoint with more pages is not known to be out of reach until they have come. The liars serve them whenever they are missing.
func TestALongerForgeryDoesNotFillADeceivedOperatorsDisk(t *testing.T) {
	play(t, usual(13, setOf(3, 6, 9)), func(w *world) {
		victim := w.at(1)
		f, m := w.contradict(victim, 2)
		files := func() int { return len(must(victim.disk.List())) }
		before := files()
		for range 20 {
			f.show(m, 3, victim)
		}
		if added := files() - before; added > 10 {
			w.violate("the operator sets the same page aside again and again: it has %d more files", added)
		}
	})
}

// Operators that have heard of none of the last changes can be led to sign anything. With four of them, the liars and the outgoing key
// complete a checkpoint at which the newest roster takes over, with eight signers who are still seated.
func TestAttackByAForgedEndOfTheLastRoster(t *testing.T) {
	t.Parallel()
	for name, wiped := range map[string]bool{"on an operator that is up to date": false, "on one that has lost its disk": true} {
		t.Run(name, func(t *testing.T) {
			play(t, usual(13, followers), func(w *world) {
				w.await(w.absent)
				claim := w.claimed("a.ark")
				f, victim := w.retire(setOf(4), w.forge(claim.Name, claim)), w.at(1)
				w.pass(2 * time.Second)
				f.isolate(victim)
				if wiped {
					disk := faultfs.NewMemory()
					must(0, members.SaveRosters(disk, victim.verifier.Changes(1)))
					victim.replaceAndVouch(disk)
					w.until(func() bool { return victim.node != nil })
				}
				m := &wire.Snapshot{Checkpoint: &cert.CertifiedCheckpoint{Checkpoint: f.ledger.Checkpoint().Checkpoint}}
				m.ExecutorState = codec.Append(nil, &executor.State{Epoch: epoch.Epoch{Number: forgedEpoch, Roster: 2}, Ended: forgedEpoch})
				k := m.Checkpoint
				k.Number = forgedEpoch
				executor.Bind(&k.Checkpoint, m.ExecutorState)
				var votes []cert.Signed
				for seat := range (followers | setOf(4, 7, 8, 10, 11)).Seats() {
					votes = append(votes, w.adversary.say(cert.Header{Roster: 1, Epoch: forgedEpoch - 1}, seat, k.Entry()).Signed(0))
				}
				k.Certificate = ballot.Assemble(votes, k.Entry(), w.size)
				if f.show(m, 3, victim); victim.ledger.Newest(record.HashName(claim.Name)).Slot.Version > claim.Version {
					w.violate("the ledger of %v holds a transfer that the owner never signed", victim)
				}
			})
		})
	}
}

// Its seat is fixed when it starts, and a server that fails is started again.
func TestARetiredOperatorWhoseKeyIsGivenAnotherSeatStopsForARestart(t *testing.T) {
	attack(t, followers, func(w *world) {
		first := w.at(1)
		w.changeRosterAndCall(1)
		w.await(w.unanswered)
		w.await(w.absent)
		w.until(func() bool { return first.status().State == wire.Retired })
		first.poked, first.wakeAt = true, 0 // The script gives it its turns.
		w.submitChange(must(w.referee.roster().Replace(2, w.cast.operator(1))))
		w.until(func() bool { return first.verifier.Roster().Version() == 3 })
		if first.node.Tick(); !errors.Is(first.node.Err(), node.ErrOtherSeat) {
			w.violate("%v has a seat, and is %v", first, first.status().State)
		}
	})
}
