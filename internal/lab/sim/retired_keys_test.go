package sim

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/core/ballot"
	"github.com/ark-registry/ark/internal/core/epoch"
	"github.com/ark-registry/ark/internal/core/executor"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// Some operators are replaced, one at a time, and their keys leak once every honest operator has left their last epochs. An
// operator that then loses its disk knows only the first roster, in which those keys and the liars' are a quorum. They show it a
// ledger in which a name is stolen, and it signs the checkpoint after that. This signature is the fifth of a seated key. It must not
// make the operators who are up to date leave their own ledgers for that one.
func TestAttackWithRetiredKeysOnOperatorsThatAreUpToDate(t *testing.T) {
	t.Parallel()
	t.Run("four liars and one lost disk", func(t *testing.T) { stealByRetiredKeys(t, followers, setOf(4, 5, 7, 8, 10), 1) })
	t.Run("three liars and two lost disks in turn", func(t *testing.T) {
		stealByRetiredKeys(t, setOf(3, 6, 9), setOf(4, 5, 7, 8, 10, 12), 1, 2)
	})
}

func stealByRetiredKeys(t *testing.T, liars, retired roster.Set, victims ...int) {
	play(t, usual(13, liars), func(w *world) {
		w.await(w.absent)
		claim := w.claimed("a.ark")
		f := w.retire(retired, w.forge(claim.Name, claim))

		var signed []cert.Signed
		var bait *wire.Snapshot
		for _, seat := range victims {
			victim := w.at(seat)
			vote, snapshot := f.deceive(victim)
			signed, bait = append(signed, vote), snapshot

			f.restore(victim) // So with three liars there are never more than four faults.
		}

		// Every honest operator now takes part under the newest roster. A liar shows them that checkpoint.
		bait.Checkpoint.Certificate = f.quorum(bait.Checkpoint.Entry(), signed...)
		f.show(bait, 3, w.machines...)
		w.pass(20 * time.Second)

		var misled roster.Set
		for _, m := range w.serving() {
			if m.ledger.Newest(claim.Slot().Name).Digest != claim.Digest() {
				misled = misled.With(m.seat)
			}
		}
		if misled != 0 {
			w.violate("the ledgers of the honest seats %013b hold a transfer that the owner never signed, and %s",
				misled, cmp.Or(w.unreadable(claim.Name), "a reader with the newest roster takes it for fresh"))
		}
		w.settle()
	})
}

// What an operator has signed in a forged epoch must not let a liar take its memory away at will, once it has rejoined in earnest.
func TestAttackWithAHeaderFromAForgedEpoch(t *testing.T) {
	play(t, usual(13, followers), func(w *world) {
		w.await(w.absent)
		claim := w.claimed("a.ark")
		f, victim := w.retire(setOf(4, 5, 7, 8, 10), w.forge(claim.Name, claim)), w.at(1)
		vote, _ := f.deceive(victim)
		f.restore(victim)
		w.adversary.tell(victim, 3, &wire.Heartbeat{Run: 2, Serial: 1, Headers: []*cert.Header{vote.Header}})
		if w.pass(10 * ms); victim.node.Stats().Lost {
			w.violate("%v has lost its memory on being shown a header of roster %d", victim, vote.Header.Roster)
		}
	})
}

// No disk need be lost. An operator whose file of rosters is damaged knows only the first roster too, but its write-ahead log shows
// that it has long left that roster's epochs.
func TestAttackWithRetiredKeysOnADamagedFileOfRosters(t *testing.T) {
	play(t, usual(13, followers), func(w *world) {
		w.await(w.absent)
		claim := w.claimed("a.ark")
		f, victim := w.retire(setOf(4, 5, 7, 8, 10), w.forge(claim.Name, claim)), w.at(1)
		f.isolate(victim)
		disk := victim.disk.Clone()
		disk.Flip("rosters", 600)
		victim.replaceAndVouch(disk)
		w.until(func() bool { return victim.node != nil })
		w.assume(victim.verifier.Roster().Version() == 1 && !victim.node.Stats().Lost)
		f.show(f.snapshot(forgedEpoch, epoch.Epoch{Number: forgedEpoch, Roster: 1}), 3, victim)
		if victim.ledger.Newest(claim.Slot().Name).Digest != claim.Digest() {
			w.violate("the ledger of %v holds a transfer that the owner never signed", victim)
		}
	})
}

