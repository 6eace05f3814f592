package agree

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// In round 0 each operator votes for the first valid record that it holds. While that is the only one, there are no further
// rounds and no timers: this is Byzantine consistent broadcast, which liars cannot slow.
//
// Rivals may split the votes. In rounds 1 to 3 everyone then votes for the same favourite, with no proposer to wait for: the
// record that the highest-ranked operator voted for in round 0. Such a vote is a record's credential. If liars spoil those
// rounds too, coordinators take turns from round 4. Nothing that happens in one slot changes the timers of another.
// journal/rounds.md has the alternatives.
//
// An operator that tires of waiting for a coordinator does not vote nil. It passes, by a proposal of nil, and can still vote.
// With four faults a round needs all nine votes, so a nil from any one would spoil it: see journal/stalled-checkpoints.md.
const (
	// FirstCoordinated is the first round in which a coordinator proposes.
	FirstCoordinated = 4
	// lastSteady is the last round before timers grow. By then five coordinators, one of them honest, have failed.
	lastSteady = FirstCoordinated + 4
)

// A coordinated round's timers are these multiples of the grace, and run from entering it.
const (
	patience = 2 // the coordinator waits to be shown the others' proofs, and then proposes
	timeout  = 5 // whoever has not voted passes
	length   = 6 // the round ends, if the ninth operator was heard at least a patience ago
)

// Never is a time that does not come.
const Never = time.Duration(1<<63 - 1)

// A View is what an operator knows about the others, shared by its slots. None of it bears on safety, and none of it rests
// on another operator's word, so liars cannot turn it against the honest.
type View struct {
	Size roster.Size
	Self int
	// Convicted are the operators against which there is evidence. Their round-0 votes are no credentials.
	Convicted roster.Set
	// Absent are those, and the ones that this operator does not hear from. Nobody waits for their votes or proposals.
	Absent roster.Set
	// Grace is how long a round without a coordinator lasts after its ninth vote. Every other timer is a multiple.
	Grace time.Duration
	// Eager coordinators propose at once until timers begin to grow. It suits slots that have no rounds before theirs.
	Eager bool
	// Linger is for how many graces a promising round waits for the votes that it lacks, or 0. It suits bodies that can take
	// an operator long to validate.
	Linger int

	assembly assembly
}

// Step says whatever can now be said, and returns when it must be called again if nothing is heard. Time starts above 0.
func (s *Slot) Step(h Host, now time.Duration) (wake time.Duration) {
	if s.certificate != nil {
		s.finish(h)
		return Never
	}
	for s.active {
		r := s.enter(h, now)
		s.endorse(h)
		wake = s.choose(h, r, now)
		if !r.voted && !r.proposed {
			return wake
		}
		s.persuade(h, r)
		leaveAt := s.leaveAt(h, r, now)
		if now < leaveAt {
			return min(wake, leaveAt)
		}
		s.current++
	}
	return Never
}

// Contested reports whether the operator holds two valid records, or has left round 0, or has conceded.
func (s *Slot) Contested() bool { return len(s.valid) > 1 || s.current > 0 || s.conceded }

// Concede lets the operator follow those who have left round 0, though none of them has shown it a second record. An honest
// one may have lost that in a restart. It can never come back to endorse in round 0, and the others may not finish without it.
// A liar can pose as one, so this is only for a slot that is long overdue.
func (s *Slot) Concede() { s.conceded = s.conceded || s.Ahead() != 0 }

// Dispute lets the operator leave round 0, because it knows of an honest vote for a record that it will not take.
func (s *Slot) Dispute() { s.conceded = true }

// Quiet reports that Step has nothing to do about the entries just heard. That is so for most entries of most slots.
func (s *Slot) Quiet() bool {
	if s.certificate != nil || s.conceded {
		return false
	}
	if !s.Contested() {
		return s.zero.voted && s.later == nil && s.zero.endorsed == (s.proof != nil)
	}
	r := s.round(s.current)
	switch {
	case !r.voted || s.current >= FirstCoordinated || s.reaching(s.current+1).Len() >= s.view.Size.OneHonest():
		return false
	case s.proof != nil && s.proof.Round >= s.current:
		return s.proof.Round == s.current && r.endorsed && r.quorate != 0
	}
	return s.heardIn(r).Len() < s.view.Size.Quorum() && (s.current == 0 || s.dissenters(r, r.votes.heard, s.voted.Digest) == 0)
}

