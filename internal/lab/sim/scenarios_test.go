package sim

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// These scenarios show what the core promises of ordinary trouble. Their limits of time are on the virtual clock.

// keepWriting has an owner write a name's versions one after another, and another claim names, until the returned function is called.
func keepWriting(w *world) (stop func()) {
	stopped := false
	var write func()
	write = func() {
		if !stopped {
			w.insist(w.sign("busy.ark", w.referee.newest[record.HashName("busy.ark")]))
			w.insist(w.sign(w.coin(w.IntN(w.shards)), nil))
			w.after(400*ms, write)
		}
	}
	write()
	return func() { stopped = true }
}

func TestASeatChangesHandsInTwoShardsBesideFourSilentLiars(t *testing.T) {
	s := usual(13, leaders)
	s.shards = 2
	play(t, s, func(w *world) {
		w.adversary.silence()
		w.await(w.absent)
		stop, old := keepWriting(w), w.at(1)
		w.pass(2 * time.Second)
		w.inTime(10*time.Second, "the change", func() {
			w.changeRosterAndCall(1)
			w.until(func() bool { return !old.seated() })
			w.await(w.absent)
		})
		stop()
		w.settle()
		if old.status().State != wire.Retired {
			w.violate("%v does not know that it has retired", old)
		}
	})
}

func TestAWipedOperatorReturnsBesideThreeSilentLiars(t *testing.T) {
	attack(t, setOf(0, 3, 6), func(w *world) {
		stop := keepWriting(w)
		w.pass(2 * time.Second)
		w.at(1).replaceDisk(faultfs.NewMemory())
		w.inTime(10*time.Second, "the return", func() { w.await(w.absent) })
		stop()
		w.settle()
	})
}

func TestUpdatesAreCertifiedWhileTheLeaderDecidesNothing(t *testing.T) {
	attack(t, followers, func(w *world) {
		newest := w.claimed("a.ark")
		mend := w.drop(func(_, _ *machine, m wire.Message) bool { return is[*wire.Proposal](m) })
		for range 30 {
			newest = w.sign(newest.Name, newest)
			w.inTime(300*ms, "an update", func() { w.mustWin(w.submit(newest, setOf(1))) })
		}
		w.assume(w.at(1).status().View > 0)
		mend()
		w.settle()
	})
}

func TestRivalUpdatesEndWithOneWinner(t *testing.T) {
	attack(t, followers, func(w *world) {
		claim := w.claimed("a.ark")
		for seat := range w.honest().Seats() {
			w.patient = append(w.patient, w.submit(w.sign(claim.Name, claim), setOf(seat)))
		}
		w.inTime(3*time.Second, "the race", func() { w.await(w.unanswered) })
		w.settle()
	})
}

// Five of the honest have good shares of an envelope, so it never becomes due. Its client is told so, and the operators
// get rid of it.
func TestATallyThatCannotFinishLapses(t *testing.T) {
	attack(t, followers, func(w *world) {
		c := w.newClient(w.sign("a.ark", nil))
		c.envelope = w.spoil(c.envelope, setOf(0, 2, 4, 5))
		c.send(setOf(1))
		w.pass(time.Second)
		w.assume(w.at(1).status().Waiting == 1)
		w.demandTidiness()
		if w.at(1).status().Waiting != 0 || len(w.referee.owed) > 0 {
			w.violate("the envelope has been opened, or its client still waits")
		}
	})
}

// An operator that is needed for every quorum loses its power at one step of its disk after another, in a run with claims, updates
// and a change of roster. The step itself may or may not take effect.
func TestARestartAtEveryStep(t *testing.T) {
	t.Parallel()
	const shares = 8
	for _, seat := range []int{0, 2} { // the leader, and a follower
		var steps int
		perform(t, usual(4, setOf(3)), func(w *world) { steps = restartAt(w, seat, 0) })
		for share := range shares {
			t.Run(fmt.Sprintf("seat %d, share %d", seat, share), func(t *testing.T) {
				t.Parallel()
				for step := 1 + share; step <= steps && !t.Failed(); step += shares {
					perform(t, usual(4, setOf(3)), func(w *world) {
						restartAt(w, seat, step)
						w.assume(w.result.Counts["disk failures"] == 1)
					})
				}
			})
		}
	}
}

// restartAt returns how many steps the operator's disk has taken, not counting the last moment's.
func restartAt(w *world, seat, step int) (steps int) {
	w.adversary.silence()
	w.await(w.absent)
	disk, claim := w.at(seat).disk, w.sign("a.ark", nil)
	before := disk.Steps()
	disk.FailStep(step, faultfs.Failure(step%3 == 0))
	w.mustWin(w.insist(claim))
	w.changeRosterAndCall(1)
	w.mustWin(w.insist(w.sign(claim.Name, claim)))
	for range 2 {
		w.await(w.unanswered)
		w.await(w.absent)
		w.await(w.referee.unsaved)
		steps = cmp.Or(steps, disk.Steps()-before)
		w.pass(10 * ms)
	}
	w.referee.audit()
	return steps
}

// An operator is switched off while all its peers are replaced. None of the keys of the epoch that it remembers will ever answer.
func TestAnOperatorOutlastsAllItsPeers(t *testing.T) {
	play(t, usual(4, 0), func(w *world) {
		w.await(w.absent)
		sleeper := w.at(3)
		sleeper.switchOff()
		for seat := range 3 {
			old := w.at(seat)
			w.changeRosterAndCall(seat)
			w.await(w.unanswered)
			w.await(w.absent)
			old.switchOff()
		}
		sleeper.off = false
		sleeper.crash(0)
		w.settle()
	})
}

// A new leader is spared the reports that its heartbeats show, so they must show them.
func TestHeartbeatsCountTheReportsThatHaveBeenHeard(t *testing.T) {
	play(t, usual(4, 0), func(w *world) {
		var heard uint64
		w.drop(func(from, _ *machine, m wire.Message) bool {
			if p, ok := m.(*wire.Heartbeat); ok && from.seat == 1 {
				heard = p.Heard[2]
			}
			return false
		})
		w.claimed("a.ark")
		if w.pass(time.Second); heard == 0 {
			w.violate("seat 1 has not said that it has heard seat 2")
		}
	})
}
