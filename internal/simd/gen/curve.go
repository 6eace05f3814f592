package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
)

func curve() {
	declareNumbers()
	binary := func(name, doc string, op func(a, b fe) fe) {
		fieldFunction(name, "func(z, a, b *[5][8]uint64)", doc)
		store(at(arg("z"), 0), op(at(arg("a"), 0), at(arg("b"), 0)))
		end()
	}
	binary("feMul", "sets z to a·b.", mul)
	binary("feAdd", "sets z to a+b.", add)
	binary("feSub", "sets z to a-b.", sub)

	fieldFunction("feSquares", "func(z, a *[2][5][8]uint64, n int)", "squares two elements n times, which is at least 1. Each hides the other's latency.")
	z, a := arg("z"), arg("a")
	x, y := load(at(a, 0)), load(at(a, 1))
	repeat(func() {
		store(x, square(x))
		store(y, square(y))
	})
	store(at(z, 0), x)
	store(at(z, 1), y)
	end()

	pointAdd()
	pointDoubles()
	pick()
	transposeRows()
	ladderStep()
}

// repeat runs its body as often as the parameter n says.
func repeat(body func()) {
	n := Load(Param("n"), GP64())
	Label("again")
	body()
	DECQ(n)
	JNZ(LabelRef("again"))
}

// The points' formulas, and their letters, are those of RFC 8032, 5.1.4.
type efgh struct{ e, f, g, h fe }

func (r efgh) storeXYZ(p Mem) {
	store(at(p, 0), mul(r.e, r.f))
	store(at(p, 1), mul(r.g, r.h))
	store(at(p, 2), mul(r.f, r.g))
}

func (r efgh) storeT(p Mem) { store(at(p, 3), mul(r.e, r.h)) }

// spiller returns a function that puts an element on the stack, as the registers hold only a few.
func spiller(elements int) func(fe) fe {
	room, used := scratch(elements*feSize), 0
	return func(f fe) fe {
		store(at(room, used), f)
		used++
		return at(room, used-1)
	}
}

func pointAdd() {
	fieldFunction("pointAdd", "func(p, q *[4][5][8]uint64)", "adds q, which is (Y+X, Y-X, 2Z, 2dT), to the point (X, Y, Z, T) at p.")
	p, q, keep := arg("p"), arg("q"), spiller(8)
	a, b := keep(mul(sub(at(p, 1), at(p, 0)), at(q, 1))), keep(mul(add(at(p, 1), at(p, 0)), at(q, 0)))
	c, d := keep(mul(at(p, 3), at(q, 3))), keep(mul(at(p, 2), at(q, 2)))
	r := efgh{e: keep(sub(b, a)), h: keep(add(b, a)), f: keep(sub(d, c)), g: keep(add(d, c))}
	r.storeXYZ(p)
	r.storeT(p)
	end()
}

func pointDoubles() {
	fieldFunction("pointDoubles", "func(p *[4][5][8]uint64, n int)", "doubles a point n times, which is at least 1.")
	p, keep := arg("p"), spiller(8)
	var r efgh
	repeat(func() {
		both := keep(square(add(at(p, 0), at(p, 1))))
		a, b, zz := keep(square(at(p, 0))), keep(square(at(p, 1))), keep(square(at(p, 2)))
		h := plus(a, b)
		e := minus(h, both)
		r.h, r.e = keep(carry(h)), keep(carry(e))
		g := minus(a, b)
		f := plus(plus(g, zz), zz)
		r.g, r.f = keep(carry(g)), keep(carry(f))
		r.storeXYZ(p)
	})
	r.storeT(p) // No doubling needs it.
	end()
}

func mask(from Op) Op {
	k := K()
	KMOVB(from, k)
	return k
}

// blend returns b in the lanes of a mask, and a in the others.
func blend(k Op, a, b fe) fe {
	return each(func(i int) Op {
		z := apply(VMOVDQA64, a[i])
		VMOVDQA64(b[i], k, z)
		return z
	})
}

// swap exchanges two elements in memory, in the lanes of a mask.
func swap(k Op, x, y fe) {
	a, b := load(x), load(y)
	store(x, blend(k, a, b))
	store(y, blend(k, b, a))
}

func pick() {
	fieldFunction("pick", "func(q *[4][5][8]uint64, table *[9][4][5][8]uint64, lanes *[10]uint8)",
		"fills the lanes in lanes[i] from table[i], and then negates those in lanes[9]. The points are in the form that pointAdd adds.")
	q, table, lanes := arg("q"), arg("table"), arg("lanes")
	var picked [4]fe
	for i := range picked {
		picked[i] = load(at(table, i))
	}
	for entry := 1; entry <= 8; entry++ { // Masked loads are quicker than gathers.
		k := mask(lanes.Offset(entry))
		for i := range picked {
			for limb, from := range at(table, 4*entry+i) {
				VMOVDQU64(from, k, picked[i][limb])
			}
		}
	}
	negative := mask(lanes.Offset(9))
	store(at(q, 0), blend(negative, picked[0], picked[1]))
	store(at(q, 1), blend(negative, picked[1], picked[0]))
	store(at(q, 2), picked[2])
	store(at(q, 3), blend(negative, picked[3], sub(fe{zeros, zeros, zeros, zeros, zeros}, picked[3])))
	end()
}

func transposeRows() {
	function("transposeRows", "func(q *[4][5][8]uint64, rows *[8]*[16]uint64)")
	Doc("transposeRows fills q[0], q[1] and q[3], each lane from the 15 limbs of its row.")
	q, rows := arg("q"), arg("rows")
	for half := range 2 {
		var even, odd [4]Op
		for pair := range 4 {
			a, b := inRegister(follow(rows.Offset(16*pair)).Offset(64*half)), inRegister(follow(rows.Offset(16*pair+8)).Offset(64*half))
			even[pair], odd[pair] = apply(VPUNPCKLQDQ, b, a), apply(VPUNPCKHQDQ, b, a)
		}
		for parity, v := range [][4]Op{even, odd} {
			for quarter, limbs := range transposeQuarters(v[0], v[1], v[2], v[3]) {
				if word := 8*half + 2*quarter + parity; word < 15 {
					VMOVDQU64(limbs, at(q, []int{0, 1, 3}[word/5])[word%5])
				}
			}
		}
	}
	end()
}

// ladderStep has the letters of RFC 7748, 5.
func ladderStep() {
	fieldFunction("ladderStep", "func(s *[5][5][8]uint64, swap uint8)", "takes (x2, z2, x3, z3, x1) one bit further. swap is 0 or 0xff.")
	s, keep := arg("s"), spiller(8)
	x2, z2, x3, z3, x1 := at(s, 0), at(s, 1), at(s, 2), at(s, 3), at(s, 4)
	k := mask(Load(Param("swap"), GP32()))
	swap(k, x2, x3)
	swap(k, z2, z3)
	a, b := keep(add(x2, z2)), keep(sub(x2, z2))
	da, cb := keep(mul(sub(x3, z3), a)), keep(mul(add(x3, z3), b))
	aa, bb := keep(square(a)), keep(square(b))
	store(x3, square(add(da, cb)))
	difference, e := keep(square(sub(da, cb))), keep(sub(aa, bb))
	store(z2, mul(addA24Times(aa, e), e))
	store(x2, mul(aa, bb))
	store(z3, mul(difference, x1))
	end()
}
