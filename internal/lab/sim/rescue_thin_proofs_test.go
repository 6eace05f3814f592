package sim

import (
	"slices"
	"testing"

	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// rescueAfterTwoBundles certifies two bundles of updates with exactly nine firsts each while the log stands still, and then rescues
// from each signer's disk. The liars report the later bundle in a report of its own, and then the earlier one
// in the report that pad returns.
func rescueAfterTwoBundles(w *world, pad func(r wire.Report, later *wire.Bundle) wire.Report) {
	five := setOf(1, 2, 4, 5, 7)
	a, b, c := w.claimed("a.ark"), w.claimed("b.ark"), w.claimed("c.ark")
	w.drop(func(_, _ *machine, m wire.Message) bool { return is[*wire.Proposal](m) })
	bundleOf := func(names ...*record.Record) *wire.Bundle {
		bundle := &wire.Bundle{Epoch: w.present().Epoch, Seat: 3, Number: w.Uint64N(1 << 32)}
		for _, prev := range names {
			bundle.Updates = append(bundle.Updates, w.sign(prev.Name, prev))
		}
		return bundle
	}
	earlier, later := bundleOf(a), bundleOf(b, c)
	w.liarsReport(five, vouch(0, later))
	w.liarsReport(five, pad(vouch(1, earlier), later))
	for _, bundle := range []*wire.Bundle{earlier, later} {
		w.tell(five, 3, bundle)
		w.until(func() bool { return w.referee.winners[bundle.Updates[0].Slot()] != nil })
	}
	before := w.result.Counts["fast-path updates replayed"]
	w.referee.judgeEveryDisk()
	w.assume(w.result.Counts["fast-path updates replayed"]-before >= 3*five.Len())
}

// repeated-nonce-loses-a-write-in-a-rescue. All that the adversary signs has one nonce.
func TestAttackOnAProofByRepeatingANonce(t *testing.T) {
	attack(t, followers, func(w *world) {
		rescueAfterTwoBundles(w, func(r wire.Report, _ *wire.Bundle) wire.Report { return r })
	})
}

// surplus-receipts-lose-a-write-in-a-rescue. Running operators ignore those receipts, but store them.
func TestAttackOnAProofBySurplusReceipts(t *testing.T) {
	attack(t, followers, func(w *world) {
		rescueAfterTwoBundles(w, func(r wire.Report, later *wire.Bundle) wire.Report {
			surplus := wire.Receipt{Bundle: later.Key(), Good: wire.All(2), First: wire.All(1)}
			r.Receipts = append(r.Receipts, slices.Repeat([]wire.Receipt{surplus}, wire.MaxReceipts-1)...)
			return r
		})
	})
}
