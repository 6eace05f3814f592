package curve

import (
	"crypto/sha512"
	"encoding/hex"
	"errors"
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"

	"github.com/cloudflare/circl/dh/x25519"
	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"github.com/ark-registry/ark/record"
)

// ErrUnavailable means that this package cannot be used here.
var ErrUnavailable = errors.New("the vector code for curves needs an x86-64 processor with AVX-512 IFMA")

// SelfTest compares Check and Exchange with the libraries, on the edge cases of ZIP-215 and of RFC 7748, and on good and damaged
// signatures. It takes under a tenth of a second. Its error is ErrUnavailable, or means that the code or the processor is faulty.
func SelfTest() error {
	if !Available {
		return ErrUnavailable
	}
	source := rand.NewChaCha8([32]byte{})
	_, err := compareVerdicts(slices.Concat(smallOrderCases(), hardCases(source, 256)))
	return errors.Join(err, compareSecrets(draw(source), slices.Concat(oddPoints(), [][32]byte{draw(source), draw(source)})))
}

// compareVerdicts also counts the good signatures.
func compareVerdicts(all []record.Signed) (good int, _ error) {
	for i, valid := range Check(all) {
		if s := all[i]; valid != s.Key.Verify(s.Message, s.Signature) {
			return 0, fmt.Errorf("the vector code says %v, against the library, of the signature %x by %v on %q", valid, s.Signature[:], s.Key, hex.EncodeToString(s.Message))
		}
		if valid {
			good++
		}
	}
	return good, nil
}

func compareSecrets(private [32]byte, points [][32]byte) error {
	secrets := slices.Clone(points)
	Exchange(&private, secrets)
	for i := range points {
		var want x25519.Key
		if ok := x25519.Shared(&want, (*x25519.Key)(&private), (*x25519.Key)(&points[i])); want != secrets[i] || ok == (secrets[i] == [32]byte{}) {
			return fmt.Errorf("the vector code and the library differ on X25519 of the test key %x and the point %x", private, points[i])
		}
	}
	return nil
}

func draw(source *rand.ChaCha8) (b [32]byte) {
	source.Read(b[:])
	return b
}

func littleEndian(n *big.Int) (b [32]byte) {
	slices.Reverse(n.FillBytes(b[:]))
	return b
}

func compress(p *curve.EdwardsPoint) [32]byte {
	return *new(curve.CompressedEdwardsY).SetEdwardsPoint(p)
}

// withBothSigns returns each encoding with its top bit clear and set, once.
func withBothSigns(encodings [][32]byte) (all [][32]byte) {
	for _, b := range encodings {
		for _, top := range []byte{0, 0x80} {
			if b[31] = b[31]&0x7f | top; !slices.Contains(all, b) {
				all = append(all, b)
			}
		}
	}
	return all
}

// smallOrder returns the 14 encodings of the eight points of small order.
func smallOrder() [][32]byte {
	all := [][32]byte{littleEndian(prime), littleEndian(new(big.Int).Add(prime, big.NewInt(1)))}
	for _, p := range curve.EIGHT_TORSION {
		all = append(all, compress(p))
	}
	return withBothSigns(all)
}

// oddPoints returns those, the same points on the Montgomery curve, and the numbers near zero and the prime, with all that are not canonical.
func oddPoints() [][32]byte {
	all := smallOrder()
	for _, p := range curve.EIGHT_TORSION {
		all = append(all, *new(curve.MontgomeryPoint).SetEdwards(p))
	}
	for n := range int64(21) {
		all = append(all, littleEndian(big.NewInt(n)), littleEndian(new(big.Int).Add(prime, big.NewInt(n-2))))
	}
	return withBothSigns(all)
}

// smallOrderCases returns the 196 signatures that ZIP-215 lists as good.
func smallOrderCases() (all []record.Signed) {
	for _, key := range smallOrder() {
		for _, r := range smallOrder() {
			s := record.Signed{Key: (*record.PublicKey)(&key), Message: []byte("Zcash"), Signature: new(record.Signature)}
			copy(s.Signature[:], r[:])
			all = append(all, s)
		}
	}
	return all
}

// hardCases returns signatures whose key and R may have a part of small order, be of small order, or be spelt oddly. About half are then damaged.
func hardCases(source *rand.ChaCha8, count int) []record.Signed {
	dice, small, odd, all := rand.New(source), smallOrder(), oddPoints(), make([]record.Signed, count)
	secretAndPoint := func() (secret *scalar.Scalar, encoded [32]byte) {
		secret = scalar.New()
		switch dice.IntN(16) {
		case 0:
			return secret, small[dice.IntN(len(small))]
		case 1:
			return secret, odd[dice.IntN(len(odd))]
		}
		_, _ = secret.SetRandom(source) // That source does not fail.
		p := curve.NewEdwardsPoint().MulBasepoint(curve.ED25519_BASEPOINT_TABLE, secret)
		return secret, compress(p.Add(p, curve.EIGHT_TORSION[dice.IntN(8)*dice.IntN(2)]))
	}
	for i := range all {
		secret, key := secretAndPoint()
		nonce, r := secretAndPoint()
		s := record.Signed{Key: (*record.PublicKey)(&key), Message: make([]byte, 1+dice.IntN(400)), Signature: new(record.Signature)}
		source.Read(s.Message)
		digest := sha512.Sum512(slices.Concat(r[:], key[:], s.Message))
		h, _ := scalar.NewFromBytesModOrderWide(digest[:]) // Both fail only for another length.
		_ = h.Add(h.Mul(h, secret), nonce).ToBytes(s.Signature[32:])
		copy(s.Signature[:], r[:])
		damage(s, dice)
		all[i] = s
	}
	return all
}

func damage(s record.Signed, dice *rand.Rand) {
	switch kind, response := dice.IntN(10), (*[32]byte)(s.Signature[32:]); kind {
	case 0, 1, 2:
		part := [][]byte{s.Key[:], s.Signature[:], s.Message}[kind]
		part[dice.IntN(len(part))] ^= 1 << dice.IntN(8)
	case 3: // The equation still holds with a multiple of the order added, but s is no longer canonical.
		order, _ := new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)
		slices.Reverse(response[:])
		*response = littleEndian(order.Add(order.Mul(order, big.NewInt(1+dice.Int64N(14))), new(big.Int).SetBytes(response[:])))
	case 4: // Only the sign of a point is wrong.
		[][]byte{s.Key[:], s.Signature[:]}[dice.IntN(2)][31] ^= 0x80
	}
}
