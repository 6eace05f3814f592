package lanes

import (
	"slices"

	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/seal"
)

// mustBePriced reports whether a bundle gets a receipt only if its key states a price. The executor sees only the key,
// and takes a bundle with no price for updates. Unpriced claims would therefore get past the allowance, the opening
// time and the draw.
func (l *Lanes) mustBePriced(m *wire.Bundle) bool {
	return classOf(m) == Claims && l.session.Roster.Rules.Rationed()
}

// isCut reports whether a priced bundle has an envelope that is not whole. Such a bundle is ignored. A misdealt
// envelope that is not whole takes a round of proofs, and a window may hold hundreds of thousands. They would show only
// at its end, too late for a fine to help.
func (l *Lanes) isCut(m *wire.Bundle) bool {
	return m.Priced && !l.isWhole(m)
}

func (l *Lanes) isWhole(m *wire.Bundle) bool {
	return !slices.ContainsFunc(m.Envelopes, func(e seal.Envelope) bool { return e.Check(l.session.Size) != nil })
}

// Unpaid returns the price of this seat's bundles that may yet become due.
func (l *Lanes) Unpaid() int { return l.unpaid }

func (l *Lanes) setUnpaid(b *Bundle, unpaid bool) {
	if unpaid && !b.unpaid {
		l.unpaid += b.key.Price
	} else if !unpaid && b.unpaid {
		l.unpaid -= b.key.Price
	}
	b.unpaid = unpaid
}

// Known returns what the operator knows of a bundle, or nil if that is nothing.
func (l *Lanes) Known(key wire.BundleKey) *Bundle { return l.bundles[key] }

// Dropped reports whether the log is done with the bundle.
func (b *Bundle) Dropped() bool { return b.dropped }

// mayHavePaidUnseen reports whether the bundle's lane may have paid for it in a block that this session has not seen. Peers that have forgotten
// the bundle would give new receipts if they were sent it again, and its seat would pay twice.
func (b *Bundle) mayHavePaidUnseen() bool { return b.recalled && b.key.Price > 0 }
