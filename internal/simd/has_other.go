//go:build !amd64 || purego

package simd

// Hashes reports whether a Hasher uses the vector instructions, and Multiplies whether Factors work. This build has none.
var Hashes, Multiplies bool

// Prefetch does nothing in this build.
func Prefetch([]byte) {}

func sum16(*[16]*[32]byte, *byte, int) { panic("simd: this build has no assembly") }
func addMultiples(*[16][16]byte, *[16]byte, *[16][2]uint64) {
	panic("simd: this build has no assembly")
}
