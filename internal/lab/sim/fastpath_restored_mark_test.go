package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/core/signer"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// An operator gives up the frame that holds a good mark, and resumes from a later checkpoint before that frame has been deleted.
// The mark comes back with the frame, and the operator relies on it for another receipt. If the frame is deleted all the same, a
// restart or another resumption lets the operator endorse a rival on the fast path while the log still counts that receipt.
func TestAttackOnAMarkThatAResumptionBringsBack(t *testing.T) {
	t.Parallel()
	t.Run("and a restart", func(t *testing.T) { reviveAMark(t, true) })
	t.Run("and another resumption", func(t *testing.T) { reviveAMark(t, false) })
}

func reviveAMark(t *testing.T, restart bool) {
	attack(t, followers, func(w *world) {
		w.adversary.vices |= flattering // So the log goes on without the victim.
		claim, victim := w.claimed("a.ark"), w.at(1)
		release, transfer := w.release(claim), w.sign(claim.Name, claim)
		told, untold := setOf(0, 2, 4, 5), setOf(7, 8, 10, 11)
		busy := func() { w.submit(w.sign(w.coin(0), nil), setOf(0)) } // It keeps the executor from resting.
		lands := func(m *machine) {
			at := m.checkpoint
			busy()
			w.until(func() bool { return m.checkpoint > at })
			w.pass(50 * ms)
		}

		// The victim alone marks the release good, and forgets the mark when that tally lapses.
		w.bundle(setOf(victim.seat), 3, release)
		w.pass(200 * ms)
		for lapses := victim.checkpoint + w.limits.TallyLife; victim.checkpoint < lapses; {
			lands(victim)
		}
		w.assume(victim.storedMark(release))

		// It is cut off for a few checkpoints, and resumes from the newest without a restart.
		resume := func() {
			resumed, at := victim.node.Stats().Resumptions, victim.checkpoint
			mend := w.drop(func(from, to *machine, _ wire.Message) bool { return from == victim || to == victim })
			for range w.limits.Kept + 1 {
				lands(w.at(0))
			}
			mend()
			w.until(func() bool {
				s := victim.status() // It stays in its old session while it fetches the pages.
				return victim.node.Stats().Resumptions > resumed && s.State == wire.Live && s.Checkpoint.Number > at+uint64(w.limits.Kept)
			})
		}
		resume()

		// It and four others give receipts for the release. Then it passes a checkpoint, and has to read its frames again.
		b := w.bundle(told.With(victim.seat), 3, release)
		w.pass(50 * ms)
		if lands(victim); restart {
			victim.crash(0)
			w.until(func() bool { return victim.status().State == wire.Live })
		} else {
			resume()
		}
		w.pass(200 * ms)

		// The liars offer the transfer to the victim and the other four, and then complete the tally of the release.
		mend := w.drop(func(_, _ *machine, m wire.Message) bool { return is[*wire.Bundle](m) })
		w.liarsReport(setOf(0), wire.Report{})
		w.liarsReport(untold.With(victim.seat), vouch(0, w.bundle(untold.With(victim.seat), 3, transfer)))
		w.pass(300 * ms)
		w.liarsReport(w.honest(), vouch(1, b))
		w.pass(time.Second)
		mend()
		w.settle()
		w.assume(w.referee.hasWon(release.Digest()) || w.at(0).standing().Rejoins[victim.seat].Life > 0) // A birth withdraws the receipt.
	})
}

func (m *machine) storedMark(update *record.Record) bool {
	return slices.ContainsFunc(m.stored(), func(f *signer.Frame) bool {
		return slices.ContainsFunc(f.Marks, func(mark signer.Mark) bool { return mark.Record.Digest() == update.Digest() })
	})
}
