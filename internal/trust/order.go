package trust

import "github.com/ark-registry/ark/cert"

// Precedes reports whether one credible checkpoint comes before another. It compares their rosters first, and their
// numbers only within one roster. Whoever has an old roster's keys can sign any number, but on the true chain the
// roster never goes back.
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

// SignedBefore reports whether two checkpoints have certificates, and the first's is under an earlier roster.
func SignedBefore(a, b *cert.CertifiedCheckpoint) bool {
	signed := func(k *cert.CertifiedCheckpoint) bool { return k.Certificate != nil && len(k.Certificate.Members) > 0 }
	return signed(a) && signed(b) && a.Certificate.Members[0].Header.Roster < b.Certificate.Members[0].Header.Roster
}

// Disproves reports whether the checkpoint known shows k to be false: known's roster is later than k's, and its epoch
// began before k. known may be nil.
func Disproves(known, k *cert.CertifiedCheckpoint) bool {
	return known != nil && known.Certificate != nil && outlasts(k, SignedUnder(known), known.Certificate.Members[0].Header.Epoch)
}

// outlasts reports whether k was signed under a roster older than the given one, although that one was already in force
// after checkpoint number.
func outlasts(k *cert.CertifiedCheckpoint, roster, number uint64) bool {
	return k.Certificate != nil && SignedUnder(k) < roster && k.Number > number
}

// HoldsAgainst reports whether a ledger should keep its own checkpoint when one with a later number contradicts it. It
// should, unless a rescue lies between the two, or retired keys may have forged its own.
func HoldsAgainst(v *cert.Verifier, own *cert.CertifiedCheckpoint, number uint64) bool {
	return v.RestartBetween(own.Shard, own.Number, number) == nil && !MayBeForged(v, own)
}

// GivesWay reports whether a ledger must give up its own checkpoint as forged by retired keys, judging by the numbers
// in a verified target. On the true chain, neither the roster nor the number of pages ever goes back.
func GivesWay(v *cert.Verifier, own, target *cert.CertifiedCheckpoint) bool {
	overtaken := own.Number >= target.Number && (RosterOf(v, own) < RosterOf(v, target) || IsVoid(v, own))
	return (overtaken || own.Number < target.Number && own.Pages > target.Pages) && MayBeForged(v, own)
}
