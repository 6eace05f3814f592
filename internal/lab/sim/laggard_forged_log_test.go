package sim

import (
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

// largest is the greatest integer that can be encoded.
const largest = 1<<53 - 1

// forgeForALaggard cuts one operator off through five changes of key, and lets those keys and the liars show it something. The shard must
// go on afterwards, though it needs that operator, and the eight others could not let it back in.
func forgeForALaggard(t *testing.T, show func(f *forger, victim *machine)) {
	play(t, usual(13, followers), func(w *world) {
		w.await(w.absent)
		claim, victim := w.claimed("a.ark"), w.at(1)
		w.pass(2 * time.Second)
		w.network.isolate(victim.seat)
		w.pass(time.Second)
		victim.off, victim.exposed = true, true // It runs on, and the script does not wait for it.
		f := w.retire(setOf(4, 5, 7, 8, 10), w.forge(claim.Name, claim))
		victim.off = false
		w.assume(victim.verifier.Roster().Version() == 1 && victim.status().State == wire.Live)
		w.adversary.silence()
		show(f, victim)
		w.pass(time.Second)
		w.network.heal()
		w.claimed("b.ark")
	})
}

// firstEpochQuorum returns the forger's nine votes for an entry, in the epoch in which the laggard was cut off.
func (f *forger) firstEpochQuorum(e cert.Entry) *cert.Quorum {
	var votes []cert.Signed
	for _, seat := range f.seats {
		votes = append(votes, f.adversary.say(cert.Header{Roster: 1}, seat, e).Signed(0))
	}
	return ballot.Assemble(votes, e, f.size)
}

// decideForALaggard has the forger decide the laggard's next block, which has one report.
func decideForALaggard(t *testing.T, report func(w *world, victim *machine, parent *wire.Block) *wire.Report) {
	forgeForALaggard(t, func(f *forger, victim *machine) {
		parent := f.referee.blocks[f.referee.decided[place{number: victim.status().Height}]]
		b := &wire.Block{Height: parent.Height + 1, Parent: parent.Digest(), Next: parent.Next, Reports: []*wire.Report{report(f.world, victim, parent)}}
		b.Next[b.Reports[0].Seat()]++
		decision := f.firstEpochQuorum(cert.Entry{Kind: cert.KindCommit, Number: b.Height, Digest: b.Digest()})
		f.adversary.tell(victim, 3, &wire.Blocks{Decision: decision, Blocks: []*wire.Block{b}})
	})
}

func TestALaggardKeepsItsMemoryThoughAForgedBlockHasAHeaderInItsName(t *testing.T) {
	decideForALaggard(t, func(_ *world, victim *machine, parent *wire.Block) *wire.Report {
		unsigned := &cert.Header{Roster: 1, Seat: victim.seat, Number: 1 << 30, Count: 1}
		return &wire.Report{Number: parent.Next[victim.seat], Member: cert.Member{Header: unsigned}}
	})
}

func TestALaggardOutlivesAForgedBlockWhoseReportIsOutOfOrder(t *testing.T) {
	decideForALaggard(t, func(w *world, _ *machine, parent *wire.Block) *wire.Report {
		return w.report(cert.Header{Roster: 1}, 3, wire.Report{Number: parent.Next[3] + 5}).Reports[0]
	})
}

func TestALaggardOutlivesForgedComplaintsOfTheLastView(t *testing.T) {
	t.Parallel()
	for name, view := range map[string]uint64{"the last view": largest, "control": largest - 100} {
		t.Run(name, func(t *testing.T) {
			forgeForALaggard(t, func(f *forger, victim *machine) {
				e := cert.Entry{Kind: cert.KindComplaint, Round: view}
				f.adversary.tell(victim, 3, &wire.NewView{Complaints: f.firstEpochQuorum(e)})
			})
		})
	}
}

func TestALaggardOutlivesAForgedStateWithTheLargestNumbers(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(s *executor.State){
		"reports": func(s *executor.State) { s.Log.Next[1] = largest },
		"height":  func(s *executor.State) { s.Log.Height = largest },
		"view":    func(s *executor.State) { s.Log.View = largest },
		"leader":  func(s *executor.State) { s.Epoch.FirstLeader = 15 },
		"control": func(*executor.State) {},
	} {
		t.Run(name, func(t *testing.T) {
			forgeForALaggard(t, func(f *forger, victim *machine) {
				state := &executor.State{Epoch: epoch.Epoch{Number: forgedEpoch, Roster: 1}, Ended: forgedEpoch + 5}
				spoil(state)
				m := f.snapshot(state.Ended, state.Epoch)
				m.ExecutorState = codec.Append(nil, state)
				executor.Bind(&m.Checkpoint.Checkpoint, m.ExecutorState)
				m.Checkpoint.Certificate = f.quorum(m.Checkpoint.Entry())
				f.show(m, 3, victim)
				f.pass(time.Second)
				f.assume(name != "control" || victim.status().Epoch == forgedEpoch)
				for liar := range followers.Seats() { // Its receipt for each goes into a report.
					f.adversary.tell(victim, liar, &wire.Bundle{Epoch: forgedEpoch, Seat: liar, Updates: []*record.Record{f.sign(f.coin(0), nil)}})
					f.pass(300 * ms)
				}
			})
		})
	}
}

// The laggard is made the leader of view 1, and must extend a lock at the greatest height that can be encoded.
func TestALaggardOutlivesAForgedLockAtTheLastHeight(t *testing.T) {
	t.Parallel()
	for name, height := range map[string]uint64{"the last height": largest, "control": largest - 100} {
		t.Run(name, func(t *testing.T) {
			forgeForALaggard(t, func(f *forger, victim *machine) {
				f.adversary.tell(victim, 3, &wire.NewView{Complaints: f.firstEpochQuorum(cert.Entry{Kind: cert.KindComplaint})})
				f.pass(100 * ms)
				f.assume(victim.status().Leader == victim.seat)
				b := &wire.Block{Height: height}
				lock := f.firstEpochQuorum(cert.Entry{Kind: cert.KindPrepare, Number: b.Height, Digest: b.Digest()})
				for _, seat := range f.seats {
					leave := &wire.Leave{View: 1, Lock: lock}
					leave.Member = f.adversary.say(cert.Header{Roster: 1}, seat, leave.Entry()).Signed(0).Member
					f.adversary.tell(victim, 3, leave)
				}
				f.pass(100 * ms)
				f.adversary.tell(victim, 3, &wire.Blocks{Blocks: []*wire.Block{b}})
			})
		})
	}
}
