package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/epoch"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// keepRequests returns where the liars keep every request to rejoin that they hear.
func (w *world) keepRequests() *[]*wire.Rejoin {
	kept := new([]*wire.Rejoin)
	w.adversary.eavesdrop = func(m wire.Message) {
		if p, ok := m.(*wire.Heartbeat); ok && p.Rejoin != nil && !slices.Contains(*kept, p.Rejoin) {
			*kept = append(*kept, p.Rejoin)
		}
	}
	return kept
}

// Five operators are the first to start a registry, or to start it again after a rescue. The liars say that they are far ahead, so
// the five ask to rejoin. They are restarted before they have stored anything, and this time all goes well. The liars then put the
// old requests into the log. No disk is lost, so nobody may take its memory for lost: five who did would need a rescue.
func TestAttackWithRequestsToRejoinFromAnEarlierStart(t *testing.T) {
	play(t, usual(13, followers), func(w *world) {
		w.adversary.silence()
		early, kept := setOf(0, 1, 2, 4, 5), w.keepRequests()
		for seat := range w.honest().Seats() {
			if !early.Has(seat) {
				w.at(seat).crash(3 * time.Second)
			}
		}
		w.pass(100 * ms)
		for liar := range followers.Seats() {
			w.tell(early, liar, &wire.Heartbeat{Run: 1, Serial: 1, Remembers: true, Roster: 1, Checkpoint: 100})
		}
		w.until(func() bool { return len(*kept) == early.Len() })
		old := slices.Clone(*kept)
		for seat := range early.Seats() {
			w.at(seat).crash(2 * time.Second)
		}
		w.await(w.absent)
		w.claimed("a.ark")

		w.tell(w.honest(), 3, w.report(w.present(), 3, wire.Report{Rejoins: old}))
		w.pass(2 * time.Second)
		w.settle()
	})
}

// An operator that has lost even its changes of roster is shown forged states, with lives that its seat has yet to reach, and
// asks for the end of each. Those requests must be worth nothing once it has learned better and has rejoined in earnest.
func TestAttackWithRequestsToRejoinThatRetiredKeysHaveDrawn(t *testing.T) {
	play(t, usual(13, followers), func(w *world) {
		w.await(w.absent)
		claim := w.claimed("a.ark")
		f, victim := w.retire(setOf(4, 5, 7, 8, 10), w.forge(claim.Name, claim)), w.at(1)
		f.isolate(victim)
		victim.replaceDisk(faultfs.NewMemory())
		w.until(func() bool { return victim.node != nil })
		kept, reached := w.keepRequests(), w.at(0).checkpoint
		w.network.drops = func(*machine, *machine, wire.Message) bool { return true } // The registry stands still meanwhile.
		for number := reached + 1; number < reached+4; number++ {
			forged := epoch.Epoch{Number: w.at(0).status().Epoch, Roster: 1, Legacy: epoch.Legacy{HasLives: true}}
			forged.Rejoins[victim.seat].Life = cert.Life(number - reached)
			f.show(f.snapshot(number, forged), 3, victim)
			delete(w.referee.checkpoints, place{number: number})
			delete(w.referee.states, place{number: number})
		}
		drawn := slices.Clone(*kept)
		delete(w.referee.landed, record.Slot{Name: claim.Slot().Name, Version: 2})
		w.drop(nil)()
		f.restore(victim)

		at := slices.IndexFunc(drawn, func(r *wire.Rejoin) bool { return victim.stint() == stint{r.Epoch, r.Life} })
		w.assume(at >= 0)
		w.at(0).turn(0, func() { // A liar would put it into a report of its own.
			w.at(0).receive(victim.seat, &wire.Heartbeat{Run: 1, Serial: 1, Roster: 1, Rejoin: drawn[at]}, true)
		})
		for range 3000 {
			if w.pass(ms); victim.node.Stats().Lost {
				w.violate("%v has lost its memory for a request that it made under the first roster", victim)
			}
		}
	})
}
