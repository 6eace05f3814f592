package sim

import (
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
)

// These attacks came at earlier fixes from another side, and did not work.

// The leader is down for 20 s, in which the liars neither vote nor complain, and report as much as may be heard. When it is back, each
// peer relays it that backlog in one message. That is more than a server takes, so the connection breaks, and the next brings a retransmission.
func TestAttackByABacklogThatBreaksTheLeadersConnections(t *testing.T) {
	const largestMessage = 16 << 20
	attack(t, followers, func(w *world) {
		leader := w.at(0)
		leader.crash(20 * time.Second)
		w.drop(func(from, to *machine, m wire.Message) bool {
			relayed, ok := m.(*wire.Reports)
			tooLarge := ok && (&wire.Block{Reports: relayed.Reports}).Size() > largestMessage
			if tooLarge {
				w.network.cut(func(r *route) bool { return r.from == from && r.to == to })
			}
			return tooLarge
		})
		for number := uint64(0); leader.node == nil; number++ {
			w.liarsReport(w.honest(leader.seat), wire.Report{Number: number, Receipts: make([]wire.Receipt, wire.MaxReceipts)})
			w.pass(110 * ms)
		}
		w.inTime(20*time.Second, "a claim", func() { w.mustWin(w.insist(w.sign("a.ark", nil))) })
	})
}

// The liars show the last checkpoint of a roster to the outgoing operator alone, which then retires, and they fall silent. All the
// honest restart, and so lose what they had executed. The eight that stay can get that checkpoint only from the one that has retired.
func TestARetiredOperatorHandsOnTheCheckpointThatOnlyItHas(t *testing.T) {
	play(t, usual(13, followers), func(w *world) {
		w.await(w.absent)
		w.pass(2 * time.Second)
		outgoing, staying := w.at(1), w.at(0)
		var done roster.Set
		mend := w.drop(func(from, to *machine, m wire.Message) bool {
			if reports, ok := m.(*wire.Reports); ok && reports.Reports[0].Done {
				done = done.With(from.seat)
			}
			return done.Len() >= w.size.Quorum() && to != outgoing && (says(m, cert.KindCheckpoint) || is[*wire.Checkpoint](m) || is[*wire.Snapshot](m))
		})
		w.changeRosterAndCall(outgoing.seat)
		w.until(func() bool { return outgoing.status().State == wire.Retired })
		w.assume(staying.checkpoint < outgoing.checkpoint)
		w.adversary.silence()
		mend()
		for _, m := range append(w.serving(), outgoing) {
			m.crash(0)
		}
		w.inTime(20*time.Second, "the calm", w.settle)
	})
}

// An operator that is far away hears late of all that its rejoin needs, and the liars rejoin again and again meanwhile. They give no
// statements, so no name can be read until its request is granted.
func TestAttackByOutrunningARequestToRejoin(t *testing.T) {
	play(t, usual(13, followers), func(w *world) {
		w.claimed("a.ark")
		victim := w.at(1)
		w.churn()
		w.drop(func(from, to *machine, message wire.Message) bool {
			far := from == victim || to == victim
			if far {
				to.turn(700*ms, func() { to.receive(from.seat, message, false) })
			}
			return far
		})
		victim.crash(2 * time.Second)
		w.pass(2 * time.Second)
		w.inTime(30*time.Second, "a fresh lookup", func() { w.await(func() string { return w.unreadable("a.ark") }) })
	})
}
