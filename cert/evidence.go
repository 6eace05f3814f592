package cert

import (
	"errors"
	"fmt"

	"github.com/ark-registry/ark/internal/codec"
)

// Evidence shows that an operator has signed two things where it may sign only one: two batches under one number, or
// two entries that contradict each other. Both must be of one epoch. Two prepares or two leaves must also be of one
// life, so an operator that has lost its memory and rejoined is not accused for those. Its endorsements bind it in
// every life.
type Evidence struct {
	A, B Signed
	// Entries is set if the evidence is two entries that contradict each other. Otherwise it is two such headers, and A
	// and B hold nothing else.
	Entries bool
}

// Seat is the accused.
func (e *Evidence) Seat() int { return e.A.Header.Seat }

// Code reads or writes the binary layout.
func (e *Evidence) Code(c *codec.Codec) {
	c.Bool(&e.Entries)
	for _, s := range []*Signed{&e.A, &e.B} {
		if e.Entries {
			s.Code(c)
		} else {
			codec.Pointer(&s.Header, c)
		}
	}
}

// MarshalBinary returns the encoding.
func (e *Evidence) MarshalBinary() ([]byte, error) { return codec.AppendChecked(nil, e) }

// UnmarshalBinary decodes data, and keeps it. It verifies nothing.
func (e *Evidence) UnmarshalBinary(data []byte) error { return codec.Decode(data, e) }

// String says what the operator did.
func (e *Evidence) String() string {
	if e.complete() != nil {
		return "incomplete evidence"
	}
	if e.Entries {
		return fmt.Sprintf("operator %d signed two different entries for one %v (number %d, round %d)", e.Seat(), e.A.Kind, e.A.Number, e.A.Round)
	}
	return fmt.Sprintf("operator %d signed two batches numbered %d", e.Seat(), e.A.Header.Number)
}

// ErrEvidenceRetired means that some evidence verifies, but that retired keys could have made or provoked it. It
// matches ErrRetired.
var ErrEvidenceRetired = fmt.Errorf("%w", ErrRetired)

// Evidence checks that e proves a lie by an operator that is still seated.
func (v *Verifier) Evidence(e *Evidence) error {
	if err := e.complete(); err != nil {
		return err
	}
	for _, s := range []*Signed{&e.A, &e.B} {
		if e.Entries && !s.holds(s.Hash()) {
			return fmt.Errorf("%w: the entry is not in the batch", ErrInvalid)
		}
		if err := v.Header(s.Header); err != nil && !errors.Is(err, ErrRetired) {
			return err
		}
	}
	a, b := e.A.Header, e.B.Header
	clash := a.Contradicts(b)
	if e.Entries {
		mayBeForgotten := (e.A.Kind == KindPrepare || e.A.Kind == KindLeave) && a.Life() != b.Life()
		clash = e.A.Contradicts(e.B.Entry) && !mayBeForgotten
	}
	if !clash || a.Seat != b.Seat || a.Roster != b.Roster || a.Shard != b.Shard || a.Epoch != b.Epoch {
		return fmt.Errorf("%w: an honest operator could have signed both", ErrInvalid)
	}
	if v.hasLostAKey(a.Roster) {
		return ErrEvidenceRetired
	}
	return nil
}
