package curve

import (
	"crypto/sha512"
	"slices"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"github.com/ark-registry/ark/record"
)

// A point is (X, Y, Z, T) in each lane. An addend is the same as (Y+X, Y-X, 2Z, 2dT), which pointAdd takes.
type (
	point  = [4]fe
	addend = [4]fe
)

// Check is a record.Checker for a machine that has passed SelfTest. Each signature has an equation of its own. So no randomness is drawn,
// and a forgery costs no more than a good signature.
func Check(all []record.Signed) []bool {
	v := verifiers.Get().(*verifier)
	defer verifiers.Put(v)
	valid := make([]bool, 0, len(all))
	for group := range slices.Chunk(all, lanes) {
		good := v.check(group)
		for lane := range group {
			valid = append(valid, good>>lane&1 == 1)
		}
	}
	return valid
}

// A verifier has the room for checking one group. It is on the heap, where it is aligned for vectors.
type verifier struct {
	total     point
	decoded   [2]point // the keys A, and the signatures' R
	multiples [9]addend
	ofKey     addend
	ofBase    addend
	// digits are those of each lane's hash, in base 16, from -8 to 7. For each place they give the lanes of each size, and then the negative ones.
	digits   [64][10]uint8
	response [lanes][32]byte // s
}

var verifiers = sync.Pool{New: func() any { return new(verifier) }}

// check returns a bit for each signature that is good under ZIP-215: s is below the order, A and R decode, and 8(hA + R - sB) is the identity.
func (v *verifier) check(group []record.Signed) (good uint8) {
	var encoded [2][lanes][32]byte // Zeros are a point too, for the idle lanes.
	v.digits = [64][10]uint8{}
	hash := sha512.New()
	for lane, s := range group {
		r, response := s.Signature[:32], s.Signature[32:]
		if scalar.ScMinimalVartime(response) {
			good |= 1 << lane
		}
		encoded[0][lane], encoded[1][lane], v.response[lane] = *s.Key, [32]byte(r), [32]byte(response)
		var digest [sha512.Size]byte
		var h scalar.Scalar
		hash.Reset()
		hash.Write(r)
		hash.Write(s.Key[:])
		hash.Write(s.Message)
		_, _ = h.SetBytesModOrderWide(hash.Sum(digest[:0])) // Both fail only for another length.
		_ = h.ToBytes(digest[:32])
		v.setDigits(lane, (*[32]byte)(digest[:]))
	}
	good &= decode(&v.decoded, &encoded)
	v.multiply()
	toAddend(&v.ofKey, &v.decoded[1])
	pointAdd(&v.total, &v.ofKey)
	pointDoubles(&v.total, 3)
	feSub(&v.total[1], &v.total[1], &v.total[2])
	return good & zeroLanes(&v.total[0]) & zeroLanes(&v.total[1])
}

// setDigits takes a number below 2^253, so nothing is carried out of the last digit.
func (v *verifier) setDigits(lane int, number *[32]byte) {
	carry := 0
	for i := range v.digits {
		digit := carry + int(number[i/2]>>(4*(i%2))&15)
		carry = (digit + 8) >> 4
		digit -= carry << 4
		sign := digit >> 4 // -1 or 0
		v.digits[i][(digit^sign)-sign] |= 1 << lane
		v.digits[i][9] |= uint8(-sign) << lane
	}
}

// multiply sets the total to hA - sB.
func (v *verifier) multiply() {
	v.multiples[0], v.total = addend{one, one, two, zero}, v.decoded[0]
	toAddend(&v.multiples[1], &v.total)
	for i := 2; i < len(v.multiples); i++ {
		pointAdd(&v.total, &v.multiples[1])
		toAddend(&v.multiples[i], &v.total)
	}
	table := negatedBase()
	v.total, v.ofBase[2] = point{zero, one, one, zero}, two
	for i := len(v.digits) - 1; ; i-- {
		pick(&v.ofKey, &v.multiples, &v.digits[i])
		if pointAdd(&v.total, &v.ofKey); i%2 == 0 {
			var rows [lanes]*[16]uint64
			for lane := range rows {
				rows[lane] = &table[v.response[lane][i/2]]
			}
			transposeRows(&v.ofBase, &rows)
			pointAdd(&v.total, &v.ofBase)
		}
		if i == 0 {
			return
		}
		pointDoubles(&v.total, 4)
	}
}

func toAddend(q *addend, p *point) {
	feAdd(&q[0], &p[1], &p[0])
	feSub(&q[1], &p[1], &p[0])
	feAdd(&q[2], &p[2], &p[2])
	feMul(&q[3], &p[3], &twiceD)
}

// decode reads two points for each lane, and returns the lanes in which both are on the curve. As ZIP-215 demands, it takes a y that is
// not below the prime, and a sign for an x of zero.
func decode(p *[2]point, encoded *[2][lanes][32]byte) (good uint8) {
	var u, v, x [2]fe // x² = u/v
	for i := range p {
		y := &p[i][1]
		for lane := range lanes {
			setLane(y, lane, &encoded[i][lane])
		}
		feMul(&u[i], y, y)
		feMul(&v[i], &u[i], &d)
		feSub(&u[i], &u[i], &one)
		feAdd(&v[i], &v[i], &one)
		feMul(&x[i], &u[i], &v[i])
	}
	power(&x, &x)
	good = 0xff
	for i := range p {
		// If there is a root, it is u(uv)^((p-5)/8), or that times the root of -1.
		var square, gap, other fe
		x, u := &x[i], &u[i]
		feMul(x, x, u)
		feMul(&square, x, x)
		feMul(&square, &square, &v[i])
		feSub(&gap, &square, u)
		isRoot := zeroLanes(&gap)
		feAdd(&gap, &square, u)
		good &= isRoot | zeroLanes(&gap)
		feMul(&other, x, &rootOfMinusOne)
		take(x, &other, ^isRoot)

		var wrongSign uint8
		for lane := range lanes {
			wrongSign |= (uint8(canonical(x, lane)[0]&1) ^ encoded[i][lane][31]>>7) << lane
		}
		feSub(&other, &zero, x)
		take(x, &other, wrongSign)
		p[i][0], p[i][2] = *x, one
		feMul(&p[i][3], x, &p[i][1])
	}
	return good
}

// negatedBase returns the first 256 multiples of -B, each as an addend without its 2Z, which is 2.
var negatedBase = sync.OnceValue(func() *[256][16]uint64 {
	table, multiple := new([256][16]uint64), curve.NewEdwardsPoint().Identity()
	for first := 0; first < len(table); first += lanes {
		var encoded [2][lanes][32]byte
		for lane := range lanes {
			(*curve.CompressedEdwardsY)(&encoded[0][lane]).SetEdwardsPoint(multiple)
			multiple.Sub(multiple, curve.ED25519_BASEPOINT_POINT)
		}
		var p [2]point
		decode(&p, &encoded)
		toAddend(&p[1], &p[0])
		for lane := range lanes {
			for at, from := range []int{0, 1, 3} {
				*(*[5]uint64)(table[first+lane][5*at:]) = canonical(&p[1][from], lane)
			}
		}
	}
	return table
})
