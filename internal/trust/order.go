package trust

import "github.com/ark-registry/ark/cert"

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

// SignedBefore reports whether two checkpoints have certificates, and the first's is under an earlier roster.
func SignedBefore(a, b *cert.CertifiedCheckpoint) bool {
	signed := func(k *cert.CertifiedCheckpoint) bool { return k.Certificate != nil && len(k.Certificate.Members) > 0 }
	return signed(a) && signed(b) && a.Certificate.Members[0].Header.Roster < b.Certificate.Members[0].Header.Roster
}

// Disproves reports whether a known checkpoint, if there is one, is of an epoch that began before k, and under a later roster than k's.
func Disproves(known, k *cert.CertifiedCheckpoint) bool {
	return known != nil && known.Certificate != nil && outlasts(k, SignedUnder(known), known.Certificate.Members[0].Header.Epoch)
}

// outlasts reports whether a checkpoint was signed under an earlier roster than the one given, beyond a number at which that was in force.
func outlasts(k *cert.CertifiedCheckpoint, roster, number uint64) bool {
	return k.Certificate != nil && SignedUnder(k) < roster && k.Number > number
}

// HoldsAgainst reports whether a ledger should keep its own checkpoint, if one with some later number contradicted it.
func HoldsAgainst(v *cert.Verifier, own *cert.CertifiedCheckpoint, number uint64) bool {
	return v.RestartBetween(own.Shard, own.Number, number) == nil && !MayBeForged(v, own)
}

// GivesWay reports whether the numbers of a verified target show that retired keys have forged a ledger's own checkpoint. Along the true
// chain, neither the roster nor the number of pages ever goes back.
func GivesWay(v *cert.Verifier, own, target *cert.CertifiedCheckpoint) bool {
	overtaken := own.Number >= target.Number && (RosterOf(v, own) < RosterOf(v, target) || IsVoid(v, own))
	return (overtaken || own.Number < target.Number && own.Pages > target.Pages) && MayBeForged(v, own)
}
