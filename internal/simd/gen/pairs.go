package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// sha256Pairs is for processors that have the SHA extensions, and no AVX-512. Each round of one message waits for the round before, and
// so leaves room for a round of another. It has no VEX instruction, since mixing those with the SHA extensions is slow on some processors.
func sha256Pairs(constants, bigEndian Mem) {
	words := rootBits(8, 2) // The instructions hold the state as F, E, B, A and H, G, D, C, from the lowest word up.
	initial := table("initialQuarters", []uint32{words[5], words[4], words[1], words[0], words[7], words[6], words[3], words[2]})
	copied := func(from Op) Op {
		x := XMM()
		MOVOU(from, x)
		return x
	}

	function("sum2", "func(digests *[2]*[32]byte, padded *byte, blocks int)")
	Doc("sum2 is sum16 for two messages.")
	saved, blocks, second := scratch(4*16), Load(Param("blocks"), GP64()), GP64()
	in := [2]Mem{arg("padded"), {Base: second}}
	IMUL3Q(U8(64), blocks, second)
	ADDQ(in[0].Base, second)
	var abef, cdgh [2]Op
	for m := range in {
		abef[m], cdgh[m] = copied(initial), copied(initial.Offset(16))
	}
	order := copied(bigEndian)

	Label("block")
	var w [2][4]Op
	for m := range in {
		MOVOU(abef[m], saved.Offset(32*m))
		MOVOU(cdgh[m], saved.Offset(32*m+16))
	}
	for i := range 16 { // four rounds at a time
		for m := range in {
			w := &w[m]
			if i < 4 {
				w[i] = copied(in[m].Offset(16 * i))
				PSHUFB(order, w[i])
			} else {
				seventhLast := copied(w[(i+3)%4])
				PALIGNR(U8(4), w[(i+2)%4], seventhLast)
				SHA256MSG1(w[(i+1)%4], w[i%4])
				PADDD(seventhLast, w[i%4])
				SHA256MSG2(w[(i+3)%4], w[i%4])
			}
			MOVOU(constants.Offset(16*i), reg.X0)
			PADDD(w[i%4], reg.X0)
			SHA256RNDS2(reg.X0, abef[m], cdgh[m])
			PSHUFD(U8(0x0e), reg.X0, reg.X0)
			SHA256RNDS2(reg.X0, cdgh[m], abef[m])
		}
	}
	for m := range in {
		PADDD(saved.Offset(32*m), abef[m])
		PADDD(saved.Offset(32*m+16), cdgh[m])
		ADDQ(U8(64), in[m].Base)
	}
	DECQ(blocks)
	JNZ(LabelRef("block"))

	digests := arg("digests")
	for m := range in {
		to := follow(digests.Offset(8 * m))
		for half, unpack := range []func(a, b Op){PUNPCKHQDQ, PUNPCKLQDQ} {
			x := copied(abef[m])
			unpack(cdgh[m], x) // B, A, D, C, and then F, E, H, G
			PSHUFD(U8(0xb1), x, x)
			PSHUFB(order, x)
			MOVOU(x, to.Offset(16*half))
		}
	}
	RET()
}

func extendedFeatures() {
	TEXT("extendedFeatures", NOSPLIT, "func() uint32")
	Doc("extendedFeatures returns EBX of CPUID's leaf 7, which the processor must have.")
	MOVL(U32(7), reg.EAX)
	XORL(reg.ECX, reg.ECX)
	CPUID()
	Store(reg.EBX, ReturnIndex(0))
	RET()
}
