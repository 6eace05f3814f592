package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/wire"
)

// In these scenarios an operator's disk is from before a change of roster, so it does not know the keys of some of its peers.

// oust gives a liar's seat to an honest newcomer, and waits until every operator that is running has reached the new epoch.
func (w *world) oust(seat int) {
	w.changeRosterAndCall(seat)
	w.await(w.unanswered)
	w.await(func() string {
		for _, m := range w.serving() {
			if m.node != nil && m.inForce != w.referee.roster().Version() {
				return m.String() + " has not reached the new roster"
			}
		}
		return ""
	})
}

// An operator is down for some checkpoints, at the end of which liars are replaced. The other liars help with that and then fall
// silent. With a trap, one of them keeps showing the laggard a true snapshot that is old, and whose pages are beside the point.
func TestALaggardMissesCheckpointsAndChangesOfRoster(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		missed uint64
		ousted []int
		trap   bool
	}{{2, []int{3}, false}, {8, []int{3, 6}, false}, {20, []int{3}, false}, {20, []int{3}, true}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			play(t, usual(13, followers), func(w *world) {
				w.await(w.absent)
				laggard, peer := w.at(1), w.at(2)
				laggard.crash(time.Hour)
				stop := keepWriting(w)
				w.until(func() bool { return peer.checkpoint >= c.missed-1 })
				old := peer.snapshot()
				w.until(func() bool { return peer.checkpoint >= c.missed })
				for _, seat := range c.ousted {
					w.oust(seat)
				}
				stop()
				w.adversary.silence()

				laggard.crash(0)
				for end := w.now + 3*time.Second; c.trap && w.now < end; w.pass(10 * ms) {
					w.tell(setOf(laggard.seat), 9, old)
				}
				w.inTime(20*time.Second, "the return", func() { w.await(w.absent) })
				w.settle()
				w.blackout()
				w.settle()
			})
		})
	}
}

// An operator is down while liars are replaced, and then every key of the first roster leaks. The operator comes back, learns of
// the changes, and is shown an invented checkpoint before any true one.
func TestAttackOnALaggardWithRetiredKeys(t *testing.T) {
	play(t, usual(4, setOf(3)), func(w *world) {
		w.claimed("a.ark")
		laggard := w.at(2)
		invented := *laggard.ledger.Checkpoint()
		laggard.crash(time.Hour)
		w.oust(0)
		w.oust(1)
		w.adversary.silence()

		invented.Number += 1000
		invented.Certificate = &cert.Quorum{Entry: invented.Entry()}
		for _, seat := range []int{0, 1, 3} {
			said := w.adversary.say(cert.Header{Roster: 1}, seat, invented.Entry())
			invented.Certificate.Members = append(invented.Certificate.Members, said.Signed(0).Member)
		}
		laggard.crash(0)
		w.until(func() bool { return laggard.node != nil })
		must(0, laggard.verifier.Follow(w.at(0).verifier.Changes(1)...))
		for end := w.now + 5*time.Second; w.now < end; w.pass(10 * ms) {
			w.tell(setOf(laggard.seat), 3, &wire.Checkpoint{Certified: &invented})
		}
		w.settle()
	})
}

// The liars are silent, so the victim needs every other honest operator, and its old disk does not know the key of one of them.
func TestARollbackToBeforeAChangeAmongThreeLiars(t *testing.T) {
	attack(t, setOf(3, 6, 9), func(w *world) {
		victim := w.at(1)
		w.claimed("early.ark")
		backup := victim.backUp()
		w.changeRoster(2, true)
		w.await(w.unanswered)
		w.await(w.absent)
		stop := keepWriting(w)
		w.pass(time.Second)
		victim.replaceAndVouch(backup)
		w.await(w.absent)
		stop()
		w.settle()
		if victim.node.Stats().Rejoinings != 1 {
			w.violate("the rollback has gone unnoticed")
		}
	})
}

// Four liars never say a word, so every quorum needs all nine honest operators. Two of those change their keys in turn, amid writes.
// Each stops its old key when that has retired, and starts the new one on the same directory.
func TestHonestOperatorsChangeKeysAmongFourSilentLiars(t *testing.T) {
	attack(t, followers, func(w *world) {
		stop := keepWriting(w)
		for _, old := range []*machine{w.at(0), w.at(1)} {
			w.changeRosterAndCall(old.seat)
			heir := w.machines[len(w.machines)-1]
			heir.crash(time.Hour)
			w.await(func() string {
				if old.status().State != wire.Retired {
					return old.String() + " has not retired"
				}
				return ""
			})
			old.switchOff()
			heir.disk = old.disk.Clone()
			heir.crash(0)
			w.await(w.absent)
		}
		stop()
		w.settle()
	})
}

// A new key is started on a copy of the old key's directory that is out of date, and so lacks an update that the old key has
// endorsed since. The newcomer must not tell readers that the version before is fresh.
func TestAttackByHandingOverAnOldCopy(t *testing.T) {
	play(t, usual(4, setOf(3)), func(w *world) {
		w.adversary.silence()
		claim, old := w.claimed("a.ark"), w.at(1)
		copied := old.backUp()
		w.mustWin(w.insist(w.sign(claim.Name, claim)))
		w.changeRosterAndCall(old.seat)
		heir := w.machines[len(w.machines)-1]
		heir.disk = copied
		for end := w.now + 5*time.Second; w.now < end; w.pass(10 * ms) {
			w.referee.read(claim.Slot().Name, 0)
		}
		w.settle()
	})
}
