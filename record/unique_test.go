package record_test

import (
	"crypto/ed25519"
	"testing"

	"github.com/ark-registry/ark/record"
)

func TestUniqueSignaturesDifferAndVerifyAnywhere(t *testing.T) {
	key, message := record.GenerateKey(), []byte("message")
	signers, all := record.Uniquely(key, key, &key)
	if !all {
		t.Error("keys whose secret is at hand are said to sign alike")
	}
	public, seen := key.Public(), map[record.Signature]bool{key.Sign(message): true}
	for _, signer := range signers {
		signature, err := signer.SignMessage(message)
		if err != nil || seen[signature] || !ed25519.Verify(public[:], message, signature[:]) {
			t.Errorf("the signature is a repetition, or does not verify: %v", err)
		}
		seen[signature] = true
	}
}
