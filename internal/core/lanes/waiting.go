package lanes

import "github.com/ark-registry/ark/internal/core/signer"

// A draw's window can outlast an epoch. Perhaps only five honest operators have good shares of an envelope that waits for it, and no copy is
// sure to have those. If one of the five dropped its bundle with the epoch, the window could never be opened, and the fold would stop for good.

// Retain takes back, from the frames of earlier epochs, the bundles that wait for a draw and have not come in this one.
func (l *Lanes) Retain(earlier []*signer.Frame) {
	for at := len(earlier) - 1; at >= 0; at-- { // The seat may have dealt a bundle twice, and the last receipt is the one that was counted.
		for _, m := range earlier[at].Bundles {
			if m.Priced {
				l.retain(&Hand{Bundle: m, dealt: true}, &promise{frame: earlier[at].Serial})
			}
		}
	}
}

// retain takes a bundle of an earlier epoch, if it waits for a draw and is missing. It gets no new receipt, since it has been paid for. If the
// operator had promised to keep it, that holds for as long as the fold counts the operator among its holders.
func (l *Lanes) retain(hand *Hand, promised *promise) {
	b := l.bundles[hand.Key()]
	if b == nil || !b.Waits || b.Bundle != nil {
		return
	}
	b.Hand, b.recalled = hand, true
	if l.arrive(b, hand.Bundle, hand.dealt); promised != nil {
		b.own = &promise{frame: promised.frame}
	}
}
