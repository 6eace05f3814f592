package main

import (
	"math/big"

	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
)

// rootBits returns the first 32 bits after the point, of a root of each of the first n primes. Those are the constants of SHA-256.
func rootBits(n int, degree int64) (words []uint32) {
	for p := int64(2); len(words) < n; p++ {
		if big.NewInt(p).ProbablyPrime(0) {
			limit, root := new(big.Int).Lsh(big.NewInt(p), uint(32*degree)), int64(0)
			for bit := int64(1) << 40; bit > 0; bit >>= 1 {
				if new(big.Int).Exp(big.NewInt(root|bit), big.NewInt(degree), nil).Cmp(limit) <= 0 {
					root |= bit
				}
			}
			words = append(words, uint32(root))
		}
	}
	return words
}

func table(name string, words []uint32) Mem {
	m := GLOBL(name, RODATA|NOPTR)
	for i := 0; i < len(words); i += 2 {
		DATA(4*i, U64(uint64(words[i+1])<<32|uint64(words[i])))
	}
	return m
}

// transposeWords transposes the 32-bit words of four vectors, in each quarter by itself.
func transposeWords(v []Op) [4]Op {
	low01, high01 := apply(VPUNPCKLDQ, v[1], v[0]), apply(VPUNPCKHDQ, v[1], v[0])
	low23, high23 := apply(VPUNPCKLDQ, v[3], v[2]), apply(VPUNPCKHDQ, v[3], v[2])
	return [4]Op{apply(VPUNPCKLQDQ, low23, low01), apply(VPUNPCKHQDQ, low23, low01), apply(VPUNPCKLQDQ, high23, high01), apply(VPUNPCKHQDQ, high23, high01)}
}

// sha256 follows FIPS 180-4, with one message in each of 16 lanes.
func sha256() {
	var swaps []uint32
	for i := range uint32(16) {
		swaps = append(swaps, 0x00010203+0x04040404*(i%4))
	}
	constants, initial, bigEndian := table("roundConstants", rootBits(64, 3)), table("initialState", rootBits(8, 2)), table("bigEndian", swaps)

	sha256Pairs(constants, bigEndian)

	function("sum16", "func(digests *[16]*[32]byte, padded *byte, blocks int)")
	Doc("sum16 hashes 16 padded messages of so many blocks, which stand one after another.")
	saved, in, blocks, stride := scratch(8*64), arg("padded"), Load(Param("blocks"), GP64()), GP64()
	IMUL3Q(U8(64), blocks, stride)
	var state [8]Op
	for i := range state {
		state[i] = apply(VPBROADCASTD, initial.Offset(4*i))
	}

	Label("block")
	row := GP64()
	MOVQ(in.Base, row)
	var groups [4][4]Op
	for g := range groups {
		var rows [4]Op
		for i := range rows {
			rows[i] = apply(VPSHUFB, bigEndian, apply(VMOVDQU64, Mem{Base: row}))
			ADDQ(stride, row)
		}
		groups[g] = transposeWords(rows[:])
	}
	var w [16]Op
	for i := range 4 {
		for quarter, words := range transposeQuarters(groups[0][i], groups[1][i], groups[2][i], groups[3][i]) {
			w[4*quarter+i] = words
		}
	}
	for i := range state {
		VMOVDQA32(state[i], saved.Offset(64*i))
	}
	k, left := GP64(), GP64()
	LEAQ(constants, k)
	sixteenRounds(state, w, Mem{Base: k}, false)
	MOVQ(U32(3), left)
	Label("rounds")
	ADDQ(U8(64), k)
	sixteenRounds(state, w, Mem{Base: k}, true)
	DECQ(left)
	JNZ(LabelRef("rounds"))
	for i := range state {
		VPADDD(saved.Offset(64*i), state[i], state[i])
	}
	ADDQ(U8(64), in.Base)
	DECQ(blocks)
	JNZ(LabelRef("block"))

	for i := range state {
		VPSHUFB(bigEndian, state[i], state[i])
	}
	digests, front, back := arg("digests"), transposeWords(state[:4]), transposeWords(state[4:])
	for lane := range 16 {
		to := follow(digests.Offset(8 * lane))
		VEXTRACTI32X4(U8(lane/4), front[lane%4], to)
		VEXTRACTI32X4(U8(lane/4), back[lane%4], to.Offset(16))
	}
	end()
}

// sixteenRounds leaves each working variable in the register in which it found it.
func sixteenRounds(v [8]Op, w [16]Op, k Mem, schedule bool) {
	const xor, choose, majority = 0x96, 0xca, 0xe8 // truth tables
	sigma := func(x Op, a, b, c uint8, last func(...Op)) Op {
		sum := apply(VPRORD, U8(a), x)
		VPTERNLOGD(U8(xor), apply(last, U8(c), x), apply(VPRORD, U8(b), x), sum)
		return sum
	}
	logic := func(truth uint8, a, b, c Op) Op {
		t := apply(VMOVDQA32, a)
		VPTERNLOGD(U8(truth), c, b, t)
		return t
	}
	for i, x := range w {
		if schedule {
			VPADDD(sigma(w[(i+1)%16], 7, 18, 3, VPSRLD), x, x)
			VPADDD(w[(i+9)%16], x, x)
			VPADDD(sigma(w[(i+14)%16], 17, 19, 10, VPSRLD), x, x)
		}
		h := v[7]
		VPADDD_BCST(k.Offset(4*i), h, h)
		VPADDD(x, h, h)
		VPADDD(logic(choose, v[4], v[5], v[6]), h, h)
		VPADDD(sigma(v[4], 6, 11, 25, VPRORD), h, h)
		VPADDD(h, v[3], v[3])
		rest := sigma(v[0], 2, 13, 22, VPRORD)
		VPADDD(logic(majority, v[0], v[1], v[2]), rest, rest)
		VPADDD(rest, h, h)
		v = [8]Op{h, v[0], v[1], v[2], v[3], v[4], v[5], v[6]}
	}
}

func reedSolomon() {
	function("addMultiples", "func(sums *[16][16]byte, term *[16]byte, matrices *[16][2]uint64)")
	Doc("addMultiples adds to each sum the product of its matrix and each byte of term.")
	sums, matrices, term := arg("sums"), arg("matrices"), apply(VBROADCASTI32X4, arg("term"))
	for at := 0; at < 256; at += 64 {
		VMOVDQU64(apply(VPXORQ, sums.Offset(at), apply(VGF2P8AFFINEQB, U8(0), matrices.Offset(at), term)), sums.Offset(at))
	}
	end()
}
