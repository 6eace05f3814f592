package simd

import "unsafe"

// Factors are 16 elements of GF(256), modulo x⁸ + x⁴ + x³ + x² + 1. They are of use only with Has.GFNI.
type Factors [16][2]uint64

// Set sets one of them.
func (f *Factors) Set(i int, element byte) { f[i] = [2]uint64{matrices[element], matrices[element]} }

// AddMultiples adds to each sum the product of its factor and each byte of term. Its time depends on neither the sums nor the term.
func AddMultiples[T ~[16]byte](sums *[16]T, f *Factors, term *T) {
	addMultiples((*[16][16]byte)(unsafe.Pointer(sums)), (*[16]byte)(unsafe.Pointer(term)), (*[16][2]uint64)(f))
}

// matrices has, for each element, the matrix of bits that multiplies by it, as GF2P8AFFINEQB takes that.
var matrices = func() (all [256]uint64) {
	for element := range all {
		product := byte(element)
		for in := range 8 {
			for out := range 8 {
				all[element] |= uint64(product>>out&1) << (8*(7-out) + in)
			}
			product = product<<1 ^ product>>7*0x1d
		}
	}
	return all
}()