// heardIn returns the operators that have been heard in the current round or a later one. In round 0 only a vote counts.
func (s *Slot) heardIn(r *round) roster.Set { return r.votes.heard | s.reaching(max(1, s.current)) }

// Entered returns when the operator came to the round that it is in.
func (s *Slot) Entered() time.Duration { return s.round(s.current).entered }

// enter skips to the latest round that some honest operator is known to have reached, and returns it.
func (s *Slot) enter(h Host, now time.Duration) *round {
	if s.current > 0 || s.zero.voted {
		if s.proof != nil {
			s.current = max(s.current, s.proof.Round)
		}
		for s.reaching(s.current+1).Len() >= s.view.Size.OneHonest() {
			s.current++
		}
	}
	r := s.round(s.current)
	if r.entered == 0 {
		r.entered = now
		if s.current >= FirstCoordinated && s.proof != nil && s.proof.Round < s.current {
			h.Show(roster.Set(0).With(s.coordinator()), s.Proof(), nil)
		}
	}
	return r
}

// reaching returns the operators that have been heard in this round or a later one. The round must be above 0.
func (s *Slot) reaching(round uint32) (seats roster.Set) {
	for seat, reached := range s.reached[:s.view.Size] {
		if reached >= round {
			seats = seats.With(seat)
		}
	}
	return seats
}

// Ahead returns the operators that have left round 0.
func (s *Slot) Ahead() roster.Set { return s.reaching(1) }

// choose votes if it can, and otherwise gives up or returns when to try again.
func (s *Slot) choose(h Host, r *round, now time.Duration) (wake time.Duration) {
	if r.voted {
		return Never
	}
	if s.current == 0 {
		s.vote(h, s.valid[0])
		return Never
	}
	wake = Never
	var digest record.Digest
	switch {
	case s.proof != nil && s.proof.Round == s.current:
		digest = s.proof.Digest
	case s.current < FirstCoordinated:
		digest, _ = s.favourite()
	default:
		if s.coordinator() == s.view.Self && !r.proposed {
			wake = s.propose(h, r, now)
		}
		digest = cmp.Or(s.backed(r), r.ballot(cert.Proposal).of(s.coordinator()))
	}
	if !digest.IsZero() {
		s.vote(h, digest)
	}
	switch giveUpAt := r.entered + s.timer(timeout); {
	case r.voted || r.proposed:
	case now < giveUpAt && !s.skipped():
		return min(wake, giveUpAt)
	case s.current < FirstCoordinated:
		s.vote(h, record.Digest{})
	default:
		s.say(h, cert.Proposal, record.Digest{})
	}
	return Never
}

// timer returns a multiple of the grace, stretched in late rounds so that any network is timely in the end.
func (s *Slot) timer(graces int) time.Duration {
	d := time.Duration(graces) * s.view.Grace
	if s.current > lastSteady {
		d = d * time.Duration(s.current-lastSteady+2) / 2
	}
	return d
}

// proven returns the record with the newest proof or own lock, or zero. A restart keeps a lock of round 0, and loses its proof.
func (s *Slot) proven() record.Digest {
	if s.proof != nil && (s.lock.Digest.IsZero() || s.proof.Round >= s.lock.Round) {
		return s.proof.Digest
	}
	return s.lock.Digest
}

// noSeat stands for the credential of a favourite that needs none, or has none.
const noSeat = -1

// favourite returns the record to stand for when nobody proposes one, and the seat whose credential chose it.
func (s *Slot) favourite() (record.Digest, int) {
	if proven := s.proven(); !proven.IsZero() {
		return proven, noSeat
	}
	return s.best()
}

