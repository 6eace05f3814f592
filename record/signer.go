package record

import (
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
)

// A Signer is an owner's key, wherever its secret is kept. A PrivateKey is one, and NewSigner makes one of a crypto.Signer.
type Signer interface {
	Public() PublicKey
	// SignMessage signs a message that starts as Tagged says.
	SignMessage(message []byte) (Signature, error)
}

// SignMessage is Sign, and never fails.
func (k PrivateKey) SignMessage(message []byte) (Signature, error) { return k.Sign(message), nil }

// NewSigner signs through an Ed25519 key that is kept elsewhere, such as in an agent, a hardware token or a key service.
func NewSigner(key crypto.Signer) (Signer, error) {
	public, ok := key.Public().(ed25519.PublicKey)
	if !ok || len(public) != ed25519.PublicKeySize {
		return nil, fmt.Errorf("%w: a %T is not an Ed25519 key", ErrBadKey, key.Public())
	}
	return externalSigner{key, PublicKey(public)}, nil
}

// ErrCannotSign means that a key which is kept elsewhere has given no signature. It may do so later.
var ErrCannotSign = errors.New("cannot sign")

type externalSigner struct {
	key    crypto.Signer
	public PublicKey
}

func (s externalSigner) Public() PublicKey { return s.public }

// SignMessage verifies the signature that the external key returns, so that a faulty device is found out here and not
// blamed on the operators.
func (s externalSigner) SignMessage(message []byte) (Signature, error) {
	signature, err := s.key.Sign(rand.Reader, message, crypto.Hash(0))
	if err == nil && (len(signature) != len(Signature{}) || !s.public.Verify(message, (*Signature)(signature))) {
		err = errors.New("its signature does not verify")
	}
	if err != nil {
		return Signature{}, fmt.Errorf("%w with %s: %w", ErrCannotSign, s.public.Checksummed(), err)
	}
	return Signature(signature), nil
}
