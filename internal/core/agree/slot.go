// Package agree decides one slot. It does no I/O and reads no clock: a Slot is told what was heard, and tells its Host
// what to say.
//
// Safety rests on the rules in this file alone. In every round, an operator
//
//   - votes at most once, for a record or for nil;
//   - endorses at most once: a record that has a proof (9 votes) in the round that the operator is still in;
//   - is then locked on that record, and votes for another only if that one has a proof from a later round than the lock.
//
// Nine endorsements in one round are the certificate. Five of them are honest and locked, so no other record can have a
// proof in any later round.
//
// progress.go only chooses what to vote for and when to move on.
package agree

import (
	"cmp"
	"slices"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// A Host is the operator that a Slot works for.
type Host interface {
	// Holds reports whether the operator has the validated body with this digest. If not, it sets about getting it.
	Holds(record.Digest) bool
	// Say makes the entry durable, with its body, and then sends it to all, the operator itself included.
	Say(cert.Entry)
	// Draft returns the operator's own suggestion for a slot that has no round 0, or zero until it has one.
	Draft() record.Digest
	// Blame notes that a round had to wait in vain for these operators.
	Blame(roster.Set)
}

// roundsAhead bounds the future rounds that a peer can make a slot hold.
const roundsAhead = 2

// maxOutdone bounds the proofs that a slot keeps beside its newest. A round has one proof at most, so a slot reaches the
// bound only after as many rounds, each with a proof for a different record. The oldest then goes, which can delay an
// unlock but never allow one.
const maxOutdone = 16

type round struct {
	votes, endorsements ballot
	proposals           *ballot
	// What this operator has said. It counts its own entries only when they come back, durable.
	voted, endorsed, proposed bool
	entered, quorate          time.Duration // when it came to this round, and first had 9 of its votes; 0 for not yet
}

// A Slot is one operator's part in deciding one version of one name.
type Slot struct {
	ID record.Slot

	view        *View
	active      bool
	current     uint32
	proof       *quorum // the newest
	certificate *quorum
	later       map[uint32]*round
	zero        round
	reached     [roster.MaxSeats]uint32 // the latest round in which each operator has been heard

	// outdone holds the newest proof of each other record, newest first. Any of them can free a lock, so liars cannot keep
	// an operator locked by showing it a newer proof for a third record.
	outdone []*quorum

	lock    cert.Entry  // the latest endorsement; its digest is zero if there is none
	grounds eligibility // what coordinators have shown of round 0
}

// Init readies a Slot. One that is coordinated has no contenders of its own, and starts with a coordinator's round.
func (s *Slot) Init(id record.Slot, view *View, coordinated bool) {
	s.ID, s.view = id, view
	if coordinated {
		s.current, s.grounds.any = FirstCoordinated, true
	}
}

func (s *Slot) round(number uint32) *round {
	if number == 0 {
		return &s.zero
	}
	r := s.later[number]
	if r == nil {
		if s.later == nil {
			s.later = map[uint32]*round{}
		}
		r = new(round)
		s.later[number] = r
	}
	return r
}

func (r *round) ballot(kind cert.Kind) *ballot {
	switch kind {
	case cert.Vote:
		return &r.votes
	case cert.Endorsement:
		return &r.endorsements
	}
	if r.proposals == nil {
		r.proposals = new(ballot)
	}
	return r.proposals
}

// Hear counts a verified entry. It reports whether that is the first to name its digest in its round, and returns any
// clash with what the same operator said before.
func (s *Slot) Hear(e *cert.Entry, from *Source, index int) (first bool, clash *cert.Evidence) {
	seat := from.header.Seat
	if e.Round > 0 {
		s.reached[seat] = max(s.reached[seat], e.Round)
	}
	if e.Round > s.current+roundsAhead {
		return false, nil
	}
	b := s.round(e.Round).ballot(e.Kind)
	if b.heard.Has(seat) {
		// A later incarnation, or the seat's next holder, speaks for itself.
		if old := b.source[seat].header; old.Roster >= from.header.Roster && old.Incarnation() >= from.header.Incarnation() {
			if b.of(seat) != e.Digest {
				clash = &cert.Evidence{A: b.signed(seat), B: from.signed(index), Entries: true}
			}
			return false, clash
		}
	}
	t := b.add(e.Digest, from, index)
	if s.improves(e) {
		if q := b.quorum(s.view.Size, e, t); q != nil {
			s.adopt(q)
		}
	}
	return t.seats.Len() == 1, nil
}

// Warm reads what hearing an entry of round 0 will touch, to bring it into the processor's cache.
func (s *Slot) Warm(kind cert.Kind, seat int) int {
	b := s.zero.ballot(min(kind, cert.Endorsement))
	if b.source[seat] == nil && s.certificate == nil {
		return int(b.heard) + int(b.index[seat])
	}
	return 0
}

// Unmoved reports that Step has nothing to do about an entry just heard. That is so for most entries of most slots.
func (s *Slot) Unmoved(e *cert.Entry) bool {
	return s.active && s.later == nil && s.certificate == nil && e.Round == 0 &&
		(e.Kind == cert.Endorsement || s.zero.votes.heard.Len() < s.view.Size.Quorum())
}

// HearSigned is Hear for an entry that came alone.
func (s *Slot) HearSigned(e *cert.Signed) (first bool, clash *cert.Evidence) {
	return s.Hear(&e.Entry, &Source{header: e.Header, single: e}, 0)
}

// HearQuorum takes a verified proof or certificate as a whole: it may hold a vote that a liar showed only to others.
func (s *Slot) HearQuorum(q *cert.Quorum) {
	if s.improves(&q.Entry) {
		s.adopt(&quorum{Entry: q.Entry, seats: q.Signers(), portable: q})
	}
}

// improves reports whether a quorum of e would be news.
func (s *Slot) improves(e *cert.Entry) bool {
	if s.certificate != nil || e.Kind != cert.Vote {
		return s.certificate == nil && e.Kind == cert.Endorsement
	}
	held := s.proofOf(e.Digest)
	return held == nil || e.Round > held.Round
}

// proofOf returns a record's newest proof, or nil.
func (s *Slot) proofOf(digest record.Digest) *quorum {
	if s.proof == nil || s.proof.Digest == digest {
		return s.proof
	}
	if i := slices.IndexFunc(s.outdone, func(q *quorum) bool { return q.Digest == digest }); i >= 0 {
		return s.outdone[i]
	}
	return nil
}

func (s *Slot) adopt(q *quorum) {
	switch {
	case q.Kind == cert.Endorsement:
		s.certificate = q
	case s.proof == nil:
		s.proof = q
	default:
		proofs := slices.DeleteFunc(append(s.outdone, s.proof), func(held *quorum) bool { return held.Digest == q.Digest })
		proofs = append(proofs, q)
		slices.SortStableFunc(proofs, func(a, b *quorum) int { return cmp.Compare(b.Round, a.Round) })
		s.proof, s.outdone = proofs[0], proofs[1:min(len(proofs), 1+maxOutdone)]
	}
}

// Restore replays, in order, what this operator said before it restarted.
func (s *Slot) Restore(e *cert.Entry) {
	s.active, s.current = true, max(s.current, e.Round)
	s.note(e)
}

func (s *Slot) note(e *cert.Entry) {
	switch r := s.round(e.Round); e.Kind {
	case cert.Vote:
		r.voted = true
	case cert.Endorsement:
		r.endorsed, s.lock = true, *e
	case cert.Proposal:
		r.proposed = true
	}
}

func (s *Slot) say(h Host, kind cert.Kind, digest record.Digest) {
	e := cert.Entry{Kind: kind, Round: s.current, Slot: s.ID, Digest: digest}
	s.note(&e)
	h.Say(e)
}

// mayVote is the rule of the lock.
func (s *Slot) mayVote(digest record.Digest) bool {
	if s.lock.Digest.IsZero() || digest.IsZero() || digest == s.lock.Digest {
		return true
	}
	proof := s.proofOf(digest)
	return proof != nil && proof.Round > s.lock.Round
}

// vote casts the current round's vote, if the rules allow it.
func (s *Slot) vote(h Host, digest record.Digest) {
	if !s.round(s.current).voted && s.mayVote(digest) && (digest.IsZero() || h.Holds(digest)) {
		s.say(h, cert.Vote, digest)
	}
}

// endorse endorses the current round's proof, if there is one.
func (s *Slot) endorse(h Host) {
	if s.proof != nil && s.proof.Round == s.current && !s.round(s.current).endorsed && h.Holds(s.proof.Digest) {
		s.say(h, cert.Endorsement, s.proof.Digest)
	}
}

// Decided returns the entry that the certificate is for, or nil.
func (s *Slot) Decided() *cert.Entry {
	if s.certificate == nil {
		return nil
	}
	return &s.certificate.Entry
}

// Certificate returns the certificate, or nil.
func (s *Slot) Certificate() *cert.Quorum { return s.certificate.export() }

// Proof returns the newest proof, or nil.
func (s *Slot) Proof() *cert.Quorum { return s.proof.export() }

// Lock returns this operator's latest endorsement. Its digest is zero if there is none.
func (s *Slot) Lock() cert.Entry { return s.lock }

// LockIssued reports whether that endorsement has come back durable.
func (s *Slot) LockIssued() bool { return s.round(s.lock.Round).endorsements.heard.Has(s.view.Self) }

// Active reports whether this operator has begun to take part.
func (s *Slot) Active() bool { return s.active }

// Round returns the round that this operator is in.
func (s *Slot) Round() uint32 { return s.current }

// Own returns an entry of this operator's, if it has come back durable.
func (s *Slot) Own(kind cert.Kind, round uint32) (cert.Signed, bool) {
	if b := s.round(round).ballot(kind); b.heard.Has(s.view.Self) {
		return b.signed(s.view.Self), true
	}
	return cert.Signed{}, false
}

// Backers returns the operators that have named digest, and so should hold its body.
func (s *Slot) Backers(digest record.Digest) (seats roster.Set) {
	named := func(r *round) {
		for _, b := range []*ballot{&r.votes, &r.endorsements, r.proposals} {
			if b != nil && b.find(digest) != nil {
				seats |= b.find(digest).seats
			}
		}
	}
	named(&s.zero)
	for _, r := range s.later {
		named(r)
	}
	for _, q := range []*quorum{s.proofOf(digest), s.certificate} {
		if q != nil && q.Digest == digest {
			seats |= q.seats
		}
	}
	return seats
}

// Voters returns the operators heard in round 0, and when they first made a quorum (0 for not yet).
func (s *Slot) Voters() (roster.Set, time.Duration) { return s.zero.votes.heard, s.zero.quorate }
