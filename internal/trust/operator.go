package trust

import (
	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/record"
)

// A Verdict says that an operator believes a checkpoint, or gives the first reason why it does not.
type Verdict string

// Judge tries the reasons in this order.
const (
	Believed    Verdict = "may be on the true chain"
	OutOfReach  Verdict = "beyond any number that the shard can have reached"
	Outdated    Verdict = "from before the last roster but one, or before a rescue"
	Void        Verdict = "under a roster that has given way to a rival"
	Superseded  Verdict = "under a roster from which a later one had taken over"
	OtherEnd    Verdict = "at odds with the end of its roster that the operator has signed"
	Unvouched   Verdict = "of a roster that has lost a key, and the operator has lost its memory"
	UnprovenEnd Verdict = "of a roster that has lost a key, which the operator has left, and not known to be its last"
)

// Knowledge is all that one operator holds a checkpoint against. Whatever the operator lacks is zero.
type Knowledge struct {
	Verifier *cert.Verifier

	// These are the signer's standing.
	Lost          bool          // it has forgotten something that it said
	Roster, Epoch uint64        // under which it signs, and the checkpoint at which that epoch began
	Scope         record.Digest // of that roster
	Outset        record.Digest // the last checkpoint of the roster before, if the operator's latest session began there
	Reached       uint64        // a checkpoint that its ledger once had

	End       End
	InSession bool                      // it is taking part in an epoch
	Ledger    *cert.CertifiedCheckpoint // its ledger's
	Newest    *cert.CertifiedCheckpoint // the newest that it has been shown and believes
	State     State
}

// State describes the state of the executor from which an operator would go on.
type State struct {
	Roster, Ended uint64                    // the roster that is in force after the checkpoint of that number
	Checkpoint    *cert.CertifiedCheckpoint // the one that vouches for it
}

// An End is the last checkpoint of a roster, which the operator has signed. It may never be shown the certificate.
type End struct {
	Roster, Number uint64
	Scope          record.Digest // of that roster. An end under a rival binds nobody under the true one.
	State          record.Digest
	Digest         record.Digest // zero until it is signed. The state says nothing of the names, so two ends can have the same.
}

// IsOf reports whether this is the end of the roster with some version and scope.
func (e *End) IsOf(roster uint64, scope record.Digest) bool {
	return roster == e.Roster && (e.Scope.IsZero() || scope == e.Scope)
}

// Judge says whether a checkpoint may be on the true chain, for all that the operator knows. Its signatures must have been verified,
// although they may be those of retired keys.
//
// Operators that have heard of none of the last changes can be led to sign anything, and so can complete a checkpoint with the
// liars and the outgoing key. An operator that knows where the newest roster took over can tell such a checkpoint by its number. One
// that has lost its memory cannot, and is not needed to end an epoch either, so it waits for one that has no retired signer.
func (o Knowledge) Judge(k *cert.CertifiedCheckpoint) Verdict {
	switch v, signed := o.Verifier, k.Certificate != nil; {
	case signed && !inReach(v, k):
		return OutOfReach
	case IsOutdated(v, k):
		return Outdated
	case !signed: // The genesis file or a rescue vouches for it.
		return Believed
	case IsVoid(v, k):
		return Void
	case o.supersedes(k):
		return Superseded
	case o.hasEndedOtherwise(k):
		return OtherEnd
	case o.Lost && v.Retired(k.Certificate):
		return Unvouched
	case o.mayBeASecondEnd(k) && v.Retired(k.Certificate):
		return UnprovenEnd
	}
	return Believed
}

// supersedes reports whether the operator knows of a later roster that has taken over from a checkpoint's. It then needs only one
// checkpoint of the old one: the last, since liars may have the only copies of the next.
func (o Knowledge) supersedes(k *cert.CertifiedCheckpoint) bool {
	strays := func(known *cert.CertifiedCheckpoint) bool {
		return known != nil && SignedUnder(k) < SignedUnder(known) && k.Digest() != known.Prev
	}
	// A state from under a rival may name a next roster that does not exist.
	s := &o.State
	passed := outlasts(k, s.Roster, s.Ended) && (s.Checkpoint == nil || !IsVoid(o.Verifier, s.Checkpoint))
	return outlasts(k, o.Roster, o.Epoch) || passed || strays(o.Ledger) || strays(o.Newest)
}

// hasEndedOtherwise reports whether a checkpoint ends the operator's roster in another way than the operator has, or goes beyond that.
// The outgoing key and the liars can make one, with four operators that have been cut off.
func (o Knowledge) hasEndedOtherwise(k *cert.CertifiedCheckpoint) bool {
	e := &o.End
	return !o.Lost && e.IsOf(o.Roster, o.Scope) && SignedUnder(k) == e.Roster && k.Number >= e.Number &&
		(k.Fold != e.State || !e.Digest.IsZero() && k.Digest() != e.Digest)
}

// mayBeASecondEnd reports whether a checkpoint is of a roster that the operator has left, and nothing shows it to be the true last one. The
// numbers do not, since a second end can have that of any epoch, and the operator's ledger may be damaged or gone.
func (o Knowledge) mayBeASecondEnd(k *cert.CertifiedCheckpoint) bool {
	followed := o.Newest != nil && SignedUnder(o.Newest) > SignedUnder(k) && o.Newest.Prev == k.Digest()
	return SignedUnder(k) < o.Roster && k.Digest() != o.Outset && !followed
}

// IsWorthless reports whether the operator's own checkpoint is one that it may not go on from. A void one counts only outside a session,
// since the operator ends a session itself when it hears of the rival.
func (o Knowledge) IsWorthless(k *cert.CertifiedCheckpoint) bool {
	return IsOutdated(o.Verifier, k) || Disproves(o.Newest, k) || outlasts(k, o.Roster, o.Epoch) || !o.InSession && IsVoid(o.Verifier, k)
}

// LogIsDisprovedBy reports whether a checkpoint shows that the operator's log is of a forged ledger, which it may be unable to read. The
// log has then gone on under an earlier roster, or begun the checkpoint's own, at a later number than the checkpoint's epoch began at.
func (o Knowledge) LogIsDisprovedBy(k *cert.CertifiedCheckpoint) bool {
	if k.Certificate == nil || o.Lost {
		return false
	}
	h := k.Certificate.Members[0].Header
	return o.Roster < h.Roster && o.Reached > h.Epoch || o.Roster == h.Roster && !o.Outset.IsZero() && o.Epoch > h.Epoch
}
