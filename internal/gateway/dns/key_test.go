package dns

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"math/big"
	"testing"
)

func TestSignaturesAreThoseOfRFC6979AndKeepTheirLeadingZeros(t *testing.T) {
	// The key and the first signature are those of the RFC's appendix A.2.5.
	secret := must(hex.DecodeString("C9AFA9D845BA75166B5C215767B1D6934E50C3DB36E89B127B8A622B120F6721"))
	key, digest := Key{private: must(ecdsa.ParseRawPrivateKey(elliptic.P256(), secret))}, sha256.Sum256([]byte("sample"))
	const want = "EFD48B2AACB6A8FD1140DD9CD45E81D69D2C877B56AAF991C34D0EA84EAF3716F7CB1C942D657C41D436C7A1B6E29F65F3E900DBB9AFF4064DC4AB2F843ACDA8"
	if got := fmt.Sprintf("%X", key.sign(digest)); got != want {
		t.Errorf("the signature is %s, want %s", got, want)
	}
	for shortR, shortS := false, false; !shortR || !shortS; digest = sha256.Sum256(digest[:]) {
		both := key.sign(digest)
		if !ecdsa.Verify(&key.private.PublicKey, digest[:], new(big.Int).SetBytes(both[:32]), new(big.Int).SetBytes(both[32:])) {
			t.Fatalf("%x is no signature of %x", both, digest)
		}
		shortR, shortS = shortR || both[0] == 0, shortS || both[32] == 0
	}
}
