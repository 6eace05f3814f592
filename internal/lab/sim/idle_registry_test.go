package sim

import (
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/net/wire"
)

// rest lets a minute pass, and demands that the operators said little in its second half, but that the log went on.
func (w *world) rest() {
	w.pass(30 * time.Second)
	m, heartbeats := w.at(2), 0
	before := m.status()
	w.network.drops = func(from, to *machine, message wire.Message) bool {
		if from == m && to == w.at(3) && is[*wire.Heartbeat](message) {
			heartbeats++
		}
		return false
	}
	w.pass(30 * time.Second)
	w.network.drops = nil
	after := m.status()
	if made := after.Checkpoint.Number - before.Checkpoint.Number; made < 4 || made > 6 || heartbeats > 50 || after.View != before.View || after.Present != w.size.All() {
		w.violate("at rest there were %d checkpoints, %d heartbeats and %d changes of view, with %v present", made, heartbeats, after.View-before.View, after.Present)
	}
}

// quickly demands that a claim has its outcome, and then is in every ledger, as soon as in a registry that is busy.
func (w *world) quickly(name string) {
	c := w.newClient(w.sign(name, nil))
	c.send(setOf(2))
	w.inTime(400*ms, "the claim", func() { w.mustWin(c) })
	w.inTime(time.Second, "its checkpoint", func() { w.await(w.referee.unsaved) })
}

func TestARestDelaysNothing(t *testing.T) {
	play(t, usual(13, 0), func(w *world) {
		w.await(w.absent)
		w.quickly("busy.ark")
		w.rest()
		w.quickly("rested.ark")

		w.rest()
		w.at(0).crash(10 * time.Second)
		w.inTime(2*time.Second, "replacing a dead leader", func() { w.until(func() bool { return w.at(2).status().View == 1 }) })
		c := w.newClient(w.sign("led.ark", nil))
		c.send(setOf(2))
		w.inTime(500*ms, "a claim under the next", func() { w.mustWin(c) })
	})
}

// A request wakes the shard, since a rejoin takes two checkpoints.
func TestASeatRejoinsAgainAndAgainAtRest(t *testing.T) {
	s := usual(4, 0)
	s.rules.RejoinCheckpoints = 10
	play(t, s, func(w *world) {
		w.await(w.absent)
		w.rest()
		for range 6 {
			w.at(1).replaceDisk(faultfs.NewMemory())
			w.inTime(3*time.Second, "the return", func() { w.await(w.absent) })
		}
	})
}
