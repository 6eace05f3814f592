package roster

import (
	"crypto/ecdh"
	"crypto/sha256"
	"fmt"

	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/record"
)

// A SealingKey is the X25519 key for which claimants wrap an operator's shares: see package seal.
type SealingKey [32]byte

// SealingSecret derives an operator's private sealing key from its signing key, so that it has only one secret to keep.
func SealingSecret(key record.PrivateKey) *ecdh.PrivateKey {
	seed := key.Seed()
	return x25519Key(sha256.Sum256(append([]byte("ark/sealing-key\x00"), seed[:]...)))
}

// SealingKeyOf returns the sealing key that the roster lists for the operator with this signing key.
func SealingKeyOf(key record.PrivateKey) SealingKey {
	return SealingKey(SealingSecret(key).PublicKey().Bytes())
}

func x25519Key(secret [32]byte) *ecdh.PrivateKey {
	key, _ := ecdh.X25519().NewPrivateKey(secret[:]) // any 32 bytes will do
	return key
}

func (k SealingKey) String() string { return record.Digest(k).String() }

// MarshalText returns k in hexadecimal.
func (k SealingKey) MarshalText() ([]byte, error) { return record.Digest(k).MarshalText() }

// UnmarshalText reads 64 hexadecimal digits.
func (k *SealingKey) UnmarshalText(text []byte) error { return (*record.Digest)(k).UnmarshalText(text) }

// Code reads or writes the binary layout.
func (k *SealingKey) Code(c *codec.Codec) { c.Fixed(k[:]) }

// checkSealingKeys refuses a key of small order, whose shares anyone could unwrap, and two keys that one secret opens. A key
// has several spellings, so keys are compared by what each shares with one fixed secret, which is 32 zero bytes.
func checkSealingKeys(operators []Operator) error {
	probe, seen := x25519Key([32]byte{}), map[string]bool{}
	for seat, o := range operators {
		public, _ := ecdh.X25519().NewPublicKey(o.SealingKey[:]) // any 32 bytes will do
		shared, err := probe.ECDH(public)
		if err != nil || seen[string(shared)] {
			return fmt.Errorf("%w: the sealing key of seat %d is missing, of small order, or the same as another's", ErrBadRoster, seat)
		}
		seen[string(shared)] = true
	}
	return nil
}
