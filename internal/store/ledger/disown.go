package ledger

import (
	"errors"
	"math"

	"github.com/ark-registry/ark/cert"
)

// Precedes reports whether one credible checkpoint comes before another. The roster counts before the number, since along the true chain it
// never goes back, and whoever has the keys of an old one can sign any number.
func Precedes(a, b *cert.CertifiedCheckpoint) bool {
	return SignedBefore(a, b) || !SignedBefore(b, a) && a.Number < b.Number
}

// Compare orders checkpoints as Precedes does.
func Compare(a, b *cert.CertifiedCheckpoint) int {
	switch {
	case Precedes(a, b):
		return -1
	case Precedes(b, a):
		return 1
	}
	return 0
}

// Contradicts reports whether Advance or Extend has failed because its target and the pages cannot both be true. The disk is then sound.
func Contradicts(err error) bool {
	return errors.Is(err, ErrStale) || errors.Is(err, ErrExcluded) || errors.Is(err, ErrCorrupt) || errors.Is(err, cert.ErrInvalid)
}

// Disown is for a ledger whose verifier has followed a change of roster. It gives up the checkpoint if that is no longer Credible, or if
// a target has contradicted it, and reports whether it did. Nothing can be read from then until the next Advance, which checks every page
// against its target. So true pages are not fetched again, and forged ones are set aside.
func (l *Ledger) Disown() (bool, error) {
	l.writing.Lock()
	defer l.writing.Unlock()
	k := l.current.Load().stored
	if !Contradicts(l.failed) && (l.failed != nil || k == nil || l.verifier.Credible(k, k.Shard) == nil) {
		return false, l.failed
	}
	kept := l.log.len()
	if k != nil {
		if restart := l.verifier.RestartBetween(k.Shard, k.Number, math.MaxUint64); restart != nil {
			kept = restart.Kept
		}
	}
	l.failed = l.giveUp(kept)
	return true, l.failed
}
