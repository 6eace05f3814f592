// Package trust decides which checkpoints a server believes. It keeps no state, and reads no clock or disk.
//
// Nobody guards a key that has left the roster, so good signatures alone do not make a checkpoint true. Package cert checks the
// signatures, and refuses retired ones, which is all that a reader needs. A server must also cross a change of roster, where the only
// checkpoints may be signed by a key that has just retired. This package holds the rules for that, in three files:
//
//   - trust.go has what the chain of rosters alone shows of a checkpoint;
//   - order.go has what one checkpoint shows of another;
//   - operator.go has an operator's verdict, which also rests on what that operator has signed and seen.
package trust

import (
	"cmp"
	"errors"
	"slices"

	"github.com/ark-registry/ark/cert"
)

// SignedUnder returns the roster that a verified checkpoint's signers name, or 0 if it has none.
func SignedUnder(k *cert.CertifiedCheckpoint) uint64 {
	if k.Certificate == nil {
		return 0
	}
	return k.Certificate.Members[0].Header.Roster
}

// RosterOf returns the version of the roster that vouches for a checkpoint. That is the roster which its signers name,
// or, for the checkpoint at which a rescue restarts, the rescue's. It is 0 if there is neither, as for checkpoint 0.
func RosterOf(v *cert.Verifier, k *cert.CertifiedCheckpoint) uint64 {
	if k.Certificate != nil && len(k.Certificate.Members) > 0 {
		return k.Certificate.Members[0].Header.Roster
	}
	for _, change := range v.Rescues() {
		if slices.ContainsFunc(change.Rescue.Restarts, func(r cert.Restart) bool { return r.Checkpoint == k.Checkpoint }) {
			return change.Record.Version
		}
	}
	return 0
}

// RosterIsOutdated reports whether every epoch of a roster is known to have ended. That is true of all rosters but the
// last two, because a change is certified only once every shard has taken up the change before it.
func RosterIsOutdated(v *cert.Verifier, version uint64) bool { return version+1 < v.Roster().Version() }

// IsOutdated reports whether a verified checkpoint is of an outdated roster, or from before a rescue, which may have
// retired any number of keys at once. A checkpoint with no signers is one at which the registry began, or at which a
// rescue restarted it.
func IsOutdated(v *cert.Verifier, k *cert.CertifiedCheckpoint) bool {
	return RosterIsOutdated(v, cmp.Or(SignedUnder(k), v.LastRescue(), 1)) || k.Certificate != nil && v.Rescued(k.Certificate.Members[0].Header)
}

// IsVoid reports whether a checkpoint that once verified no longer does, because a rival roster of the same version has
// replaced its own.
func IsVoid(v *cert.Verifier, k *cert.CertifiedCheckpoint) bool {
	return k.Certificate != nil && RosterOf(v, k) > 1 && errors.Is(v.Checkpoint(k, k.Shard), cert.ErrInvalid)
}

// IsDisplaced reports whether a checkpoint is void because a rescue has taken the version of its roster.
func IsDisplaced(v *cert.Verifier, k *cert.CertifiedCheckpoint) bool {
	return RosterOf(v, k) == v.LastRescue() && IsVoid(v, k)
}

// MayBeForged reports whether retired keys may have forged a checkpoint that once verified, since it has such a signer or is void.
func MayBeForged(v *cert.Verifier, k *cert.CertifiedCheckpoint) bool {
	return errors.Is(v.Checkpoint(k, k.Shard), cert.ErrRetired) || IsVoid(v, k)
}

// inReach reports whether the shard can have reached a checkpoint's number without a rescue that the operator has yet
// to hear of. An operator believes no higher number. So even if retired keys mislead it, all that it signs is numbered
// below the next rescue's restart, and is void after that rescue.
func inReach(v *cert.Verifier, k *cert.CertifiedCheckpoint) bool {
	return k.Number < v.LastRestart(k.Shard)+cert.Lifetime
}
