package cert

import (
	"errors"
	"fmt"

	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// A Quorum shows that a quorum of operators (9 of 13) signed the same entry in one epoch. If the entry endorses a
// record or a checkpoint, the Quorum is its certificate.
type Quorum struct {
	Entry
	Place   *Place   // of the record in the list, if the kind is KindWinners
	Members []Member // by seat, ascending
}

// Code reads or writes the binary layout.
func (q *Quorum) Code(c *codec.Codec) {
	q.Entry.codeAlone(c)
	if q.Kind == KindWinners {
		codec.Pointer(&q.Place, c)
	}
	codec.List(c, &q.Members, roster.MaxSeats, (*Member).Code)
}

// Signers returns the members' seats.
func (q *Quorum) Signers() (seats roster.Set) {
	for _, m := range q.Members {
		seats = seats.With(m.Header.Seat)
	}
	return seats
}

// Quorum checks that exactly a quorum of one shard's operators said q's entry.
func (v *Verifier) Quorum(q *Quorum, shard int) error {
	if err := q.complete(); err != nil {
		return err
	}
	if len(q.Members) != v.Size().Quorum() {
		return fmt.Errorf("%w: needs %d operators, has %d", ErrInvalid, v.Size().Quorum(), len(q.Members))
	}
	headers, leaf := make([]*Header, 0, roster.MaxSeats), q.Hash()
	for _, m := range q.Members {
		if m.Header.Shard != shard || !m.holds(leaf) {
			return fmt.Errorf("%w: operator %d did not say that, in this shard", ErrInvalid, m.Header.Seat)
		}
		headers = append(headers, m.Header)
	}
	verdict := v.headers(headers...)
	if verdict != nil && !errors.Is(verdict, ErrRetired) {
		return verdict
	}
	for i, h := range headers[1:] {
		if before := headers[i]; before.Seat >= h.Seat || before.Roster != h.Roster || before.Epoch != h.Epoch {
			return fmt.Errorf("%w: operators %d and %d cannot stand together", ErrInvalid, before.Seat, h.Seat)
		}
	}
	// ErrRetired means that all else is in order, so it is reported last.
	if verdict == nil && v.hasLostAKey(headers[0].Roster) {
		return ErrRetired
	}
	return verdict
}

// Retired reports whether a quorum that has been verified no longer counts: its roster has lost a key, or there has been a rescue since.
func (v *Verifier) Retired(q *Quorum) bool {
	return v.seatedSigners(q) < len(q.Members) || v.hasLostAKey(q.Members[0].Header.Roster)
}

func (v *Verifier) seatedSigners(q *Quorum) (seated int) {
	for _, m := range q.Members {
		if !v.Rescued(m.Header) && !v.Unseated(m.Header) {
			seated++
		}
	}
	return seated
}

var errOtherSubject = fmt.Errorf("%w: the certificate is for something else", ErrInvalid)

// certificate checks that q certifies the record of that slot and digest.
func (v *Verifier) certificate(q *Quorum, shard int, slot record.Slot, digest record.Digest) error {
	fastPath := q.Entry == Entry{Kind: KindFastPath, Name: slot.Name, Number: slot.Version, Digest: digest}
	if !fastPath && (q.Kind != KindWinners || q.Place == nil || !q.Place.in(q.Digest, slot, digest)) {
		return errOtherSubject
	}
	return v.Quorum(q, shard)
}
