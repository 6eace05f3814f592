// Package curve checks eight Ed25519 signatures at once, and makes eight X25519 exchanges at once, with AVX-512 IFMA.
//
// It is this project's own cryptography, which no outsider has reviewed, and operators whose verdicts on one signature
// differed would pick different winners. So an operator uses it only if its configuration says so, and nothing that a
// verifier or a client imports may import it. It is checked in three ways: proof_test.go checks the assembly for every
// input, the other tests compare it with the libraries, and SelfTest does so again on the machine that is about to use
// it. journal/headroom.md has what it gains.
package curve

//go:generate go run -C ../gen . -out ../curve/curve_amd64.s -stubs ../curve/stubs_amd64.go -pkg curve

import (
	"encoding/binary"
	"math/big"
	"slices"
)

const lanes = 8

// An fe is a number modulo 2^255-19 in each lane: five limbs in base 2^51, and then the lane. No limb is ever above mostLimb. Limbs come only
// from setLane, from canonical, and from the assembly, which proof_test.go shows to keep that bound.
type fe = [5][lanes]uint64

const low51, mostLimb = 1<<51 - 1, 1<<51 + 1<<18

// setLane reads 255 bits, little-endian.
func setLane(f *fe, lane int, b *[32]byte) {
	word := func(at int) uint64 { return binary.LittleEndian.Uint64(b[at:]) }
	f[0][lane], f[1][lane], f[2][lane] = word(0)&low51, word(6)>>3&low51, word(12)>>6&low51
	f[3][lane], f[4][lane] = word(19)>>1&low51, word(24)>>12&low51
}

// canonical returns one lane as the number below the prime. It does not branch on that, since X25519's results are secret.
func canonical(f *fe, lane int) (limbs [5]uint64) {
	carry := uint64(19) // The bound keeps a number below twice the prime. Adding 19 carries out of bit 254 just if it is not below the prime.
	for k := range limbs {
		carry = (f[k][lane] + carry) >> 51
	}
	carry *= 19
	for k := range limbs {
		carry += f[k][lane]
		limbs[k], carry = carry&low51, carry>>51
	}
	return limbs
}

// zeroLanes returns a bit for each lane that is zero.
func zeroLanes(f *fe) (zeros uint8) {
	for lane := range lanes {
		if canonical(f, lane) == [5]uint64{} {
			zeros |= 1 << lane
		}
	}
	return zeros
}

// take copies some lanes.
func take(to, from *fe, some uint8) {
	for lane := range lanes {
		for k := 0; k < len(to) && some>>lane&1 == 1; k++ {
			to[k][lane] = from[k][lane]
		}
	}
}

func constant(n *big.Int) (f fe) {
	b := new(big.Int).Mod(n, prime).FillBytes(make([]byte, 32))
	slices.Reverse(b)
	for lane := range lanes {
		setLane(&f, lane, (*[32]byte)(b))
	}
	return f
}

var (
	prime = new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))
	bigD  = new(big.Int).Mul(big.NewInt(-121665), new(big.Int).ModInverse(big.NewInt(121666), prime))

	zero, one, two = fe{}, constant(big.NewInt(1)), constant(big.NewInt(2))
	d, twiceD      = constant(bigD), constant(new(big.Int).Lsh(bigD, 1))
	rootOfMinusOne = constant(new(big.Int).Exp(big.NewInt(2), new(big.Int).Rsh(prime, 2), prime))
)

// power raises both elements to (p-5)/8, which is 2^252-3.
func power(z, x *[2]fe) {
	step := func(a *[2]fe, squarings int, b *[2]fe) (t [2]fe) {
		feSquares(&t, a, squarings)
		feMul(&t[0], &t[0], &b[0])
		feMul(&t[1], &t[1], &b[1])
		return t
	}
	x2 := step(x, 1, x) // The exponent of xN is N ones in binary.
	x4 := step(&x2, 2, &x2)
	x5 := step(&x4, 1, x)
	x10 := step(&x5, 5, &x5)
	x20 := step(&x10, 10, &x10)
	x40 := step(&x20, 20, &x20)
	x50 := step(&x40, 10, &x10)
	x100 := step(&x50, 50, &x50)
	x200 := step(&x100, 100, &x100)
	x250 := step(&x200, 50, &x50)
	*z = step(&x250, 2, x)
}
