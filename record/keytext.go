package record

import (
	"crypto/sha256"
	"encoding/base32"
	"errors"
	"fmt"
	"strings"

	"github.com/oasisprotocol/curve25519-voi/curve"
)

// ErrBadKey is wrapped by the error for a public key that is mistyped, or that nobody could sign with.
var ErrBadKey = errors.New("bad public key")

// People copy keys by hand, and a name that is given to a mistyped key is lost for ever. So a key is shown as keyPrefix
// and then, in base 32, its 32 bytes and a checksum. Another algorithm would have another prefix.
const (
	keyPrefix    = "ark1"
	checksumSize = 8
)

var keyEncoding = base32.NewEncoding("abcdefghijklmnopqrstuvwxyz234567").WithPadding(base32.NoPadding)

// Checksummed returns the form of k that people pass to each other, which ParsePublicKey reads.
func (k PublicKey) Checksummed() string {
	sum := sha256.Sum256(append([]byte("ark/key\x00"), k[:]...))
	return keyPrefix + keyEncoding.EncodeToString(append(k[:], sum[:checksumSize]...))
}

// ParsePublicKey reads what Checksummed wrote, in either case, and accepts only a key that passes Check.
func ParsePublicKey(text string) (PublicKey, error) {
	text = strings.ToLower(text)
	encoded, ok := strings.CutPrefix(text, keyPrefix)
	if !ok {
		return PublicKey{}, fmt.Errorf("%w: it does not start with %q", ErrBadKey, keyPrefix)
	}
	var k PublicKey
	decoded, _ := keyEncoding.DecodeString(encoded) // whatever is wrong with it, the comparison below fails
	copy(k[:], decoded)
	if k.Checksummed() != text {
		return PublicKey{}, fmt.Errorf("%w: its checksum fails, so a character is wrong, missing or extra", ErrBadKey)
	}
	return k, k.Check()
}

// Check returns an error unless k could have come from a private key: it must be a point of the curve, in the subgroup of
// prime order, and not one that anybody can sign for. Operators check only the last of these, because a key that fails the
// others harms nobody but its owner.
func (k PublicKey) Check() error {
	point, err := curve.NewEdwardsPoint().SetCompressedY((*curve.CompressedEdwardsY)(&k))
	if err != nil || k.SmallOrder() || !point.IsTorsionFree() {
		return fmt.Errorf("%w: no Ed25519 private key belongs to %s", ErrBadKey, k.Checksummed())
	}
	return nil
}

// CheckKeys returns an error unless each of the owner's keys passes Check.
func (o Owner) CheckKeys() error {
	for _, key := range o.Keys {
		if err := key.Check(); err != nil {
			return fmt.Errorf("%w: %w", ErrBadOwner, err)
		}
	}
	return nil
}
