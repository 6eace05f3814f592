//go:build !amd64 || purego

package simd

func detect() Features { return Features{} }

// Prefetch does nothing in this build.
func Prefetch([]byte) {}

func sum2(*[2]*[32]byte, *byte, int)   { panic("simd: this build has no assembly") }
func sum16(*[16]*[32]byte, *byte, int) { panic("simd: this build has no assembly") }
func addMultiples(*[16][16]byte, *[16]byte, *[16][2]uint64) {
	panic("simd: this build has no assembly")
}
