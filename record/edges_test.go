package record

import (
	"crypto/sha512"
	"fmt"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// twistedClaim returns a claim whose key and nonce point each have one of the eight points of small order added. Only an equation with the
// cofactor accepts all of those.
func twistedClaim(t *testing.T, inKey, inNonce int, nonce uint64) *Record {
	point := func(s *scalar.Scalar, twist int) (encoded curve.CompressedEdwardsY) {
		p := curve.NewEdwardsPoint().MulBasepoint(curve.ED25519_BASEPOINT_TABLE, s)
		return *encoded.SetEdwardsPoint(p.Add(p, curve.EIGHT_TORSION[twist]))
	}
	a, r := scalar.NewFromUint64(1<<60+7), scalar.NewFromUint64(nonce)
	key, commitment := PublicKey(point(a, inKey)), point(r, inNonce)
	content := Content{Name: fmt.Sprintf("n%d-%d.ark", inKey, inNonce), Version: 1, Owner: Owner{1, []PublicKey{key}}}
	hash := sha512.Sum512(slices.Concat(commitment[:], key[:], content.Message(registry)))
	s, _ := scalar.NewFromBytesModOrderWide(hash[:])
	var signature Signature
	copy(signature[:], commitment[:])
	if err := s.Add(s.Mul(s, a), r).ToBytes(signature[32:]); err != nil {
		t.Fatal(err)
	}
	signed, err := content.With([]OwnerSignature{{Signature: signature}})
	if err != nil {
		t.Fatal(err)
	}
	return signed
}

// Each operator decides for itself whether to check a claim alone, in a batch that passes, or in one that fails. If those differed on any
// signature, a claimant could have the operators draw different winners.
func TestAClaimIsJudgedAlikeAloneAndInAnyBatch(t *testing.T) {
	var good, all []*Record
	for twists := range 64 {
		for _, nonce := range []uint64{0, 1<<50 + 3} {
			r := twistedClaim(t, twists/8, twists%8, nonce)
			good, all = append(good, r), append(all, r)
			for _, at := range []int{0, 31, 32, 63} { // These give no point, another point, another scalar, and one that is too large.
				shares := slices.Clone(r.Shares)
				shares[0].Signature[at] ^= 0x80
				forged, _ := r.With(shares)
				all = append(all, forged)
			}
		}
	}
	for _, batch := range [][]*Record{good[:3], good, all} {
		for i, together := range VerifyClaims(registry, batch) {
			want := ErrBadSignature
			if slices.Contains(good, batch[i]) {
				want = nil
			}
			if alone := batch[i].VerifyClaim(registry); together != want || alone != want {
				t.Errorf("%s is %v among %d and %v alone, want %v", batch[i].Name, together, len(batch), alone, want)
			}
		}
	}
}
