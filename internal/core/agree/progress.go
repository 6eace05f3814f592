package agree

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// In round 0 each operator votes for the first valid record that it sees. In round 1 all work out the same winner from
// the panel's round-0 votes, with no proposer to wait for. From round 2 on, a coordinator proposes.
const (
	resolution       = 1
	FirstCoordinated = 2
	// From this round on, a coordinator first waits to hear of any proof that liars revealed late in the round before.
	firstPatient = 5
)

// Never is a time that does not come.
const Never = time.Duration(1<<63 - 1)

// A View is what an operator knows about the others, shared by its slots. None of it bears on safety.
type View struct {
	Size roster.Size
	Self int
	// Panel is the operators that have no complaint about each other. The honest nearly always agree on it.
	Panel roster.Set
	// Awaited is the panel, and any others that this operator has no complaint about.
	Awaited roster.Set
	// Grace is how long round 0 lasts after its ninth vote. Every other timer is a multiple, and grows with the round.
	Grace time.Duration
}

func (s *Slot) grace() time.Duration {
	return s.view.Grace + s.view.Grace*time.Duration(max(s.current, FirstCoordinated)-FirstCoordinated)/4
}

// pause is how long the current round's coordinator waits before it proposes.
func (s *Slot) pause() time.Duration {
	if s.current < firstPatient {
		return 0
	}
	return 2 * s.grace()
}

// Begin starts this operator's part: with its round-0 vote for a record that it holds, or in a coordinated slot, with zero.
func (s *Slot) Begin(h Host, first record.Digest) {
	if !s.active && s.certificate == nil {
		if s.active = true; s.current == 0 {
			s.vote(h, first)
		}
	}
}

// Step says whatever can now be said, and returns when it must be called again if nothing is heard. Time starts above 0.
func (s *Slot) Step(h Host, now time.Duration) (wake time.Duration) {
	for s.active && s.certificate == nil {
		s.current = s.catchUp()
		r := s.round(s.current)
		if r.entered == 0 {
			r.entered = now
		}
		s.endorse(h)
		if !r.voted {
			if wake = s.choose(h, r, now); !r.voted {
				return wake
			}
		}
		if wake = s.leaveAt(h, r, now); now < wake {
			return wake
		}
		s.current++
	}
	return Never
}

// beyond returns the operators that have been heard in a later round than this one.
func (s *Slot) beyond(round uint32) (seats roster.Set) {
	for seat, reached := range s.reached[:s.view.Size] {
		if reached > round {
			seats = seats.With(seat)
		}
	}
	return seats
}

// catchUp returns the latest round that some honest operator is known to have reached.
func (s *Slot) catchUp() uint32 {
	round := s.current
	if s.proof != nil {
		round = max(round, s.proof.Round)
	}
	for s.beyond(round).Len() >= s.view.Size.OneHonest() {
		round++
	}
	return round
}

// choose votes in a round after round 0 if it can, and otherwise returns when to try again.
func (s *Slot) choose(h Host, r *round, now time.Duration) (wake time.Duration) {
	var digest record.Digest
	var awaited roster.Set // whose fault it is if this comes to nothing
	wake = r.entered + s.pause() + 2*s.grace()
	giveUp := now >= wake
	switch {
	case s.proof != nil && s.proof.Round == s.current:
		digest = s.proof.Digest
	case s.current == resolution:
		digest, awaited = s.favourite()
	default: // a coordinated round
		coordinator := s.coordinator()
		if ready := r.entered + s.pause(); coordinator == s.view.Self && now < ready {
			wake = ready
		} else if coordinator == s.view.Self && !r.proposed {
			s.propose(h)
		}
		digest = r.ballot(cert.Proposal).of(coordinator)
		if digest.IsZero() {
			awaited = awaited.With(coordinator)
		} else if !s.eligible(digest) {
			digest = record.Digest{}
		}
		// In the second lap everyone gets their turn, in case the complaints are mistaken.
		if !s.view.Awaited.Has(coordinator) && s.current < FirstCoordinated+uint32(s.view.Size) {
			giveUp, awaited = true, 0
		}
	}
	if !digest.IsZero() {
		s.vote(h, digest)
	}
	if !r.voted && giveUp {
		h.Blame(awaited)
		s.vote(h, record.Digest{})
	}
	return wake
}

// favourite returns the record to stand for when nobody has proposed one, and the operator whose vote chose it, if any.
func (s *Slot) favourite() (record.Digest, roster.Set) {
	switch {
	case s.proof != nil && (s.lock.Digest.IsZero() || s.proof.Round >= s.lock.Round):
		return s.proof.Digest, 0
	case !s.lock.Digest.IsZero():
		return s.lock.Digest, 0
	}
	votes, size := &s.zero.votes, s.view.Size
	voters := votes.heard & s.view.Panel
	if voters.Len() < size.Quorum() {
		voters = votes.heard
	}
	if voters.Len() < size.Quorum() {
		return record.Digest{}, 0
	}
	// Only liars may stand against a claim that reached all the honest operators first.
	if leader, count := votes.leader(voters); voters.Len()-count <= size.Liars() {
		return leader, 0
	}
	// Not the most votes: a bloc of four would award every crowded name.
	pivot := s.highest(voters)
	return votes.of(pivot), roster.Set(0).With(pivot)
}

