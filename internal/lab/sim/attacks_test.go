package sim

import (
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/fold"
	"github.com/ark-registry/ark/internal/net/wire"
)

// One operator is shown the decision that begins an era, complains in that era, and restarts before anyone has learned of the
// decision from it. It is then back in the era before, with everybody else, and its complaint there is needed for nine.
func TestAttackByRestartingIntoAnEarlierEra(t *testing.T) {
	mislead(t, func(w *world, p *podium) {
		last, victim := leadToAnEra(p), w.at(12)
		mend := w.drop(func(from, _ *machine, m wire.Message) bool { return from == victim && is[*wire.Blocks](m) })
		p.put(last, setOf(1, 2, 4, 5, 12), setOf(12))
		p.stopped = true
		w.until(func() bool { return victim.node.Stats().Complaints > 0 })
		w.pass(200 * ms)
		w.assume(victim.status().Height == last.Height && w.at(1).status().Height < last.Height)
		victim.crash(0)
		mend()
		w.settle()
	})
}

// The liars complete a checkpoint's certificate for themselves alone. After a blackout they offer it to everybody to resume from,
// and serve none of its pages.
func TestAttackByASnapshotWithoutPages(t *testing.T) {
	play(t, usual(13, followers), func(w *world) {
		w.drop(func(from, to *machine, m wire.Message) bool {
			return !to.lies && len(w.referee.owed) > 0 && (says(m, cert.KindCheckpoint) || is[*wire.Checkpoint](m))
		})
		claim, liar := w.sign("a.ark", nil), w.machines[3]
		w.insist(claim)
		w.until(func() bool { return liar.holds(claim.Slot()) })
		w.assume(!w.at(0).holds(claim.Slot()))
		bait := &wire.Snapshot{Checkpoint: liar.ledger.Checkpoint()}
		for _, f := range liar.stored() {
			if f.Snapshot != nil && fold.Hash(f.Snapshot) == bait.Checkpoint.Fold {
				bait.Fold = f.Snapshot
			}
		}
		w.adversary.silence()
		for _, m := range w.serving() {
			m.crash(0)
		}
		w.pass(ms)
		w.tell(w.honest(), 3, bait)
		w.pass(10 * ms)
		w.assume(w.at(0).node.Stats().Resumptions == 1)
		w.drop(nil)()
		w.pass(time.Second)
		w.settle()
	})
}

// The log is decided far beyond the last certified checkpoint, and an operator restarts. It must offer all of its reports again,
// though they are more than it would keep of a peer's, and take longer to hear than its peers take to ask for them.
func TestAttackByRestartingWithManyReports(t *testing.T) {
	s := usual(4, setOf(3))
	s.limits.UndecidedReports = 12
	play(t, s, func(w *world) {
		w.adversary.silence()
		w.await(w.absent)
		victim := w.at(1)
		mend := w.drop(func(_, _ *machine, m wire.Message) bool { return is[*wire.Shares](m) })
		for range 100 {
			w.submit(w.sign(w.coin(0), nil), setOf(0))
			w.pass(40 * ms)
		}
		w.drop(func(from, _ *machine, m wire.Message) bool {
			return is[*wire.Shares](m) || from == victim && is[*wire.Reports](m)
		})
		w.submit(w.sign(w.coin(0), nil), setOf(0))
		w.pass(100 * ms)
		w.assume(victim.wordIn(0).reports > 80)
		victim.crash(0)
		mend()
		w.settle()
	})
}

// An operator has missed the shares of one block, and has more than it may hold of later ones.
func TestAttackByLosingTheOldestShares(t *testing.T) {
	s := usual(4, setOf(3))
	s.limits.AheadBytes = 200
	play(t, s, func(w *world) {
		w.adversary.silence()
		w.await(w.absent)
		mend := w.drop(func(_, to *machine, m wire.Message) bool { return to.seat == 1 && is[*wire.Shares](m) })
		for range 20 {
			w.submit(w.sign(w.coin(0), nil), setOf(0))
			w.pass(200 * ms)
			w.network.drops = nil
		}
		mend()
		w.settle()
	})
}

// An operator is too far behind to keep what its peers say, and so keeps asking them to say it again. That must not use up the
// help that it needs to get the blocks.
func TestAttackByStarvingALaggard(t *testing.T) {
	s := usual(4, setOf(3))
	s.limits.InFlight, s.limits.HelpBytes = 2, 20_000
	play(t, s, func(w *world) {
		w.await(w.absent)
		mend := w.drop(func(_, to *machine, m wire.Message) bool { return to.seat == 1 })
		for range 30 {
			w.submit(w.sign(w.coin(0), nil), setOf(0))
			w.pass(30 * ms)
		}
		w.adversary.silence()
		mend()
		w.settle()
	})
}
