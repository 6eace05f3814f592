package ecdsa

import (
	"bytes"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"encoding/asn1"
	"encoding/hex"
	"math/big"
	"testing"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func FuzzSignaturesAreThoseOfTheStandardLibrary(f *testing.F) {
	// With the key of RFC 6979's examples, this message's first nonce is too large. The standard library's tests have it too.
	rejected := sha256.Sum256([]byte("wv[vnX"))
	secret := must(hex.DecodeString("C9AFA9D845BA75166B5C215767B1D6934E50C3DB36E89B127B8A622B120F6721"))
	nonces := newGenerator(scalar(secret), rejected)
	if first := nonces.next(); bytes.Compare(first[:], bigOrder.Bytes()) < 0 {
		f.Errorf("the first nonce, %x, is not too large", first)
	}
	f.Add(secret, rejected[:])
	for _, digest := range [][]byte{nil, bigOrder.Bytes(), bytes.Repeat([]byte{0xff}, 32)} {
		f.Add([]byte{1}, digest)
		f.Add(new(big.Int).Sub(bigOrder, big.NewInt(1)).Bytes(), digest)
	}
	f.Fuzz(func(t *testing.T, secret, text []byte) {
		var key Key
		var digest scalar
		copy(key.secret[max(0, 32-len(secret)):], secret)
		copy(digest[:], text)
		private, err := ecdsa.ParseRawPrivateKey(elliptic.P256(), key.secret[:])
		if err != nil {
			return
		}
		for range 300 { // One number in 256 begins with a zero.
			var want struct{ R, S *big.Int }
			must(asn1.Unmarshal(must(private.Sign(nil, digest[:], crypto.SHA256)), &want))
			if got := key.sign(digest); want.R.Cmp(new(big.Int).SetBytes(got[:32])) != 0 || want.S.Cmp(new(big.Int).SetBytes(got[32:])) != 0 {
				t.Fatalf("%x signs %x as %x, want %x", key.secret, digest, got, want)
			}
			digest = sha256.Sum256(digest[:])
		}
	})
}

func BenchmarkSign(b *testing.B) {
	key, digest := Key{sha256.Sum256(nil)}, scalar{}
	private := must(ecdsa.ParseRawPrivateKey(elliptic.P256(), key.secret[:]))
	for name, sign := range map[string]func(){
		"own":            func() { key.sign(digest) },
		"library":        func() { private.Sign(nil, digest[:], crypto.SHA256) },
		"library-random": func() { private.Sign(rand.Reader, digest[:], crypto.SHA256) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				digest = sha256.Sum256(digest[:])
				sign()
			}
		})
	}
}
