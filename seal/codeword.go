package seal

import (
	"encoding/binary"

	"github.com/ark-registry/ark/internal/simd"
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
	weights := weightsFrom(known, size)
	for from := range known.Seats() {
		// Any multiple of the share is the sum of one for the weight's lower four bits, and one for its upper four.
		var multiples [2][16]words
		power := words{binary.LittleEndian.Uint64(c[from][:8]), binary.LittleEndian.Uint64(c[from][8:])}
		for half := range multiples {
			for bit := 1; bit < 16; bit, power = 2*bit, (words{double(power.low), double(power.high)}) {
				for below := range bit {
					multiples[half][bit+below] = multiples[half][below].plus(power)
				}
			}
		}
		for to := range missing.Seats() {
			weight := weights.of(from, to)
			sums[to] = sums[to].plus(multiples[0][weight%16]).plus(multiples[1][weight/16])
		}
	}
	for to := range missing.Seats() {
		binary.LittleEndian.PutUint64(c[to][:8], sums[to].low)
		binary.LittleEndian.PutUint64(c[to][8:], sums[to].high)
	}
}

// weights holds the parts of Lagrange's weights. The weight of the known seat from at the seat to is the product of
// to−other over the other known seats, divided by that of from−other. The array has each seat's product as a sum of
// logarithms, to which a seat adds nothing for itself.
type weights [roster.MaxSeats]uint

func weightsFrom(known roster.Set, size roster.Size) (w weights) {
	for other := range known.Seats() {
		for seat := range int(size) {
			w[seat] += uint(logarithms[seat^other])
		}
	}
	return w
}

func (w *weights) of(from, to int) byte {
	return powers[(255*roster.MaxSeats+w[to]-uint(logarithms[to^from])-w[from])%255]
}

// A decoder extends one codeword after another, with vector instructions if the processor has them. The envelopes of a block are nearly
// all opened by the same seats, so it keeps their weights.
type decoder struct {
	known   roster.Set
	size    roster.Size
	factors [roster.MaxSeats]simd.Factors // by the known seat
}

func (d *decoder) extend(c *codeword, known roster.Set, size roster.Size) {
	if !simd.Has.GFNI {
		c.extend(known, size)
		return
	}
	if known != d.known || size != d.size {
		*d = decoder{known: known, size: size}
		weights := weightsFrom(known, size)
		for from := range known.Seats() {
			d.factors[from].Set(from, 1)
			for to := range (size.All() &^ known).Seats() {
				d.factors[from].Set(to, weights.of(from, to))
			}
		}
	}
	var sums [roster.MaxSeats]Share
	for from := range known.Seats() {
		simd.AddMultiples(&sums, &d.factors[from], &c[from])
	}
	*c = sums
}

// words holds a share as two machine words, so that eight elements of the field are worked on at once.
type words struct{ low, high uint64 }

func (a words) plus(b words) words { return words{a.low ^ b.low, a.high ^ b.high} }

// double multiplies each of eight bytes by x, modulo x⁸ + x⁴ + x³ + x² + 1.
func double(bytes uint64) uint64 {
	carries := bytes & 0x8080808080808080
	return (bytes^carries)<<1 ^ (carries>>7)*0x1d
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