// A forger holds a quorum of the first roster's keys, and a ledger that has one record more than the true one.
type forger struct {
	*world
	seats  []int // whose first keys it holds; those that are still seated come first
	ledger *ledger.Ledger
}

// forgedEpoch is far above any that the registry has reached.
const forgedEpoch = 1_000_000

// retire replaces some operators, and waits each time until all the honest have begun the next epoch.
func (w *world) retire(seats roster.Set, extra *record.Record) *forger {
	for seat := range seats.Seats() {
		outgoing := w.at(seat)
		w.changeRoster(seat, true)
		w.await(w.unanswered)
		w.await(w.absent)
		w.assume(outgoing.ousted())
		outgoing.switchOff()
	}
	w.await(w.referee.unsaved)
	f := &forger{world: w, seats: slices.AppendSeq(slices.Collect(w.liars.Seats()), seats.Seats())}
	f.ledger = must(ledger.Open(w.at(0).disk.Clone(), w.at(0).verifier, 0))
	must(0, f.ledger.Commit(must(f.ledger.Prepare([]*record.Record{extra})), nil))
	return f
}

// quorum completes some votes under the first roster.
func (f *forger) quorum(e cert.Entry, votes ...cert.Signed) *cert.Quorum {
	for _, seat := range f.seats {
		votes = append(votes, f.adversary.say(cert.Header{Roster: 1, Epoch: forgedEpoch}, seat, e).Signed(0))
	}
	return ballot.Assemble(votes, e, f.size)
}

// snapshot makes up a checkpoint of the forger's ledger.
func (f *forger) snapshot(number uint64, e epoch.Epoch) *wire.Snapshot {
	m := &wire.Snapshot{Checkpoint: &cert.CertifiedCheckpoint{Checkpoint: f.ledger.Checkpoint().Checkpoint}}
	m.ExecutorState = codec.Append(nil, &executor.State{Epoch: e, Ended: number})
	k := m.Checkpoint
	k.Number = number
	executor.Bind(&k.Checkpoint, m.ExecutorState)
	k.Certificate = f.quorum(k.Entry())
	return m
}

// show has a liar send some machines a snapshot, and serve the pages to those that ask for them.
func (f *forger) show(m *wire.Snapshot, liar int, to ...*machine) {
	asked := map[*machine]uint64{}
	for _, machine := range to {
		if machine.node != nil {
			asked[machine] = machine.node.Stats().Resumptions
		}
	}
	for range 10 {
		for _, machine := range to {
			f.adversary.tell(machine, liar, m)
		}
		f.pass(50 * ms)
		for _, machine := range to {
			if k := &m.Checkpoint.Checkpoint; machine.node != nil && machine.node.Stats().Resumptions > asked[machine] && machine.ledger.Held() < k.Pages {
				first := machine.ledger.Held()
				pages := must(ledger.Verify(k, first, f.ledger.Pages(&wire.GetPages{First: first, Count: k.Pages, Size: k.Pages})))
				if err := machine.ledger.Extend(pages); !errors.Is(err, ledger.ErrExcluded) {
					must(0, err)
				}
			}
		}
	}
}

// isolate lets an operator hear only what the script tells it.
func (f *forger) isolate(victim *machine) {
	for seat := range int(f.size) {
		f.network.blocked[seat] = setOf(victim.seat)
	}
	f.network.blocked[victim.seat] = f.size.All()
}

