package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
)

// An fe is eight numbers modulo 2^255-19, as five vectors of limbs in base 2^51, in registers or in memory. Every result is carried, since
// IFMA reads only the low 52 bits of a factor. Nothing here needs to be taken on trust: curve/proof_test.go checks the assembly itself.
type fe [5]Op

const feSize = 5 * 64

var (
	numbers Mem // with those below, at these offsets
	// Each function keeps these in registers.
	limbMask, nineteen, zeros Op
)

const atMask, atNineteen, atZero, atTwoPrimes, atA24 = 0, 8, 16, 24, 40

func declareNumbers() {
	numbers = GLOBL("numbers", RODATA|NOPTR)
	for i, v := range []uint64{1<<51 - 1, 19, 0, 1<<52 - 38, 1<<52 - 2, 121665} {
		DATA(8*i, U64(v))
	}
}

func number(at int) Op { return apply(VPBROADCASTQ, numbers.Offset(at)) }

// twoPrimes is a limb of twice the prime. Adding that first keeps a difference from going below zero.
func twoPrimes(limb int) Op { return number(atTwoPrimes + 8*min(limb, 1)) }

func fieldFunction(name, signature, doc string) {
	function(name, signature)
	Doc(name + " " + doc)
	limbMask, nineteen, zeros = number(atMask), number(atNineteen), number(atZero)
}

// zero copies a register, since avo would take the operands of a VPXORQ for values that are needed.
func zero() Op { return apply(VMOVDQA64, zeros) }

func each(limb func(k int) Op) (f fe) {
	for k := range f {
		f[k] = limb(k)
	}
	return f
}

// at is the ith element at m.
func at(m Mem, i int) fe { return each(func(k int) Op { return m.Offset(i*feSize + 64*k) }) }

func inRegister(limb Op) Op {
	if IsMem(limb) {
		return apply(VMOVDQU64, limb)
	}
	return limb
}

func load(a fe) fe { return each(func(k int) Op { return inRegister(a[k]) }) }

func store(to, a fe) {
	for k := range a {
		VMOVDQU64(a[k], to[k])
	}
}

// plus and minus do not carry.
func plus(a, b fe) fe { return each(func(k int) Op { return apply(VPADDQ, b[k], inRegister(a[k])) }) }
func minus(a, b fe) fe {
	return each(func(k int) Op { return apply(VPSUBQ, b[k], apply(VPADDQ, a[k], twoPrimes(k))) })
}

func add(a, b fe) fe { return carry(plus(a, b)) }
func sub(a, b fe) fe { return carry(minus(a, b)) }

// carry overwrites z. What is carried out of the last limb counts 19 times in the first.
func carry(z fe) fe {
	carries := each(func(k int) Op {
		high := apply(VPSRLQ, U8(51), z[k])
		VPANDQ(limbMask, z[k], z[k])
		return high
	})
	VPMADD52LUQ(nineteen, carries[4], z[0])
	for k := 1; k < 5; k++ {
		VPADDQ(carries[k-1], z[k], z[k])
	}
	return z
}

// reduce makes five limbs of the ten columns of a product: each of the upper five counts 1 + 2 + 16 times.
func reduce(column func(k int) Op) fe {
	return carry(each(func(k int) Op {
		high, z := column(k+5), column(k)
		VPADDQ(high, z, z)
		VPADDQ(apply(VPSLLQ, U8(4), high), apply(VPADDQ, high, high), high)
		VPADDQ(high, z, z)
		return z
	}))
}

// A total adds up one column of a product. IFMA splits a product at bit 52, and limbs are 51 bits apart. So a high half counts twice.
type total struct {
	sum  Op
	used bool
}

// products adds a half of each a[i]·b[j] for which i+j is the column, and which is wanted.
func (t *total) products(half func(...Op), a, b fe, column int, wanted func(i, j int) bool) {
	for i := range 5 {
		if j := column - i; 0 <= j && j < 5 && wanted(i, j) {
			half(a[i], b[j], t.sum)
			t.used = true
		}
	}
}

func (t *total) double() {
	if t.used {
		VPADDQ(t.sum, t.sum, t.sum)
	}
}

func mul(a, b fe) fe {
	a, b = load(a), load(b)
	all := func(int, int) bool { return true }
	return reduce(func(k int) Op {
		t := total{sum: zero()}
		t.products(VPMADD52HUQ, a, b, k-1, all)
		t.double()
		t.products(VPMADD52LUQ, a, b, k, all)
		return t.sum
	})
}

func square(a fe) fe {
	a = load(a)
	mixed, same := func(i, j int) bool { return i < j }, func(i, j int) bool { return i == j }
	return reduce(func(k int) Op {
		t := total{sum: zero()}
		t.products(VPMADD52HUQ, a, a, k-1, mixed)
		t.double()
		t.products(VPMADD52HUQ, a, a, k-1, same)
		t.products(VPMADD52LUQ, a, a, k, mixed)
		t.double()
		t.products(VPMADD52LUQ, a, a, k, same)
		return t.sum
	})
}

// addA24Times returns a + 121665·b.
func addA24Times(a, b fe) fe {
	a24, sum := number(atA24), load(a)
	for k := range sum {
		high := zero()
		VPMADD52LUQ(b[k], a24, sum[k])
		VPMADD52HUQ(b[k], a24, high)
		if VPADDQ(high, high, high); k < 4 {
			VPADDQ(high, sum[k+1], sum[k+1])
		} else {
			VPMADD52LUQ(high, nineteen, sum[0])
		}
	}
	return carry(sum)
}
