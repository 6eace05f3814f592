package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/seal"
)

// Each of these attacks beat the third core in an independent review: see journal/review-of-the-road.md.

// Nobody enters an epoch's first view by a leave. A liar says one all the same, late, so that it seems to have taken nine a long
// time to enter. Four liars then lead in turn, and none of them may be given more than the plain patience.
func TestAttackByLeavingForTheFirstView(t *testing.T) {
	mislead(t, setOf(0, 1, 2, 3), func(w *world, _ *podium) {
		w.pass(w.limits.Patience + 100*ms)
		w.assume(w.at(4).status().View == 0)
		w.tell(w.honest(), 3, w.adversary.say(w.present(), 3, new(wire.Leave).Entry()))
		w.inTime(4*(w.limits.Patience+w.limits.Settle)+time.Second, "a claim", func() { w.mustWin(w.insist(w.sign("a.ark", nil))) })
	})
}

// The liars fill their lanes with one large update at five operators for some seconds, and keep back their own receipts. When those
// come, the other four fetch it all. If they gave no receipts until their shared rate had paid for that, no update would have nine.
func TestAttackByChargingCopiesToTheSharedRate(t *testing.T) {
	attack(t, followers, func(w *world) {
		a, five := w.claimed("a.ark"), setOf(0, 1, 2, 4, 5)
		owned := w.claimed("padding.ark")
		content := w.content(owned.Name, owned)
		content.Data = make([]byte, 4000)
		padding := w.referee.meet(must(content.Sign(w.cast.id, owned, w.cast.owners...)), true)
		var saved []*wire.Bundle
		for range 25 {
			for liar := range followers.Seats() {
				saved = append(saved, w.bundle(five, liar, slices.Repeat([]*record.Record{padding}, 25)...))
			}
			w.pass(100 * ms)
		}
		w.pass(time.Second)
		w.liarsReport(w.honest(), vouch(0, saved...))
		for until := w.now + time.Second; w.now < until; {
			next := w.sign(a.Name, a)
			w.inTime(300*ms, "an update", func() { w.mustWin(w.insistAt(next, w.honest())) })
			a = next
		}
		w.assume(w.at(7).node.Stats().Fetches > 50)
	})
}

// The liars keep five operators' queues full of repairs that are next for their names, by showing each of them updates that no other
// sees. Behind those they have a chain of versions certified on the fast path. The epoch cannot end until all of that chain is in the log.
func TestAttackByCrowdingOutTheRepairsThatEndAnEpoch(t *testing.T) {
	const perSecond, depth = 10, 30
	s, five := usual(13, followers), setOf(1, 2, 4, 5, 7)
	s.rules.UpdateBytes = perSecond * seal.SignatureCost
	play(t, s, func(w *world) {
		w.adversary.silence()
		w.await(w.absent)
		var floods []func()
		for seat := range five.Seats() {
			for liar := range followers.Without(3).Seats() {
				floods = append(floods, w.repairsFor(seat, liar, 3*perSecond))
			}
		}
		chain := w.claimed("chain.ark")
		var flood func()
		flood = func() {
			for _, oneMore := range floods {
				oneMore()
			}
			w.after(time.Second/perSecond, flood)
		}
		flood()
		w.pass(5 * time.Second)
		for number := range uint64(depth) {
			chain = w.sign(chain.Name, chain)
			w.liarsEndorse(five, w.certifyAhead(five, 3, number, chain).Endorsement(wire.All(1)))
			w.pass(100 * ms)
		}
		w.closeEpoch(depth)
		w.inTime(3*depth*time.Second/perSecond, "ending the epoch", func() { w.until(func() bool { return w.present().Epoch > 0 }) })
	})
}

// repairsFor claims some names. The function that it returns has a liar show one operator alone an update of one of them, if any
// has its last version in that operator's ledger.
func (w *world) repairsFor(seat, liar, count int) (oneMore func()) {
	newest := make([]*record.Record, count)
	for i := range newest {
		newest[i] = w.insist(w.sign(w.coin(0), nil)).record
	}
	return func() {
		landed := func(r *record.Record) bool { return w.at(seat).ledger.Newest(r.Slot().Name).Slot == r.Slot() }
		if i := slices.IndexFunc(newest, landed); i >= 0 {
			newest[i] = w.sign(newest[i].Name, newest[i])
			w.bundle(setOf(seat), liar, newest[i])
		}
	}
}

// The liars keep an operator's queue full of repairs, and drain for nobody. A rejoin waits for the repairs from before its request, so
// those must not share the lane with all that come later.
func TestAttackByCrowdingOutTheRepairsThatARejoinNeeds(t *testing.T) {
	const perSecond = 10
	s := usual(7, setOf(3, 6))
	s.rules.UpdateBytes, s.segment = perSecond*seal.SignatureCost, 0
	play(t, s, func(w *world) {
		w.adversary.silence()
		w.await(w.absent)
		floods := []func(){w.repairsFor(2, 3, 5*perSecond), w.repairsFor(2, 6, 5*perSecond)}
		w.await(w.unanswered)
		var flood func()
		flood = func() {
			for _, oneMore := range floods {
				oneMore()
			}
			w.after(time.Second/perSecond, flood)
		}
		flood()
		w.pass(8 * time.Second)
		w.at(1).crash(0)
		w.inTime(10*time.Second, "the return", func() { w.until(w.at(1).answers) })
	})
}
