// Package warrant defines a warrant: a seat's signed statement that a mirror is its relay. A client may give its writes
// to that mirror as it would to the operator, and count it as that seat. A warrant gives no vote, and no say in what a
// reader believes.
package warrant

import (
	"encoding/base64"
	"errors"
	"fmt"
	"time"

	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/record"
)

// The reasons for which a warrant does not hold.
var (
	ErrForged  = errors.New("the mirror's warrant is not signed for this registry")
	ErrExpired = errors.New("the mirror's warrant has expired")
)

const maxAddress = 255

// A Warrant certifies one mirror's key. It is valid until it expires, or its signer loses its seat. To withdraw it
// sooner, the administrator tells the operator to ignore it, after which the mirror has nowhere to pass writes on to.
type Warrant struct {
	Operator, Mirror record.PublicKey
	Expires          uint64 // in seconds since 1970
	Addr             string // where native clients reach the mirror, or empty
	URL              string // where browsers do, or empty
	Signature        record.Signature
}

func (w *Warrant) signed(c *codec.Codec) {
	w.Operator.Code(c)
	w.Mirror.Code(c)
	codec.Uint(c, &w.Expires, 1<<40)
	c.String(&w.Addr, maxAddress)
	c.String(&w.URL, maxAddress)
}

// Code reads or writes the binary layout.
func (w *Warrant) Code(c *codec.Codec) {
	w.signed(c)
	c.Fixed(w.Signature[:])
}

func (w *Warrant) message(registry record.Digest) []byte {
	return codec.Append(record.Tagged("ark/warrant", registry, 128), codec.Func(w.signed))
}

// Sign returns the warrant, signed with an operator's key.
func (w Warrant) Sign(registry record.Digest, operator record.PrivateKey) *Warrant {
	w.Operator = operator.Public()
	w.Signature = operator.Sign(w.message(registry))
	return &w
}

// Expiry is when the warrant stops holding.
func (w *Warrant) Expiry() time.Time { return time.Unix(int64(w.Expires), 0) }

// Verify checks the signature and the time. The caller must see that Operator has a seat.
func (w *Warrant) Verify(registry record.Digest, now time.Time) error {
	switch {
	case !w.Operator.Verify(w.message(registry), &w.Signature):
		return ErrForged
	case !now.Before(w.Expiry()):
		return fmt.Errorf("%w, on %s", ErrExpired, w.Expiry().UTC().Format(time.DateOnly))
	}
	return nil
}

// MarshalText returns the encoding, in base64.
func (w *Warrant) MarshalText() ([]byte, error) {
	raw, err := codec.AppendChecked(nil, w)
	return base64.StdEncoding.AppendEncode(nil, raw), err
}

// UnmarshalText reads what MarshalText wrote. It verifies nothing.
func (w *Warrant) UnmarshalText(text []byte) error {
	raw, err := base64.StdEncoding.AppendDecode(nil, text)
	if err != nil {
		return err
	}
	return codec.Decode(raw, w)
}
