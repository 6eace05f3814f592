package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/core/ballot"
	"github.com/ark-registry/ark/internal/core/epoch"
	"github.com/ark-registry/ark/internal/core/executor"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// Retired keys decide a block for an operator that they have deceived. Nobody has checked the signatures of its reports. If the
// operator passed their headers on, its peers would refuse its heartbeats for good.
func TestAttackWithUnsignedHeadersInAForgedBlock(t *testing.T) {
	play(t, usual(13, followers), func(w *world) {
		w.await(w.absent)
		claim := w.claimed("a.ark")
		f, victim := w.retire(setOf(4, 5, 7, 8, 10), w.forge(claim.Name, claim)), w.at(1)
		f.admit(victim)
		b := &wire.Block{Epoch: forgedEpoch, Height: 1}
		for seat := range w.size.All().Without(victim.seat).Seats() {
			b.Reports, b.Next[seat] = append(b.Reports, &wire.Report{Member: cert.Member{Header: &cert.Header{Roster: 1000, Seat: seat, Count: 1}}}), 1
		}
		decision := f.quorum(cert.Entry{Kind: cert.KindCommit, Number: 1, Digest: b.Digest()})
		w.adversary.tell(victim, 3, &wire.Blocks{Decision: decision, Blocks: []*wire.Block{b}})
		w.until(func() bool { return victim.status().Height == 1 })
		w.pass(100 * ms)

		must(0, victim.verifier.Follow(w.at(0).verifier.Changes(1)...))
		w.referee.forgive(victim)
		w.referee.epochs[0] = slices.DeleteFunc(w.referee.epochs[0], func(e uint64) bool { return e == forgedEpoch })
		delete(w.referee.landed, record.Slot{Name: claim.Slot().Name, Version: 2})
		w.adversary.eavesdrop = func(m wire.Message) {
			if p, ok := m.(*wire.Heartbeat); ok && slices.ContainsFunc(p.Headers, func(h *cert.Header) bool { return h.Roster == 1000 }) {
				w.violate("%v knows the newest roster, and passes on a header that nobody has signed", victim)
			}
		}
		w.network.heal()
		w.await(w.absent)
		w.settle()
	})
}

// forgeUnderFirstRoster makes up a checkpoint as TestAttackByAForgedEndOfTheLastRoster does: with the liars, the outgoing key, and
// four operators that have heard of no change.
func (f *forger) forgeUnderFirstRoster(number uint64, e epoch.Epoch) *wire.Snapshot {
	m := &wire.Snapshot{Checkpoint: &cert.CertifiedCheckpoint{Checkpoint: f.ledger.Checkpoint().Checkpoint}}
	m.ExecutorState = codec.Append(nil, &executor.State{Epoch: e, Ended: number})
	k := m.Checkpoint
	k.Number = number
	executor.Bind(&k.Checkpoint, m.ExecutorState)
	var votes []cert.Signed
	for seat := range (followers | setOf(4, 7, 8, 10, 11)).Seats() {
		votes = append(votes, f.adversary.say(cert.Header{Roster: 1, Epoch: number - 1}, seat, k.Entry()).Signed(0))
	}
	k.Certificate = ballot.Assemble(votes, k.Entry(), f.size)
	return m
}

// An operator was away during a change of roster. An honest peer has shown it the change, and a checkpoint whose certificate says
// where the new roster's epoch began. It must believe none of the old roster beyond that, even with a lower number than the peer's.
func TestAttackByAForgedCheckpointJustBehindTheNewest(t *testing.T) {
	play(t, usual(13, followers), func(w *world) {
		w.await(w.absent)
		claim, victim := w.claimed("a.ark"), w.at(1)
		victim.switchOff()
		f := w.retire(setOf(4), w.forge(claim.Name, claim))
		w.pass(20 * time.Second)
		f.isolate(victim)
		victim.off = false
		victim.crash(0)
		w.until(func() bool { return victim.node != nil })
		truth := w.at(0).ledger.Checkpoint()
		must(0, victim.verifier.Follow(w.at(0).verifier.Changes(1)...))
		victim.turn(0, func() { must(0, victim.receive(0, &wire.Checkpoint{Certified: truth}, true)) })
		w.pass(10 * ms)

		number := truth.Number - 1
		w.assume(number > truth.Certificate.Members[0].Header.Epoch)
		delete(w.referee.checkpoints, place{number: number})
		f.show(f.forgeUnderFirstRoster(number, epoch.Epoch{Number: number, Roster: 2}), 3, victim)
		if victim.ledger.Newest(claim.Slot().Name).Slot.Version > claim.Version {
			w.violate("the ledger of %v holds a transfer that the owner never signed", victim)
		}
	})
}

// An operator that had heard of no change has been led into a forged epoch of the last roster but one. It is then shown the change,
// and a checkpoint under the new roster with a lower number than its own. That proves its own to be false.
func TestAnOperatorThatIsDeceivedUnderTheLastRosterButOneRecovers(t *testing.T) {
	play(t, usual(13, followers), func(w *world) {
		w.await(w.absent)
		claim := w.claimed("a.ark")
		f, victim := w.retire(setOf(4), w.forge(claim.Name, claim)), w.at(1)
		f.seats = append(f.seats, 7, 8, 10, 11) // These have heard of no change either.
		f.admit(victim)
		w.referee.forgive(victim)
		w.referee.epochs[0] = slices.DeleteFunc(w.referee.epochs[0], func(e uint64) bool { return e == forgedEpoch })
		delete(w.referee.landed, record.Slot{Name: claim.Slot().Name, Version: 2})
		w.network.heal()
		w.pass(30 * time.Second)
		if s := victim.node.Statement(new(cert.Question)); s != nil && victim.ledger.Newest(claim.Slot().Name).Digest != claim.Digest() {
			w.violate("%v has heard its peers for 30 s, and vouches under roster %d from a forged ledger", victim, s.Roster)
		}
		w.await(w.absent)
	})
}
