package sim

import (
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/core/epoch"
	"github.com/ark-registry/ark/internal/core/executor"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/net/wire"
)

// Five keys have been retired, so the adversary has nine of the first roster and eight of the second. An honest operator loses its disk
// and its rosters, and the nine let it into a forged epoch of the second roster. There its own vote is the ninth, and it ends that
// epoch in favour of the third, under the number that the true one had. It then signs another batch under a number that it has used.
func TestAttackByFramingAnOperatorWithItsOwnVote(t *testing.T) {
	play(t, usual(13, followers), func(w *world) {
		w.await(w.absent)
		victim := w.at(1)
		var genuine *cert.Header
		for _, seat := range []int{4, 5, 7, 8, 10} {
			w.changeRoster(seat, true)
			w.await(w.unanswered)
			w.await(w.absent)
			if w.adversary.inherit(); victim.inForce == 3 {
				genuine = victim.batches[place{epoch: victim.last.Epoch, number: 2}]
			}
		}
		changes := w.referee.changes()
		victim.exposed = true
		w.network.isolate(victim.seat)
		victim.replaceDisk(faultfs.NewMemory())
		w.until(func() bool { return w.adversary.requests[victim] != nil })

		// The forged state lacks only one report of done.
		second := cert.Header{Roster: 2, Epoch: genuine.Epoch - 1}
		closing := epoch.Epoch{Number: second.Epoch, Roster: 2, FirstLeader: 3, Changing: w.size.All(), Done: setOf(0, 2, 4, 5, 6, 7, 8, 9)}
		closing.Rejoins[victim.seat] = epoch.Rejoin{Nonce: w.adversary.requests[victim].Nonce, Granted: 1}
		leadTo := func(e epoch.Epoch) *wire.Snapshot {
			s := &wire.Snapshot{ExecutorState: codec.Append(nil, &executor.State{Epoch: e, Ended: e.Number})}
			s.Checkpoint = &cert.CertifiedCheckpoint{Checkpoint: cert.Checkpoint{Number: e.Number, Fold: executor.Hash(s.ExecutorState)}}
			s.Checkpoint.Certificate = w.adversary.certify(cert.Header{Roster: 1}, s.Checkpoint.Entry())
			w.referee.noteForgery(s)
			for victim.ledger.Checkpoint().Number < e.Number {
				w.adversary.tell(victim, 3, s)
				w.pass(100 * ms)
			}
			return s
		}
		leadTo(epoch.Epoch{Number: 1, Roster: 1, Rejoins: closing.Rejoins}) // It would take no grant from the end of a roster.
		w.until(func() bool { return !victim.status().Unproven })
		s := leadTo(closing)
		w.adversary.tell(victim, 3, &wire.Rosters{Changes: changes[:1]})
		w.pass(100 * ms)
		for seat := range w.adversary.seatsIn(w.referee.rosters[1]).Seats() {
			w.adversary.tell(victim, seat, &wire.Heartbeat{Run: 2, Serial: 1, Roster: 2, Epoch: second.Epoch, Outset: s.Checkpoint.Digest()})
		}
		w.until(victim.answers)

		// The eight say whatever it says.
		var framed *cert.Header
		w.adversary.eavesdrop = func(message wire.Message) {
			b, _ := message.(*wire.Batch)
			if b == nil || b.Header.Seat != victim.seat {
				return
			}
			if b.Header.Roster == 3 && b.Header.Number == genuine.Number {
				framed = b.Header
			}
			for _, e := range b.Entries {
				w.adversary.completed[e.Digest] = true
			}
			for seat := range w.adversary.seatsIn(w.referee.rosters[1]).Seats() {
				w.adversary.tell(victim, seat, w.adversary.say(second, seat, b.Entries...))
			}
		}
		w.adversary.tell(victim, 3, &wire.Heartbeat{Run: 1, Serial: 1, Live: true, Roster: 2, Epoch: second.Epoch})
		last := &wire.Block{Epoch: second.Epoch, Height: 1, Reports: w.report(second, 3, wire.Report{Done: true}).Reports}
		last.Next[3] = 1
		w.adversary.tell(victim, 3, &wire.Proposal{Block: last})
		w.adversary.tell(victim, 3, w.adversary.say(second, 3, cert.Entry{Kind: cert.KindPrepare, Number: 1, Digest: last.Digest()}))
		w.until(func() bool { return victim.status().State != wire.Live })
		w.adversary.tell(victim, 3, &wire.Rosters{Changes: changes[:2]})
		w.until(func() bool { return victim.node.Roster().Version() == 3 })
		w.pass(100 * ms)
		gathered := &wire.Heartbeat{Run: 1, Serial: 2, Live: true, Roster: 3, Epoch: genuine.Epoch, Outset: victim.ledger.Checkpoint().Digest()}
		for seat := range w.size.All().Without(victim.seat).Seats() { // The adversary has only seven of these, and is given the rest.
			victim.turn(0, func() { victim.node.Receive(seat, gathered) })
		}
		w.until(func() bool { return framed != nil })
		w.adversary.eavesdrop = nil

		e := &cert.Evidence{A: cert.Signed{Member: cert.Member{Header: genuine}}, B: cert.Signed{Member: cert.Member{Header: framed}}}
		w.assume(genuine.Contradicts(framed))
		w.tell(w.honest(victim.seat), 3, &wire.Evidence{Cases: []*cert.Evidence{e}})
		if w.pass(time.Second); w.at(0).status().Convicted.Has(victim.seat) {
			w.violate("every honest operator holds evidence against an honest one: %v", e)
		}
	})
}
