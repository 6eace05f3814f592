package liar

import (
	"crypto/sha512"
	"slices"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"github.com/ark-registry/ark/record"
)

// SignWithOneNonce makes a valid Ed25519 signature whose first half is the same for every key and message. A signer
// chooses that half, so nothing may take it for a name. The nonce is 1, which gives the key away; a liar does not mind.
func SignWithOneNonce(key record.PrivateKey, message []byte) (signature record.Signature) {
	seed, public := key.Seed(), key.Public()
	expanded := sha512.Sum512(seed[:])
	expanded[0], expanded[31] = expanded[0]&248, expanded[31]&127|64
	copy(signature[:32], curve.ED25519_BASEPOINT_COMPRESSED[:])
	hash := sha512.Sum512(slices.Concat(signature[:32], public[:], message))
	// These calls fail only on a wrong length.
	secret, _ := scalar.NewFromBytesModOrder(expanded[:32])
	response, _ := scalar.NewFromBytesModOrderWide(hash[:])
	_ = response.Add(response.Mul(response, secret), scalar.One()).ToBytes(signature[32:])
	return signature
}
