package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/wire"
)

// An operator that is needed has missed some blocks, and its connections keep coming back, so that a retransmission is always due. Each takes
// more help than its peers may give it before the next. It must get those blocks all the same.
func TestAttackByRetransmissionsThatTakeAllTheHelp(t *testing.T) {
	s := usual(4, setOf(3))
	s.limits.HelpBytes = 500
	play(t, s, func(w *world) {
		w.claimed("a.ark")
		victim := w.at(1)
		w.drop(func(from, to *machine, m wire.Message) bool {
			return to == victim && is[*wire.Proposal](m) || from == victim && is[*wire.WantBlocks](m)
		})
		w.mustWin(w.insistAt(w.sign("b.ark", nil), setOf(0)))
		w.adversary.silence()
		var reconnect func()
		reconnect = func() {
			for _, peer := range []*machine{w.at(0), w.at(2)} {
				peer.turn(0, func() { peer.node.Connected(victim.seat) })
			}
			w.after(100*ms, reconnect)
		}
		reconnect()
		w.pass(10 * time.Second)
		decided := w.at(0).status().Height
		w.assume(victim.status().Height < decided)
		w.network.drops = nil
		w.await(func() string {
			if victim.status().Height < decided {
				return fmt.Sprintf("%v lacks block %d", victim, decided)
			}
			return ""
		})
	})
}

// The log stands still for seven seconds, in which the liars report as much as may be heard. The leader has heard it all. When its
// connections come back, it must not be sent all of that again by everyone, or its link would be full just when it is needed.
func TestALeaderThatReconnectsIsNotSentWhatItHasHeard(t *testing.T) {
	attack(t, followers, func(w *world) {
		sent := 0
		w.drop(func(_, to *machine, m wire.Message) bool {
			if is[*wire.Reports](m) && to.seat == w.at(0).status().Leader {
				sent += len(must(wire.Append(nil, m)))
			}
			return is[*wire.Proposal](m) || says(m, cert.KindComplaint)
		})
		for number, end := uint64(0), w.now+7*time.Second; w.now < end; w.pass(120 * ms) {
			r := wire.Report{Number: number, Receipts: make([]wire.Receipt, wire.MaxReceipts)}
			for i := range r.Receipts {
				r.Receipts[i].Bundle.Count = wire.MaxBundle
			}
			w.liarsReport(w.honest(), r)
			number++
		}
		w.pass(time.Second)
		sent = 0
		for seat := range w.honest(0).Seats() {
			m := w.at(seat)
			m.turn(0, func() { m.node.Connected(0) })
		}
		if w.pass(time.Second); sent > 1e6 {
			w.violate("the leader is sent %d MB of reports", sent/1e6)
		}
	})
}

// A peer takes no part in an epoch before it has had a retransmission. Those are paced, and one epoch's must not count against the next.
func TestEpochsInQuickSuccessionWaitForNoRetransmission(t *testing.T) {
	s := usual(4, setOf(3))
	s.limits.LaneQueue, s.limits.TallyLife = 3*s.limits.LaneQueue, 3*s.limits.TallyLife // Their pace must be slower than the changes.
	play(t, s, func(w *world) {
		w.adversary.silence()
		w.claimed("a.ark")
		m := w.at(0)
		for range 8 {
			before := m.node.Stats().Retransmissions
			w.endEpoch(m)
			if w.pass(200 * ms); m.node.Stats().Retransmissions < before+2 {
				w.violate("%v has not sent both honest peers a retransmission in epoch %d", m, m.status().Epoch)
			}
		}
	})
}
