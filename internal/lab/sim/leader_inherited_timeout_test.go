package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
)

// fourBadLeaders has the leader and the next three send nothing but heartbeats, on a timely network, and times a claim.
func fourBadLeaders(t *testing.T, w *world, limit time.Duration) {
	var seats roster.Set
	for i := range 4 {
		seats = seats.With((w.at(0).status().Leader + i) % 13)
	}
	w.network.drops = func(from, _ *machine, m wire.Message) bool { return seats.Has(from.seat) && !is[*wire.Heartbeat](m) }
	began, patience := w.now, w.at(0).node.Stats().Patience
	w.inTime(limit, "a claim", func() {
		w.mustWin(w.insistAt(w.sign(w.coin(0), nil), w.size.All()&^seats))
		t.Logf("the patience was %v, and the claim took %v", patience, w.now-began)
	})
}

// The network is timely throughout. Eight leaders drop out one at a time, and each is replaced at once by one that works. That is
// no sign of a slow network, so four bad leaders in a row must then cost no more than they would have at the start.
func TestBadLeadersInheritNoPatienceFromHiccups(t *testing.T) {
	play(t, usual(13, 0), func(w *world) {
		w.await(w.absent)
		for range 8 {
			leader, view := w.at(12).status().Leader, w.at(12).status().View
			mend := w.drop(func(from, _ *machine, _ wire.Message) bool { return from.seat == leader })
			w.until(func() bool { return w.at(12).status().View > view })
			w.mustWin(w.insist(w.sign(w.coin(0), nil)))
			mend()
			w.pass(500 * ms)
		}
		fourBadLeaders(t, w, 10*time.Second)
	})
}

// For a minute no block gets through, as on links that are full, so the patience grows as far as it can. The trouble ends just as
// four liars come to lead. Nine operators enter each of their views at once, so the network is plainly quick again. One liar may have
// the long patience, since liars can feign a quick network, but not all four.
func TestBadLeadersDoNotAllInheritThePatienceOfASlowNetwork(t *testing.T) {
	t.Parallel()
	for more := range uint64(5) {
		t.Run(fmt.Sprint(more), func(t *testing.T) {
			play(t, usual(13, 0), func(w *world) {
				w.await(w.absent)
				mend := w.drop(func(_, _ *machine, m wire.Message) bool { return is[*wire.Proposal](m) })
				w.pass(time.Minute)
				for range 1 + more {
					view := w.at(0).status().View
					w.until(func() bool { return w.at(0).status().View > view })
				}
				w.pass(200 * ms)
				mend()
				fourBadLeaders(t, w, 30*time.Second)
			})
		})
	}
}

// The network is slow until a leader has been given a long patience, and that leader then does well for a few seconds on a quick one.
// If it turns bad now, with the next three, it must have no more time than they.
func TestBadLeadersInheritNoPatienceOnceTheNetworkIsSeenToBeQuick(t *testing.T) {
	play(t, usual(13, 0), func(w *world) {
		w.await(w.absent)
		mend := w.drop(func(_, _ *machine, m wire.Message) bool { return is[*wire.Proposal](m) })
		w.pass(time.Minute)
		view := w.at(0).status().View
		w.until(func() bool { return w.at(0).status().View > view && w.at(0).status().View%5 == 0 })
		w.pass(3 * time.Second)
		mend()
		w.mustWin(w.insist(w.sign(w.coin(0), nil)))
		w.pass(5 * time.Second)
		fourBadLeaders(t, w, 10*time.Second)
	})
}
