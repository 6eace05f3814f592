// Command gen writes the assembly of package simd, or of package curve. Run it by "go generate ./internal/simd/...".
// It is a module of its own, so that nothing else depends on avo.
package main

import (
	"flag"

	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
)

func main() {
	flag.Parse()
	ConstraintExpr("amd64,!purego")
	switch flag.Lookup("pkg").Value.String() {
	case "simd":
		sha256()
		reedSolomon()
		prefetch()
		extendedFeatures()
	case "curve":
		curve()
	}
	Generate()
}

func function(name, signature string) {
	TEXT(name, 0, signature)
	Pragma("noescape")
}

func end() { VZEROUPPER(); RET() }

// arg is what a parameter points to.
func arg(name string) Mem { return Mem{Base: Load(Param(name), GP64())} }

// follow is what the pointer at m points to.
func follow(m Mem) Mem {
	p := GP64()
	MOVQ(m, p)
	return Mem{Base: p}
}

// scratch is so many bytes on the stack, aligned for vectors.
func scratch(bytes int) Mem {
	p := GP64()
	LEAQ(AllocLocal(bytes+64).Offset(63), p)
	ANDQ(I8(-64), p)
	return Mem{Base: p}
}

// apply returns a new register with the result of an instruction.
func apply(instruction func(...Op), operands ...Op) Op {
	z := ZMM()
	instruction(append(operands, z)...)
	return z
}

func prefetch() {
	function("Prefetch", "func(b []byte)")
	Doc("Prefetch asks for some bytes to be brought into the cache, and does not wait. It cannot fault, even in a mapped file.")
	at, end := Load(Param("b").Base(), GP64()), Load(Param("b").Len(), GP64())
	ADDQ(at, end)
	ANDQ(I8(-64), at)
	Label("line")
	PREFETCHT0(Mem{Base: at})
	ADDQ(U8(64), at)
	CMPQ(at, end)
	JB(LabelRef("line"))
	RET()
}

// transposeQuarters transposes four vectors of four 128-bit quarters.
func transposeQuarters(a, b, c, d Op) [4]Op {
	shuffle := func(order uint8, x, y Op) Op { return apply(VSHUFI64X2, U8(order), y, x) }
	abEven, abOdd, cdEven, cdOdd := shuffle(0x88, a, b), shuffle(0xdd, a, b), shuffle(0x88, c, d), shuffle(0xdd, c, d)
	return [4]Op{shuffle(0x88, abEven, cdEven), shuffle(0x88, abOdd, cdOdd), shuffle(0xdd, abEven, cdEven), shuffle(0xdd, abOdd, cdOdd)}
}
