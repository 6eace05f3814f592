package ledger

import (
	"errors"
	"math"

	"github.com/ark-registry/ark/cert"
)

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
