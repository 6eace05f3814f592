package record

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"

	"github.com/ark-registry/ark/internal/codec"
)

// ErrWrongTenure is the kind of ErrWrongParent in which a record does not carry on the tenure of the version before it.
var ErrWrongTenure = fmt.Errorf("%w: it must be in format 2, with that version's tenure", ErrWrongParent)

// ErrReplayed is the kind of ErrWrongParent in which a claim follows a release that is later than its Since allows for.
var ErrReplayed = fmt.Errorf("%w: the claim is older than that release", ErrWrongParent)

// A Tenure identifies one unbroken holding of a name, from a claim to the next release. A transfer does not end it. It is a
// hash of the claim and of the date of the release before, so nobody who claims the name later can have the same one.
// The zero Tenure is nobody's.
type Tenure [16]byte

// Format1Tenure is shared by all the claims of format 1, whose later versions had no field to say which claim they came
// from. It is safe to rely on only once operators refuse claims of released names in that format: see
// roster.Rules.TakesClaim.
func Format1Tenure() Tenure { return Tenure([]byte("\x01ark/format-one\x01")) }

// HeldUnder returns the tenure under which r holds its name, or zero if r is nil or a release.
func (r *Record) HeldUnder() Tenure {
	switch {
	case r.Free():
		return Tenure{}
	case r.Format == Format1:
		return Format1Tenure()
	case r.Tenure.IsZero(): // r is the claim
		return r.tenureAfter(r.Freed)
	}
	return r.Tenure
}

// tenureAfter returns the tenure that the claim t begins, if it follows a release of that date.
func (t *Content) tenureAfter(freed uint64) Tenure {
	claim := t.unplaced()
	claim.Freed = freed
	sum := sha256.Sum256(codec.Append(append(make([]byte, 0, 256), "ark/tenure\x00"...), &claim))
	return Tenure(sum[:])
}

// lastFreed returns the date of the name's last release up to r, which the next version must state as its Freed. The
// record may be nil.
func (r *Record) lastFreed() uint64 {
	if r == nil {
		return 0
	}
	return max(r.Freed, r.ReleasedIn)
}

// checkTenure checks t against the record that it follows, which is nil or a release for a claim.
func (t *Content) checkTenure(prev *Record) error {
	isDowngrade := t.Format == Format1 && prev != nil && prev.Format == Format2
	if isDowngrade || t.Format == Format2 && t.Tenure != prev.HeldUnder() {
		return ErrWrongTenure
	}
	if t.Format == Format1 || prev == nil {
		return nil
	}
	if t.Freed != prev.lastFreed() {
		return ErrWrongTenure
	}
	if prev.Released() && !t.MayFollow(prev) {
		return ErrReplayed
	}
	return nil
}

// IsZero reports whether t is nobody's.
func (t Tenure) IsZero() bool { return t == Tenure{} }

func (t Tenure) String() string { return hex.EncodeToString(t[:]) }

// MarshalText returns t in hexadecimal.
func (t Tenure) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, t[:]), nil }

// UnmarshalText reads 32 hexadecimal digits.
func (t *Tenure) UnmarshalText(text []byte) error { return unhex(t[:], text) }

// Code is the binary layout, in which the zero Tenure takes one byte.
func (t *Tenure) Code(c *codec.Codec) {
	present := !t.IsZero()
	if c.Bool(&present); !present {
		return
	}
	if c.Fixed(t[:]); t.IsZero() {
		c.Fail(errors.New("a tenure of zeros must be left out"))
	}
}
