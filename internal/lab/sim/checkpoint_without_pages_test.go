package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/executor"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
	"github.com/ark-registry/ark/seal"
)

// In these attacks the liars complete a checkpoint's certificate for themselves alone, and serve none of its pages. They offer it
// to an operator again and again. Each time that operator leaves its session to fetch the pages, and so never signs the checkpoint,
// which the others need it to. The network is timely throughout.

// dangle offers some operators a snapshot, for as long as the run lasts.
func dangle(w *world, to roster.Set, bait *wire.Snapshot) {
	w.tell(to, 3, bait)
	w.after(10*ms, func() { dangle(w, to, bait) })
}

// hoard has the liars' machines reach a checkpoint with a new page, which no honest operator has. They then stop.
func hoard(w *world) *wire.Snapshot {
	liar, honest := w.machines[3], w.at(0)
	claim := w.sign(w.coin(0), nil)
	mend := w.drop(func(from, to *machine, m wire.Message) bool {
		return !to.lies && w.referee.winners[claim.Slot()] != nil && (says(m, cert.KindCheckpoint) || is[*wire.Checkpoint](m))
	})
	w.insist(claim)
	w.until(func() bool { return liar.holds(claim.Slot()) })
	w.assume(!honest.holds(claim.Slot()))
	bait := liar.snapshot()
	w.adversary.silence()
	mend()
	return bait
}

// leaveBehind returns an honest operator that is down, and has missed five seconds of writes.
func leaveBehind(w *world) *machine {
	w.await(w.absent)
	victim, stop := w.at(1), keepWriting(w)
	victim.crash(time.Hour)
	w.pass(5 * time.Second)
	stop()
	w.await(w.unanswered)
	return victim
}

func TestAttackByBaitingAnOperatorThatReturns(t *testing.T) {
	play(t, usual(13, followers), func(w *world) {
		victim := leaveBehind(w)
		dangle(w, setOf(victim.seat), hoard(w))
		victim.crash(0)
		w.inTime(20*time.Second, "a claim", func() { w.mustWin(w.insist(w.sign("a.ark", nil))) })
	})
}

// No honest operator fails at all. The liars save up their lanes at five operators, so that the other four need more than
// ResumeAfter to fetch what falls due. They lose all that they have fetched each time that they take the bait.
func TestAttackByBaitingOperatorsThatFetchCopies(t *testing.T) {
	attack(t, followers, func(w *world) {
		five, claim := setOf(0, 1, 2, 4, 5), w.sign("bait.ark", nil)
		padding := w.seal(w.forge("junk.ark", nil))
		padding = append(padding, make([]byte, seal.MaxEnvelope-len(padding))...)
		const turn = 70 * ms
		count := int(turn.Seconds()*float64(w.rules.ClaimBytes))/seal.MaxEnvelope - 1
		envelopes := append(slices.Repeat([]seal.Envelope{padding}, count), w.seal(claim))
		var saved []wire.Receipt
		for number := range uint64(64) {
			for liar := range followers.Seats() {
				b := &wire.Bundle{Seat: liar, Number: number, Envelopes: envelopes}
				w.tell(five, liar, b)
				saved = append(saved, wire.Receipt{Bundle: b.Key(), Good: wire.All(b.Len())})
			}
			w.pass(turn)
		}
		w.pass(200 * ms)

		votes := map[cert.Entry][]cert.Member{}
		w.adversary.eavesdrop = func(m wire.Message) {
			for i := 0; says(m, cert.KindCheckpoint) && i < len(m.(*wire.Batch).Entries); i++ {
				s := m.(*wire.Batch).Signed(i)
				votes[s.Entry] = append(votes[s.Entry], s.Member)
			}
		}
		w.liarsReport(w.honest(), wire.Report{Receipts: saved})
		w.until(func() bool { return w.referee.winners[claim.Slot()] != nil })
		w.pass(1200 * ms)

		// The liars know all that the five do, so they can work the checkpoint out.
		bait := &wire.Snapshot{Checkpoint: new(cert.CertifiedCheckpoint)}
		for _, f := range w.at(0).stored() {
			if len(f.Snapshot) > 0 {
				bait.ExecutorState = f.Snapshot
				bait.Checkpoint.Checkpoint = must(w.at(0).ledger.PrepareAt([]*record.Record{claim}, executor.TimeOf(bait.ExecutorState))).Checkpoint
				executor.Bind(&bait.Checkpoint.Checkpoint, bait.ExecutorState)
			}
		}
		q := &cert.Quorum{Entry: bait.Checkpoint.Entry(), Members: votes[bait.Checkpoint.Entry()]}
		w.assume(len(q.Members) == five.Len())
		for liar := range followers.Seats() {
			q.Members = append(q.Members, w.adversary.say(w.present(), liar, q.Entry).Signed(0).Member)
		}
		slices.SortFunc(q.Members, func(a, b cert.Member) int { return a.Header.Seat - b.Header.Seat })
		bait.Checkpoint.Certificate = q
		dangle(w, w.honest()&^five, bait)
		w.inTime(20*time.Second, "a claim", func() { w.mustWin(w.insist(w.sign("a.ark", nil))) })
	})
}

// The operator is cut off from its honest peers, so it stands still, and wants a later checkpoint.
func TestAnOperatorKeepsItsSessionUntilItHasThePages(t *testing.T) {
	play(t, usual(13, followers), func(w *world) {
		w.await(w.absent)
		victim := w.at(1)
		w.network.blocked[victim.seat] = w.size.All()
		for seat := range w.size.All().Seats() {
			w.network.blocked[seat] |= setOf(victim.seat)
		}
		bait := hoard(w)
		dangle(w, setOf(victim.seat), bait)
		for range 1500 {
			if w.pass(10 * ms); victim.status().State != wire.Live {
				w.violate("%v has left its session for a checkpoint whose pages nobody serves", victim)
			}
		}
		w.assume(victim.node.Stats().Resumptions > 0)
	})
}

// All restart, and so lose what they had executed. To execute it again they need the operator that has long been away, and the certificate
// is of no use to them until then. That operator must get the checkpoint before the bait, which they do have.
func TestAttackByBaitingAnOperatorWhosePeersCannotLand(t *testing.T) {
	play(t, usual(13, followers), func(w *world) {
		victim := leaveBehind(w)
		bait := hoard(w)
		w.drop(func(_, _ *machine, m wire.Message) bool {
			return is[*wire.Batch](m) && victim.status().State != wire.Live
		})
		for _, m := range w.serving() {
			m.crash(0)
		}
		var pester func()
		pester = func() {
			w.tell(setOf(victim.seat), 3, bait)
			w.after(ms, pester)
		}
		pester()
		w.inTime(20*time.Second, "the return", func() {
			w.await(func() string {
				if victim.status().State != wire.Live {
					return victim.String() + " takes no part"
				}
				return ""
			})
		})
		w.drop(nil)()
		w.settle()
	})
}
