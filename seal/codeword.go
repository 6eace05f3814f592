package seal

import (
	"encoding/binary"

	"github.com/ark-registry/ark/roster"
)

// A codeword is the shares of one envelope, by seat. They form a Reed-Solomon code: at each of the 16 positions, the byte
// of seat j is the value at j of a polynomial of degree at most f over GF(256). So any f+1 shares determine the others,
// and f shares leave any other one free to have every value.
type codeword [roster.MaxSeats]Share

// extend works out the share of every seat from the known ones, by Lagrange's formula. Subtraction in this field is XOR.
// The shares may be secret, so only the numbers of seats ever choose a branch or an entry of a table.
func (c *codeword) extend(known roster.Set, size roster.Size) {
	var sums [roster.MaxSeats]words
	missing := size.All() &^ known
	for from := range known.Seats() {
		var doubled [8]words // the share times 1, 2, 4 and so on, of which any multiple is a sum
		doubled[0] = words{binary.LittleEndian.Uint64(c[from][:8]), binary.LittleEndian.Uint64(c[from][8:])}
		for bit := 1; bit < len(doubled); bit++ {
			doubled[bit] = words{double(doubled[bit-1].low), double(doubled[bit-1].high)}
		}
		for to := range missing.Seats() {
			sum, weight := sums[to], weight(known, from, to)
			for bit := range doubled {
				mask := -uint64(weight >> bit & 1)
				sum = words{sum.low ^ doubled[bit].low&mask, sum.high ^ doubled[bit].high&mask}
			}
			sums[to] = sum
		}
	}
	for to := range missing.Seats() {
		binary.LittleEndian.PutUint64(c[to][:8], sums[to].low)
		binary.LittleEndian.PutUint64(c[to][8:], sums[to].high)
	}
}

// words holds a share as two machine words, so that eight elements of the field are worked on at once.
type words struct{ low, high uint64 }

// double multiplies each of eight bytes by x, modulo x⁸ + x⁴ + x³ + x² + 1.
func double(bytes uint64) uint64 {
	carries := bytes & 0x8080808080808080
	return (bytes^carries)<<1 ^ (carries>>7)*0x1d
}

// weight is the value at the seat to of the polynomial that is 1 at the seat from, and 0 at the other known seats.
func weight(known roster.Set, from, to int) byte {
	exponent := uint(0)
	for other := range known.Without(from).Seats() {
		exponent += 255 + uint(logarithms[to^other]) - uint(logarithms[from^other])
	}
	return powers[exponent%255]
}

// The powers of x are all the elements of the field but 0, so multiplying and dividing come down to adding exponents.
var powers, logarithms = func() (powers, logarithms [256]byte) {
	element := byte(1)
	for exponent := range byte(255) {
		powers[exponent], logarithms[element] = element, exponent
		element = byte(double(uint64(element)))
	}
	return powers, logarithms
}()