// best returns the valid record whose credential ranks highest. Any order on the records themselves, such as by digest or by
// age, would give every race to a gang that prepared for it. So would the most votes, since the gang's four are a bloc.
func (s *Slot) best() (record.Digest, int) {
	for _, seat := range s.ranked() {
		if digest := s.zero.votes.of(seat); s.Holds(digest) && !(s.view.Convicted | s.fickle).Has(seat) {
			return digest, seat
		}
	}
	return s.valid[0], noSeat
}

// betterMissing reports whether any operator, apart from some, ranks above the best credential.
func (s *Slot) betterMissing(apart roster.Set) bool {
	_, best := s.best()
	for _, seat := range s.ranked() {
		if seat == best || !apart.Has(seat) {
			return seat != best
		}
	}
	return false
}

// readyForNext reports whether the operator knows what to vote for in the next round, as well as it would after waiting. A later round
// than 0 has failed because some were shown a vote that others were not, perhaps by an operator that is absent to those. They need
// a round trip to be persuaded, and would otherwise spoil the next round too.
func (s *Slot) readyForNext() bool {
	if s.current == 0 {
		return !s.betterMissing(s.view.Absent)
	}
	favourite, _ := s.favourite()
	return favourite != s.voted.Digest || !s.proven().IsZero() || !s.betterMissing(s.view.Convicted|s.fickle)
}

// persuade shows those who vote against the favourite what makes it the favourite, since a liar may have shown that only to
// some. Sending it with every vote would cost several times all the other bytes of a race.
func (s *Slot) persuade(h Host, r *round) {
	if s.current == 0 || s.current >= FirstCoordinated || s.proof != nil && s.proof.Round == s.current {
		return
	}
	among := r.votes.heard
	if s.hopeless(r) {
		among = s.view.Size.All() // this operator may have moved on by the time that their votes come
	}
	if s.dissenters(r, among, s.voted.Digest) == 0 {
		return
	}
	favourite, seat := s.favourite()
	dissenters := s.dissenters(r, among, favourite)
	r.persuaded |= dissenters
	switch {
	case dissenters == 0:
	case seat != noSeat:
		credential := s.zero.votes.signed(seat)
		h.Show(dissenters, nil, &credential)
	case s.proof != nil:
		h.Show(dissenters, s.Proof(), nil)
	}
}

// dissenters returns those of some operators who have not voted for a record in a round, nor been shown why they should.
func (s *Slot) dissenters(r *round, among roster.Set, digest record.Digest) roster.Set {
	return among.Without(s.view.Self) &^ r.persuaded &^ s.view.Convicted &^ r.votes.naming(digest)
}

// Confront shows those who are against a record all its credentials. Liars may have told each side that they are with it.
func (s *Slot) Confront(h Host, digest record.Digest) {
	for seat := range s.zero.votes.naming(digest).Seats() {
		credential := s.zero.votes.signed(seat)
		h.Show(s.Against(digest).Without(s.view.Self), nil, &credential)
	}
}

// leaveAt returns when to leave a round in which this operator has spoken. Timers begin anew at each start, so a round from
// before a restart is given only a grace: operators that keep restarting would never outlive a coordinator's.
func (s *Slot) leaveAt(h Host, r *round, now time.Duration) time.Duration {
	if s.current == cert.MaxRound {
		return Never // An entry of the next round could not be encoded, and the operator would stop on it at every start.
	}
	if !s.Contested() {
		// Whoever has moved on holds a second record, or lies. If it is honest, the others may not finish without it.
		if s.Ahead() != 0 {
			h.Need(record.Digest{})
		}
		return Never
	}
	if s.heardIn(r).Len() < s.view.Size.Quorum() {
		return Never
	}
	if r.quorate == 0 {
		r.quorate = now
	}
	switch {
	case s.skipped() && r.passers().Len() >= s.view.Size.Quorum():
		// A coordinator that is present may only now be learning of the round, from these very passes.
		return now
	case !r.restored && !r.endorsed && s.promising(r):
		return r.quorate + s.timer(s.view.Linger)
	case s.current >= FirstCoordinated && !r.restored:
		// An operator that came to the round long before the others must not leave it just as they vote.
		return max(r.entered+s.timer(length), r.quorate+s.timer(patience))
	case s.current < FirstCoordinated-1 && s.hopeless(r) && s.readyForNext():
		return now
	}
	return r.quorate + s.view.Grace
}

