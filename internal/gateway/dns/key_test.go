package dns

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"math/big"
	"testing"
	"time"

	"github.com/miekg/dns"
)

func TestSignaturesAreThoseOfRFC6979AndKeepTheirLeadingZeros(t *testing.T) {
	// The key and the first signature are those of the RFC's appendix A.2.5.
	secret := must(hex.DecodeString("C9AFA9D845BA75166B5C215767B1D6934E50C3DB36E89B127B8A622B120F6721"))
	key, digest := must(ecdsa.ParseRawPrivateKey(elliptic.P256(), secret)), sha256.Sum256([]byte("sample"))
	const want = "EFD48B2AACB6A8FD1140DD9CD45E81D69D2C877B56AAF991C34D0EA84EAF3716F7CB1C942D657C41D436C7A1B6E29F65F3E900DBB9AFF4064DC4AB2F843ACDA8"
	if got := fmt.Sprintf("%X", signP256(key, digest)); got != want {
		t.Errorf("the signature is %s, want %s", got, want)
	}
	for shortR, shortS := false, false; !shortR || !shortS; digest = sha256.Sum256(digest[:]) {
		both := signP256(key, digest)
		if !ecdsa.Verify(&key.PublicKey, digest[:], new(big.Int).SetBytes(both[:32]), new(big.Int).SetBytes(both[32:])) {
			t.Fatalf("%x is no signature of %x", both, digest)
		}
		shortR, shortS = shortR || both[0] == 0, shortS || both[32] == 0
	}
}

// The key and its tag are those of RFC 8080, section 6.1, in the form that "openssl genpkey -algorithm ed25519" writes.
func TestAnEd25519KeySignsWhatAValidatorAccepts(t *testing.T) {
	key := must(decodeKey([]byte("-----BEGIN PRIVATE KEY-----\nMC4CAQAwBQYDK2VwBCIEIDgyMjYwMzg0NjI4MDgwMTIyNjQ1MTkwMjA0MTQyMjYy\n-----END PRIVATE KEY-----\n")))
	if key.tag != 3613 || key.public.Algorithm != dns.ED25519 {
		t.Fatalf("the key is %v, with tag %d", &key.public, key.tag)
	}
	if err := newSigner(key).sign(addressOf(1), time.Now()).Verify(&key.public, addressOf(1)); err != nil {
		t.Fatal(err)
	}
}
