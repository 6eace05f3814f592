package lanes

import (
	"slices"

	"github.com/ark-registry/ark/internal/core/signer"
	"github.com/ark-registry/ark/internal/net/wire"
)

// A draw's window that protocol 4 has adjourned outlasts its epoch. Perhaps only five honest operators have good shares of an envelope that waits for it. If
// one of the five dropped its bundle with the epoch, the window could never be opened, and the executor would stop for good.

// Retain restores the bundles that wait for a draw, from the stored frames of any epoch.
func (l *Lanes) Retain(frames []*signer.Frame) {
	for _, f := range slices.Backward(frames) { // The seat may have dealt a bundle twice, and the last receipt is the one that was counted.
		for _, m := range f.Bundles {
			l.retain(&Hand{Bundle: m, dealt: true}, &promise{frame: f.Serial})
		}
	}
}

// retain restores a bundle of an earlier session, if it waits for a draw. It gets no new receipt, since it has been
// paid for. If the operator had promised to keep it, that promise holds for as long as the executor counts the operator
// among its holders.
func (l *Lanes) retain(hand *Hand, promised *promise) {
	b := l.bundles[hand.Key()]
	if b == nil || !b.Waits || b.own != nil {
		return
	}
	if b.recalled = true; b.Bundle == nil {
		b.Hand = hand
		l.arrive(b, hand.Bundle, hand.dealt)
	}
	if promised != nil {
		b.own = &promise{frame: promised.frame}
	}
}

// Lost returns a waiting bundle that the executor counts this operator as holding, and that its disk no longer has, or nil.
func (l *Lanes) Lost(counted func(wire.BundleKey) bool) *Bundle {
	for _, b := range l.all {
		if b.Waits && b.own == nil && counted(b.key) {
			return b
		}
	}
	return nil
}