// backed returns a record that five have voted for in a round, if the slot lingers. One of the five is honest, so the rest can
// follow them whatever the coordinator has shown.
func (s *Slot) backed(r *round) record.Digest {
	for _, t := range r.votes.tallies {
		if s.view.Linger != 0 && t.seats.Len() >= s.view.Size.OneHonest() {
			return t.digest
		}
	}
	return record.Digest{}
}

// promising reports whether five back a record, and all the others may yet vote for it. Another round would then be a detour.
// The others cannot tell that an operator is locked against that record, so it moves on, and they follow once they hear that.
func (s *Slot) promising(r *round) bool {
	backed := s.backed(r)
	return !backed.IsZero() && s.mayVote(backed) && (r.votes.heard&^r.votes.naming(backed)|s.reaching(s.current+1))&^s.view.Convicted == 0
}

// passers returns the operators that have passed in a round, and have not voted in it since.
func (r *round) passers() roster.Set {
	return r.ballot(cert.Proposal).naming(record.Digest{}) &^ r.votes.heard
}

// hopeless reports whether five operators have voted against each record in a round, or are absent, so that no proof is to be expected.
func (s *Slot) hopeless(r *round) bool {
	return (r.votes.heard|s.view.Absent).Len()-r.votes.most(s.disregarded(cert.Vote, s.current)) >= s.view.Size.OneHonest()
}

// disregarded returns the operators whose entries make no quorum here. In a race the convicted would complete a proof for some of the
// honest and not for the rest, in round after round. They count again under a coordinator, or if the others are too few.
func (s *Slot) disregarded(kind cert.Kind, round uint32) roster.Set {
	if kind != cert.Vote || round >= FirstCoordinated || !s.Contested() || s.view.Absent.Len() > s.view.Size.Liars() {
		return 0
	}
	return s.view.Convicted
}

// Ranking returns a slot's own order of the operators, highest first.
func Ranking(id record.Slot, size roster.Size) (order [roster.MaxSeats]int) {
	var buf [64]byte
	input := append(buf[:0], "ark/rank\x00"...)
	input = append(input, id.Name[:]...)
	seed := sha256.Sum256(binary.AppendUvarint(input, id.Version))
	for seat := range int(size) {
		place := int(binary.BigEndian.Uint16(seed[2*seat:])) % (seat + 1)
		order[seat], order[place] = order[place], seat
	}
	return order
}

// ranked returns the slot's Ranking.
func (s *Slot) ranked() []int {
	if s.ranking == nil {
		s.ranking = new(Ranking(s.ID, s.view.Size))
	}
	return s.ranking[:s.view.Size]
}

// coordinator returns the current round's.
func (s *Slot) coordinator() int {
	return s.ranked()[(s.current-FirstCoordinated)%uint32(s.view.Size)]
}

// skipped reports whether the current round has a coordinator that is not worth waiting for. From the second lap on everyone
// is, in case this operator's own link is at fault.
func (s *Slot) skipped() bool {
	firstLap := s.current >= FirstCoordinated && s.current < FirstCoordinated+uint32(s.view.Size)
	return firstLap && s.view.Absent.Has(s.coordinator())
}

// propose says the coordinator's choice once it is time and it holds the body, and returns when to try again. Without a proof
// it stands by its own last vote: the best record can change under it, and liars would choose the moment. A restart in the
// round before counts as having waited.
func (s *Slot) propose(h Host, r *round, now time.Duration) (wake time.Duration) {
	eager := s.view.Eager && s.current <= lastSteady || s.round(s.current-1).restored
	if at := r.entered + s.timer(patience); now < at && !eager {
		return at
	}
	digest := s.proven()
	if digest.IsZero() {
		digest = s.leaderless.Digest
	}
	if digest.IsZero() {
		digest = h.Draft()
	}
	if !digest.IsZero() && s.obtain(h, digest) {
		s.say(h, cert.Proposal, digest)
	}
	return Never
}