// foregone reports whether the panel's missing round-0 votes could not change the favourite.
func (s *Slot) foregone() bool {
	votes, size, panel := &s.zero.votes, s.view.Size, s.view.Panel
	voters := votes.heard & panel
	leader, count := votes.leader(voters)
	switch {
	case voters.Len() < size.Quorum():
		return false
	case panel.Len()-count <= size.Liars():
		return true
	}
	pivot := s.highest(panel)
	return voters.Has(pivot) && (voters.Len()-count > size.Liars() || votes.of(pivot) == leader)
}

// leaveAt returns when to leave a round in which this operator has voted.
func (s *Slot) leaveAt(h Host, r *round, now time.Duration) time.Duration {
	heard := r.votes.heard | s.beyond(s.current) // one that has skipped this round will never vote in it
	if heard.Len() < s.view.Size.Quorum() {
		return Never
	}
	if r.quorate == 0 {
		r.quorate = now
	}
	among := s.view.Awaited
	if s.current == 0 {
		among = s.view.Panel
	} else if s.current >= firstPatient {
		among = s.view.Size.All()
	}
	// A proof that leans on votes from outside is no reason to stay: the others may never be shown those votes.
	_, count := r.votes.leader(among)
	hopeless := count+(among&^heard).Len() < s.view.Size.Quorum()
	if hopeless && (s.current > 0 || s.foregone()) {
		return now
	}
	deadline := r.quorate + s.grace()
	if r.endorsed {
		return deadline + 2*s.grace() // the certificate is one more delay away
	}
	if (among & heard).Len() < s.view.Size.Quorum() {
		deadline += s.grace() // it was outsiders' votes that started the timer, and without a quorum of its own, the panel splits
	}
	if now >= deadline {
		h.Blame(among &^ heard)
	}
	return deadline
}

// ranking is the slot's own order of the operators.
func (s *Slot) ranking() (order [roster.MaxSeats]int) {
	var buf [64]byte
	input := append(buf[:0], "ark/rank\x00"...)
	input = append(input, s.ID.Name[:]...)
	seed := sha256.Sum256(binary.AppendUvarint(input, s.ID.Version))
	for seat := range int(s.view.Size) {
		place := int(binary.BigEndian.Uint16(seed[2*seat:])) % (seat + 1)
		order[seat], order[place] = order[place], seat
	}
	return order
}

// highest returns the highest-ranked operator of a set that is not empty.
func (s *Slot) highest(among roster.Set) int {
	for _, seat := range s.ranking() {
		if among.Has(seat) {
			return seat
		}
	}
	panic("agree: no operator to rank")
}

// coordinator returns the current round's. After the first, they take turns in a way that needs no agreed panel.
func (s *Slot) coordinator() int {
	if s.current == FirstCoordinated {
		return s.highest(s.view.Panel)
	}
	return s.ranking()[(s.current-FirstCoordinated)%uint32(s.view.Size)]
}

// propose says the coordinator's choice, once it holds the body.
func (s *Slot) propose(h Host) {
	digest, _ := s.favourite()
	free := s.proof == nil && s.lock.Digest.IsZero()
	if free && (digest.IsZero() || !s.eligible(digest) || !h.Holds(digest)) {
		// The favourite may be a liar's vote for nothing. This operator's own choice, at least, is real.
		if digest = s.zero.votes.of(s.view.Self); digest.IsZero() {
			digest = h.Draft()
		} else if !s.eligible(digest) {
			digest, _ = s.zero.votes.leader(s.zero.votes.heard)
		}
	}
	if !digest.IsZero() && h.Holds(digest) {
		s.say(h, cert.Proposal, digest)
	}
}

// eligibility is what some set of round-0 votes allows a coordinator to propose. If the honest operators all voted for
// one record, no set allows any other.
type eligibility struct {
	any    bool            // there are 9 votes among which no record has 5
	backed []record.Digest // records with 5 votes
}

func (e *eligibility) add(size roster.Size, votes *ballot) {
	spread := 0
	for _, t := range votes.tallies {
		spread += min(t.seats.Len(), size.Liars())
		if t.seats.Len() >= size.OneHonest() && !e.allows(t.digest) {
			e.backed = append(e.backed, t.digest)
		}
	}
	e.any = e.any || spread >= size.Quorum()
}

func (e *eligibility) allows(digest record.Digest) bool {
	return e.any || slices.Contains(e.backed, digest)
}

func (s *Slot) eligible(digest record.Digest) bool {
	s.grounds.add(s.view.Size, &s.zero.votes)
	return s.grounds.allows(digest) || digest == s.lock.Digest || s.proofOf(digest) != nil
}

// Retire forgets the round-0 vote of a key that has left the roster, and what it allowed. Those who missed that vote no
// longer take it as grounds, and would refuse every proposal that rests on it.
func (s *Slot) Retire(seat int) {
	s.zero.votes.remove(seat)
	s.grounds = eligibility{}
}

// Grounds returns the round-0 votes, for a coordinator to show with its proposal.
func (s *Slot) Grounds() (votes []cert.Signed) {
	for seat := range s.zero.votes.heard.Seats() {
		votes = append(votes, s.zero.votes.signed(seat))
	}
	return votes
}

// HearGrounds takes a coordinator's verified round-0 votes as a whole, as HearQuorum does.
func (s *Slot) HearGrounds(votes []cert.Signed) {
	var shown ballot
	for i := range votes {
		if v := &votes[i]; v.Kind == cert.Vote && v.Round == 0 && v.Slot == s.ID {
			shown.add(v.Digest, &Source{header: v.Header}, 0)
		}
	}
	s.grounds.add(s.view.Size, &shown)
}
