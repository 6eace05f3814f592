package ledger

import (
	"errors"
	"math"

	"github.com/ark-registry/ark/cert"
)

// Credible returns nil if a checkpoint of a shard is true by the rosters that v knows now. That is so if it verifies, or if so many of
// its signers are still seated that one of them is honest. Retired keys and liars could have made up any other.
func Credible(v *cert.Verifier, k *cert.CertifiedCheckpoint, shard int) error {
	err := v.Checkpoint(k, shard)
	if !errors.Is(err, cert.ErrRetired) || k.Certificate == nil {
		return err
	}
	seated := 0
	for _, m := range k.Certificate.Members {
		if !v.Retired(m.Header) {
			seated++
		}
	}
	if seated < v.Size().OneHonest() {
		return err
	}
	return nil
}

// Precedes reports whether one credible checkpoint comes before another. The roster counts before the number, since along the true chain it
// never goes back, and whoever has the keys of an old one can sign any number.
func Precedes(a, b *cert.CertifiedCheckpoint) bool {
	return SignedBefore(a, b) || !SignedBefore(b, a) && a.Number < b.Number
}

// Disown gives up the ledger's checkpoint if that is no longer Credible, and reports whether it did. Nothing can be read from then
// until the next Advance, which checks every page against its target. So true pages are not fetched again, and forged ones are set aside.
func (l *Ledger) Disown() (bool, error) {
	l.writing.Lock()
	defer l.writing.Unlock()
	k := l.current.Load().stored
	if l.failed != nil || k == nil || Credible(l.verifier, k, k.Shard) == nil {
		return false, l.failed
	}
	kept := l.log.len()
	if restart := l.verifier.RestartBetween(k.Shard, k.Number, math.MaxUint64); restart != nil {
		kept = restart.Kept
	}
	l.failed = l.giveUp(kept)
	return true, l.failed
}
