//go:build !purego

package simd

import "golang.org/x/sys/cpu"

// Hashes reports whether a Hasher uses the vector instructions, and Multiplies whether Factors work. Only tests may change them.
var (
	Hashes     = cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW
	Multiplies = Hashes && cpu.X86.HasAVX512GFNI
)
