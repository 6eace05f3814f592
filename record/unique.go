package record

import (
	"crypto/rand"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// Uniquely returns signers for the same keys that never make the same signature twice. A record's digest covers its signatures, so
// whoever signs with them can tell their own record from any other with the same content. Verifiers see ordinary signatures.
//
// That takes the secret. A key that is kept elsewhere is returned as it is, and all is then false.
func Uniquely(keys ...Signer) (signers []Signer, all bool) {
	all = true
	for _, key := range keys {
		switch private := key.(type) {
		case PrivateKey:
			key = uniqueSigner{private}
		case *PrivateKey:
			key = uniqueSigner{*private}
		default:
			all = false
		}
		signers = append(signers, key)
	}
	return signers, all
}

type uniqueSigner struct{ PrivateKey }

// SignMessage hashes random bytes into the signature's nonce, beside the secret and the message. So bad randomness cannot leak the key.
func (s uniqueSigner) SignMessage(message []byte) (Signature, error) {
	signature, err := s.key().Sign(rand.Reader, message, &ed25519.Options{AddedRandomness: true})
	if err != nil {
		return Signature{}, err
	}
	return Signature(signature), nil
}
