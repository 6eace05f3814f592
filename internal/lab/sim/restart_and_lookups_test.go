package sim

import (
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/knownbug"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/net/wire"
)

// Liars who give no statement for a name make its readers need all nine honest operators. One of those restarts. The liars send heartbeats as if
// they could end the epoch without it, and do nothing more. A lookup is refused after five seconds.
func TestARestartedOperatorVouchesWithinALookupsTimeBesideLiars(t *testing.T) {
	restartBesideLiars(t, 20*ms)
}

func TestARestartedOperatorVouchesWithinALookupsTimeOnLongLinks(t *testing.T) {
	restartBesideLiars(t, 120*ms)
}

func restartBesideLiars(t *testing.T, latency time.Duration) {
	attack(t, followers, func(w *world) {
		w.network.latency = latency
		w.claimed("a.ark")
		victim, epoch := w.at(1), w.at(0).status().Epoch
		victim.crash(0)
		w.until(func() bool { return victim.node != nil })
		for serial := range uint64(25) {
			for liar := range followers.Seats() {
				w.tell(w.honest(), liar, &wire.Heartbeat{Run: 1, Serial: serial + 1, Remembers: true, Live: true, Roster: 1, Epoch: epoch})
			}
			w.pass(200 * ms)
		}
		if !victim.answers() {
			w.violate("%v still gives no statement, %v after its start", victim, 5*time.Second)
		}
	})
}

// Each of its leaps takes so long that a busy shard is far ahead again. Once the shard cannot go on without it, nobody can let it in.
func TestAWipedOperatorWithASlowDiskIsLetBackInBeforeItIsNeeded(t *testing.T) {
	play(t, usual(13, followers), func(w *world) {
		w.await(w.absent)
		slow, stop := w.at(1), keepWriting(w)
		slow.crash(0) // In its first life, an empty ledger is enough to ask from.
		w.until(slow.answers)
		slow.leapTakes = 5 * time.Second
		slow.replaceDisk(faultfs.NewMemory())
		w.pass(time.Minute)
		stop()
		w.adversary.silence()
		w.await(w.absent)
		w.claimed("a.ark")
	})
}

// Here the shard does not need the operator, and so does not wait for it.
func TestAWipedOperatorWithASlowDiskReturnsToABusyShard(t *testing.T) {
	knownbug.Parallel(t)
	knownbug.Expect(t, "slow-disk-stays-behind", "takes no part")
	play(t, usual(13, 0), func(w *world) {
		w.until(func() bool { return w.absent() == "" })
		slow := w.at(1)
		keepWriting(w)
		w.pass(2 * time.Second)
		slow.leapTakes = 5 * time.Second
		slow.replaceDisk(faultfs.NewMemory())
		w.await(w.absent)
	})
}

func TestANewcomerDoesNotVouchForTheEmptyLedgerThatItStartsWith(t *testing.T) {
	attack(t, followers, func(w *world) {
		w.changeRoster(1, true)
		newcomer := w.machines[len(w.machines)-1]
		w.until(func() bool { return newcomer.node != nil })
		w.assume(newcomer.ledger.Checkpoint().Number == 0 && !newcomer.node.Stats().Lost)
		if newcomer.node.Stats().Whole {
			w.violate("%v would say that nothing has happened", newcomer)
		}
	})
}
