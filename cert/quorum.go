package cert

import (
	"errors"
	"fmt"

	"github.com/ark-registry/ark/codec"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// A Quorum shows that 9 operators said the same entry. Of votes, it is a proof. Of endorsements, it is a certificate.
type Quorum struct {
	Entry
	Members []Member // by seat, ascending
}

// Code is the binary layout.
func (q *Quorum) Code(c *codec.Codec) {
	q.Entry.Code(c)
	var last *Place
	codec.List(c, &q.Members, roster.MaxSeats, func(m *Member, c *codec.Codec) {
		m.codeAfter(c, last)
		if m.Place != nil {
			last = m.Place
		}
	})
}

// Signers returns the members' seats.
func (q *Quorum) Signers() (seats roster.Set) {
	for _, m := range q.Members {
		seats = seats.With(m.Header.Seat)
	}
	return seats
}

// compatible reports whether two operators may stand in one quorum. If one knew that the other had lost its memory since,
// the other may have forgotten this entry and said something else.
func compatible(a, b *Header) bool {
	return a.Roster == b.Roster && !a.Outdates(b) && !b.Outdates(a)
}

// Assemble picks a quorum out of candidates, whose verified headers are indexed by seat. It returns 0 if there is none.
func Assemble(size roster.Size, candidates roster.Set, headers *[roster.MaxSeats]*Header) roster.Set {
	if candidates.Len() < size.Quorum() {
		return 0
	}
	var chosen roster.Set
	for a := range candidates.Seats() {
		for b := range chosen.Seats() {
			if compatible(headers[a], headers[b]) {
				continue
			}
			// One of the two must go. At most Liars can, so there are at most 16 branches.
			if quorum := Assemble(size, candidates.Without(a), headers); quorum != 0 {
				return quorum
			}
			return Assemble(size, candidates.Without(b), headers)
		}
		chosen = chosen.With(a)
		if chosen.Len() == size.Quorum() {
			break
		}
	}
	return chosen
}

// Quorum checks that exactly a quorum of one shard's operators said q's entry.
func (v *Verifier) Quorum(q *Quorum, shard int) error {
	if err := q.complete(); err != nil {
		return err
	}
	if len(q.Members) != v.Size().Quorum() || q.Digest.IsZero() {
		return fmt.Errorf("%w: needs %d operators and a record, has %d", ErrInvalid, v.Size().Quorum(), len(q.Members))
	}
	headers := make([]*Header, 0, roster.MaxSeats)
	for _, m := range q.Members {
		if m.Header.Shard != shard || !m.holds(&q.Entry) {
			return fmt.Errorf("%w: operator %d did not say that, in this shard", ErrInvalid, m.Header.Seat)
		}
		headers = append(headers, m.Header)
	}
	verdict := v.headers(headers...)
	if verdict != nil && !errors.Is(verdict, ErrRetired) {
		return verdict
	}
	for i, h := range headers {
		for _, earlier := range headers[:i] {
			if earlier.Seat >= h.Seat || !compatible(earlier, h) {
				return fmt.Errorf("%w: operators %d and %d cannot stand together", ErrInvalid, earlier.Seat, h.Seat)
			}
		}
	}
	return verdict // ErrRetired is reported last, so that it vouches for all the rest
}

// certificate checks that q certifies digest for slot.
func (v *Verifier) certificate(q *Quorum, shard int, slot record.Slot, digest record.Digest) error {
	if q.Kind != Endorsement || q.Slot != slot || q.Digest != digest {
		return fmt.Errorf("%w: the certificate is for something else", ErrInvalid)
	}
	return v.Quorum(q, shard)
}
