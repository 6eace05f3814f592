// Package ecdsa signs sooner than crypto/ecdsa, which spends about half of its time on other things than the curve: on inverting the nonce by
// exponentiation, and on setting up hashes. A test holds the two to the same bytes.
//
// Nothing shows that its timing keeps the key secret, so the DNS gateway does not use it. See journal/dns-speed.md.
package ecdsa

import (
	"crypto/ecdh"
	"crypto/elliptic"
	"crypto/sha256"
	"math/big"

	"filippo.io/bigmod"
)

// A Key is a private key on P-256.
type Key struct{ secret scalar }

// A scalar is a big-endian number of the size of P-256's order.
type scalar = [32]byte

// A signature is ECDSA's two numbers, as DNSSEC writes them (RFC 6605).
type signature [64]byte

var (
	bigOrder = elliptic.P256().Params().N
	order, _ = bigmod.NewModulus(bigOrder.Bytes())
)

// sign takes its nonce from the key and the digest (RFC 6979), so not even a restored virtual machine can use one nonce for two digests.
func (k *Key) sign(digest scalar) signature {
	e, _ := bigmod.NewNat().SetOverflowingBytes(digest[:], order)
	nonces := newGenerator(k.secret, scalar(e.Bytes(order)))
	for {
		if both, ok := k.signWith(nonces.next(), e); ok {
			return both
		}
		nonces.stir(0, nil) // One nonce in four billion is too large.
	}
}

// signWith returns r, the x of nonce·G, and s = (e + r·secret) / nonce.
func (k *Key) signWith(nonce scalar, e *bigmod.Nat) (both signature, ok bool) {
	multiple, err := ecdh.P256().NewPrivateKey(nonce[:])
	if err != nil {
		return both, false
	}
	r, _ := bigmod.NewNat().SetOverflowingBytes(multiple.PublicKey().Bytes()[1:33], order)
	s, _ := bigmod.NewNat().SetBytes(k.secret[:], order)

	// Euclid's algorithm is quick, but its time tells something of its input, and a few bits of many nonces give the key away. So it is
	// given the nonce times a secret factor that is used for nothing else, which says nothing of the nonce.
	factor := mac(nonce, []byte("ark/dnssec-blinding"))
	blind, _ := bigmod.NewNat().SetOverflowingBytes(factor[:], order)
	blinded, _ := bigmod.NewNat().SetBytes(nonce[:], order)
	var number big.Int
	number.ModInverse(number.SetBytes(blinded.Mul(blind, order).Bytes(order)), bigOrder)
	inverse, _ := bigmod.NewNat().SetBytes(number.FillBytes(both[:32]), order)

	s.Mul(r, order).Add(e, order).Mul(inverse.Mul(blind, order), order)
	copy(both[:], r.Bytes(order))
	copy(both[32:], s.Bytes(order))
	return both, r.IsZero()|s.IsZero() == 0
}

// A generator is that of RFC 6979, section 3.2.
type generator struct{ k, v scalar }

func newGenerator(secret, digest scalar) (g generator) {
	for i := range g.v {
		g.v[i] = 1
	}
	seed := append(append(make([]byte, 0, 64), secret[:]...), digest[:]...)
	g.stir(0, seed)
	g.stir(1, seed)
	return g
}

func (g *generator) stir(step byte, seed []byte) {
	g.k = mac(g.k, g.v[:], []byte{step}, seed)
	g.next()
}

func (g *generator) next() scalar {
	g.v = mac(g.k, g.v[:])
	return g.v
}

// mac is HMAC-SHA256 (RFC 2104). For a short message, crypto/hmac takes longer to allocate than to hash.
func mac(key [sha256.Size]byte, message ...[]byte) [sha256.Size]byte {
	text := make([]byte, sha256.BlockSize, 3*sha256.BlockSize)
	padded := func(pad byte) []byte {
		for i, b := range key {
			text[i], text[len(key)+i] = b^pad, pad
		}
		return text
	}
	inner := padded(0x36)
	for _, part := range message {
		inner = append(inner, part...)
	}
	sum := sha256.Sum256(inner)
	return sha256.Sum256(append(padded(0x5c), sum[:]...))
}
