//go:build !purego

package simd

import "golang.org/x/sys/cpu"

func detect() Features {
	const shaBit = 1 << 29 // Package cpu does not tell. Whatever has AVX2 has that leaf.
	avx512 := cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW
	return Features{AVX512: avx512, GFNI: avx512 && cpu.X86.HasAVX512GFNI, SHA: cpu.X86.HasAVX2 && extendedFeatures()&shaBit != 0}
}