// admit wipes an operator's disk, keeps its honest peers from it, and grants its request to rejoin.
func (f *forger) admit(victim *machine) {
	f.isolate(victim)
	victim.replaceDisk(faultfs.NewMemory())
	var request *wire.Rejoin
	f.adversary.eavesdrop = func(m wire.Message) {
		if p, ok := m.(*wire.Heartbeat); ok && p.Rejoin != nil && p.Rejoin.Seat == victim.seat {
			request = p.Rejoin
		}
	}
	f.until(func() bool { return request != nil })
	granted := epoch.Epoch{Number: forgedEpoch, Roster: 1}
	granted.Rejoins[victim.seat] = epoch.Rejoin{Nonce: request.Nonce, Granted: forgedEpoch}
	f.show(f.snapshot(forgedEpoch+uint64(victim.seat), granted), 3, victim)
	f.assume(victim.status().State == wire.Live)
}

// disregard has the referee forget what an operator has said in the forged epoch, and what its ledger has held there.
func (f *forger) disregard(victim *machine) {
	f.referee.forgive(victim)
	f.referee.epochs[0] = slices.DeleteFunc(f.referee.epochs[0], func(e uint64) bool { return e == forgedEpoch })
	maps.DeleteFunc(f.referee.landed, func(_ record.Slot, checkpoint uint64) bool { return checkpoint >= forgedEpoch })
}

// restore gives an operator an empty disk again, and this time lets it catch up.
func (f *forger) restore(victim *machine) {
	victim.replaceDisk(faultfs.NewMemory())
	f.disregard(victim)
	victim.lost = true
	f.network.heal()
	f.await(f.absent)
}

// deceive has an operator that has lost its disk sign a checkpoint of the forger's ledger, at which the second roster takes over.
func (f *forger) deceive(victim *machine) (vote cert.Signed, _ *wire.Snapshot) {
	f.admit(victim)
	const number = forgedEpoch + 100
	closing := epoch.Epoch{Number: forgedEpoch, Roster: 1, Changing: f.size.All(), Done: f.size.All()}

	// After a restart it looks for no grant, so every victim can be led to the same checkpoint.
	victim.crash(0)
	f.until(func() bool { return victim.node != nil })
	for _, seat := range f.seats {
		victim.turn(0, func() {
			f.assume(victim.receive(seat, &wire.Heartbeat{Run: 1, Serial: 1, Remembers: true, Roster: 1, Checkpoint: 1}, true) == nil)
		})
	}
	f.show(f.snapshot(number, closing), 3, victim)
	f.until(func() bool { return victim.status().State == wire.Live })
	f.assume(victim.ledger.Checkpoint().Number == number)

	last := &wire.Block{Epoch: forgedEpoch, Height: 1}
	decision := f.quorum(cert.Entry{Kind: cert.KindCommit, Number: 1, Digest: last.Digest()})
	f.adversary.eavesdrop = func(m wire.Message) {
		if b, ok := m.(*wire.Batch); ok && b.Header.Epoch == forgedEpoch && says(m, cert.KindCheckpoint) {
			vote = b.Signed(slices.IndexFunc(b.Entries, func(e cert.Entry) bool { return e.Kind == cert.KindCheckpoint }))
		}
	}
	f.adversary.tell(victim, 3, &wire.Heartbeat{Run: 1, Serial: 2, Live: true, Remembers: true, Roster: 1, Epoch: forgedEpoch})
	f.adversary.tell(victim, 3, &wire.Blocks{Decision: decision, Blocks: []*wire.Block{last}})
	f.until(func() bool { return vote.Header != nil })

	// The forger can work out what it has signed.
	m := &wire.Snapshot{ExecutorState: codec.Append(nil, &executor.State{Epoch: closing.Next(epoch.Moment{Checkpoints: number + 1}, 0, f.size), Ended: number + 1})}
	m.Checkpoint = &cert.CertifiedCheckpoint{Checkpoint: must(victim.ledger.Prepare(nil)).Checkpoint}
	executor.Bind(&m.Checkpoint.Checkpoint, m.ExecutorState)
	f.assume(vote.Entry == m.Checkpoint.Entry())
	return vote, m
}
