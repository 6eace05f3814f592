package sim

import "testing"

// Five operators have endorsed an update on the fast path, from a liar's bundle that seems to have nine receipts and will never be due. The epoch
// cannot end until that update is in the log, so they must bundle it themselves at once, and not wait for the liar's.
func TestWhatHoldsUpAnEpochIsRepairedAtOnce(t *testing.T) {
	attack(t, followers, func(w *world) {
		claim := w.claimed("a.ark")
		w.certifyAhead(setOf(1, 2, 4, 5, 7), 3, 0, w.sign(claim.Name, claim))
		w.closeEpoch(1)
		w.inTime(w.limits.Patience, "ending the epoch", func() { w.until(func() bool { return w.present().Epoch > 0 }) })
	})
}
