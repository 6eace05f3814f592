package record_test

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"errors"
	"io"
	"strings"
	"testing"

	"github.com/ark-registry/ark/record"
)

func TestNoSlipInAKeyGoesUnnoticed(t *testing.T) {
	key := record.KeyFromSeed([32]byte{1}).Public()
	text := key.Checksummed()
	for _, same := range []string{text, strings.ToUpper(text)} {
		if parsed, err := record.ParsePublicKey(same); err != nil || parsed != key {
			t.Fatal(parsed, err)
		}
	}
	slips := []string{"", key.String(), text + "a", text + "\n"}
	for i := range text {
		slips = append(slips, text[:i], text[:i]+text[i+1:])
		for _, c := range "abcdefghijklmnopqrstuvwxyz0123456789" {
			slips = append(slips, text[:i]+string(c)+text[i+1:], text[:i]+string(c)+text[i:])
		}
		if i > 0 {
			slips = append(slips, text[:i-1]+text[i:i+1]+text[i-1:i]+text[i+1:])
		}
	}
	for _, slip := range slips {
		if _, err := record.ParsePublicKey(slip); slip != text && !errors.Is(err, record.ErrBadKey) {
			t.Fatalf("%q: %v", slip, err)
		}
	}
}

func TestAKeyThatNobodyCouldHoldIsRefusedDespiteItsChecksum(t *testing.T) {
	for what, key := range map[string]record.PublicKey{"off the curve": {2}, "of small order": {1}, "outside the subgroup": {3}} {
		if _, err := record.ParsePublicKey(key.Checksummed()); !errors.Is(err, record.ErrBadKey) {
			t.Errorf("a key %s: %v", what, err)
		}
	}
}

// A faultyDevice signs something else than it was asked to.
type faultyDevice struct{ ed25519.PrivateKey }

func (d faultyDevice) Sign(random io.Reader, message []byte, options crypto.SignerOpts) ([]byte, error) {
	return d.PrivateKey.Sign(random, message[1:], options)
}

func TestSigningThroughACryptoSigner(t *testing.T) {
	registry := record.Digest{7}
	public, private, _ := ed25519.GenerateKey(nil)
	content := record.Content{Name: "a.ark", Version: 1, Owner: record.Sole(record.PublicKey(public))}
	sign := func(key crypto.Signer) error {
		signer, err := record.NewSigner(key)
		if err != nil {
			return err
		}
		signed, err := content.SignWith(registry, nil, signer)
		if err == nil && signed.Verify(registry, nil) != nil {
			t.Fatal("a record with a bad signature was made")
		}
		return err
	}
	if err := sign(private); err != nil {
		t.Fatal(err)
	}
	if sign(faultyDevice{private}) == nil {
		t.Fatal("a faulty device went unnoticed")
	}
	other, _ := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err := sign(other); !errors.Is(err, record.ErrBadKey) {
		t.Fatal(err)
	}
}

func TestATransferRequestHoldsOnlyAsItWasSigned(t *testing.T) {
	registry, a, b, stranger := record.Digest{7}, record.GenerateKey(), record.GenerateKey(), record.GenerateKey()
	signed := func() *record.TransferRequest {
		q := &record.TransferRequest{Name: "a.ark", Owner: record.Owner{Threshold: 2, Keys: []record.PublicKey{a.Public(), b.Public()}}}
		if err := errors.Join(q.Sign(registry, a), q.Sign(registry, b), q.Verify(registry)); err != nil {
			t.Fatal(err)
		}
		return q
	}
	for what, alter := range map[string]func(*record.TransferRequest){
		"another name":      func(q *record.TransferRequest) { q.Name = "b.ark" },
		"a lower threshold": func(q *record.TransferRequest) { q.Owner.Threshold = 1 },
		"another key":       func(q *record.TransferRequest) { q.Owner.Keys = append(q.Owner.Keys, stranger.Public()) },
		"nobody":            func(q *record.TransferRequest) { q.Owner, q.Signatures = record.Owner{}, nil },
		"too few":           func(q *record.TransferRequest) { delete(q.Signatures, b.Public()) },
		"a stranger's signature": func(q *record.TransferRequest) {
			delete(q.Signatures, b.Public())
			q.Signatures[stranger.Public()] = stranger.Sign(q.Message(registry))
		},
	} {
		q := signed()
		alter(q)
		if q.Verify(registry) == nil {
			t.Errorf("accepted with %s", what)
		}
	}
	if signed().Verify(record.Digest{8}) == nil {
		t.Error("accepted in another registry")
	}
}
