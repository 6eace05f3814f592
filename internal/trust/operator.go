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

// Knowledge is all that one operator knows by which to judge a checkpoint. A field that the operator lacks is zero.
type Knowledge struct {
	Verifier *cert.Verifier

	// These fields come from the signer's standing.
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

// State describes the stored state of the executor, from which the operator would resume.
type State struct {
	Roster, Ended uint64                    // Roster is in force from the checkpoint after number Ended
	Checkpoint    *cert.CertifiedCheckpoint // the one that vouches for it
}

// An End is the last checkpoint of a roster, as this operator has signed it. The operator may never see that
// checkpoint's certificate.
type End struct {
	Roster, Number uint64
	Scope          record.Digest // of that roster, since an end under a rival roster does not bind the operator under the true one
	State          record.Digest
	Digest         record.Digest // zero until it is signed. State alone is too little, as it does not cover the names.
}

// IsOf reports whether this is the end of the roster with some version and scope.
func (e *End) IsOf(roster uint64, scope record.Digest) bool {
	return roster == e.Roster && (e.Scope.IsZero() || scope == e.Scope)
}

// Judge says whether a checkpoint may be on the true chain, for all that the operator knows. Its signatures must have
// been verified, although they may be those of retired keys.
//
// A checkpoint with good signatures can still be false. Operators that have missed the last changes of roster can be
// led to sign anything, and together with the liars and the outgoing key they make a quorum. An operator that knows
// where the newest roster took over can tell such a checkpoint by its number. One that has lost its memory cannot, so
// it waits for a checkpoint with no retired signer. That holds nothing up, as it is not needed to end an epoch.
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

// supersedes reports whether the operator knows that a later roster has taken over from the one that signed k. It then
// accepts only the old roster's last checkpoint. That one is still needed, since liars may have the only copies of the
// checkpoint after it.
func (o Knowledge) supersedes(k *cert.CertifiedCheckpoint) bool {
	strays := func(known *cert.CertifiedCheckpoint) bool {
		return known != nil && SignedUnder(k) < SignedUnder(known) && k.Digest() != known.Prev
	}
	// An executor's state that was reached under a rival roster proves nothing, since it may name a next roster that
	// does not exist.
	s := &o.State
	passed := outlasts(k, s.Roster, s.Ended) && (s.Checkpoint == nil || !IsVoid(o.Verifier, s.Checkpoint))
	return outlasts(k, o.Roster, o.Epoch) || passed || strays(o.Ledger) || strays(o.Newest)
}

// hasEndedOtherwise reports whether the operator has signed the end of its roster, and k is a different end or a later
// checkpoint of the same roster. The outgoing key and the liars can forge such a checkpoint, with the help of four
// operators that have been cut off.
func (o Knowledge) hasEndedOtherwise(k *cert.CertifiedCheckpoint) bool {
	e := &o.End
	return !o.Lost && e.IsOf(o.Roster, o.Scope) && SignedUnder(k) == e.Roster && k.Number >= e.Number &&
		(k.Fold != e.State || !e.Digest.IsZero() && k.Digest() != e.Digest)
}

// mayBeASecondEnd reports whether k is of a roster that the operator has left, and nothing shows it to be that roster's
// true last checkpoint. Its number is no proof: a forged end can have any epoch's number, and the operator's ledger may
// be too damaged to compare.
func (o Knowledge) mayBeASecondEnd(k *cert.CertifiedCheckpoint) bool {
	followed := o.Newest != nil && SignedUnder(o.Newest) > SignedUnder(k) && o.Newest.Prev == k.Digest()
	return SignedUnder(k) < o.Roster && k.Digest() != o.Outset && !followed
}

// IsWorthless reports whether the operator's own checkpoint k is outdated or has been shown false, so that the operator
// must not resume from it. A void checkpoint counts only outside a session, because an operator in a session ends that
// by itself when it hears of the rival roster.
func (o Knowledge) IsWorthless(k *cert.CertifiedCheckpoint) bool {
	return IsOutdated(o.Verifier, k) || Disproves(o.Newest, k) || outlasts(k, o.Roster, o.Epoch) || !o.InSession && IsVoid(o.Verifier, k)
}

// LogIsDisprovedBy reports whether checkpoint k shows that the operator's write-ahead log belongs to a forged ledger.
// It needs only the signer's standing, since that ledger may be unreadable. The log is disproved if, past the number at
// which k's epoch began, it was still under an earlier roster or had yet to begin k's.
func (o Knowledge) LogIsDisprovedBy(k *cert.CertifiedCheckpoint) bool {
	if k.Certificate == nil || o.Lost {
		return false
	}
	h := k.Certificate.Members[0].Header
	return o.Roster < h.Roster && o.Reached > h.Epoch || o.Roster == h.Roster && !o.Outset.IsZero() && o.Epoch > h.Epoch
}
