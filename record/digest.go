package record

import (
	"encoding/hex"
	"fmt"

	"github.com/ark-registry/ark/internal/codec"
)

// A Digest is a SHA-256 hash. The zero Digest stands for nothing, such as no previous record or an empty tree.
type Digest [32]byte

// IsZero reports whether d stands for nothing.
func (d Digest) IsZero() bool { return d == Digest{} }

func (d Digest) String() string { return hex.EncodeToString(d[:]) }

// MarshalText returns d in hexadecimal.
func (d Digest) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, d[:]), nil }

// UnmarshalText reads 64 hexadecimal digits.
func (d *Digest) UnmarshalText(text []byte) error { return unhex(d[:], text) }

// Code reads or writes the binary layout.
func (d *Digest) Code(c *codec.Codec) { c.Fixed(d[:]) }

func unhex(dst, text []byte) error {
	if len(text) != 2*len(dst) {
		return fmt.Errorf("want %d hexadecimal digits, have %d", 2*len(dst), len(text))
	}
	_, err := hex.Decode(dst, text)
	return err
}

// Tagged starts a message that will be signed. The purpose and the registry's id keep the signature from being valid
// for another purpose, or in another registry.
func Tagged(purpose string, registry Digest, room int) []byte {
	buf := make([]byte, 0, len(purpose)+1+len(registry)+room)
	return append(append(append(buf, purpose...), 0), registry[:]...)
}
