package workload

import (
	"math"
	"math/rand/v2"
)

// A Zipf draws rank k, from 0 to n-1, with probability proportional to (k+1)^-exponent. Unlike the standard library's it
// takes any exponent from 0 up. It uses rejection-inversion (Hörmann and Derflinger, 1996), and so needs no table.
type Zipf struct {
	n                int
	exponent         float64
	low, high, close float64
}

// NewZipf returns the distribution over n ranks, n >= 1.
func NewZipf(n int, exponent float64) Zipf {
	z := Zipf{n: n, exponent: exponent}
	z.low, z.high = z.area(1.5)-1, z.area(float64(n)+0.5)
	z.close = 2 - z.inverse(z.area(2.5)-math.Pow(2, -exponent))
	return z
}

// Len is the number of ranks.
func (z *Zipf) Len() int { return z.n }

// Draw returns a rank. It accepts nearly every first try.
func (z *Zipf) Draw(random *rand.Rand) int {
	for {
		u := z.low + random.Float64()*(z.high-z.low)
		x := z.inverse(u)
		k := min(max(math.Round(x), 1), float64(z.n))
		if k-x <= z.close || u >= z.area(k+0.5)-math.Pow(k, -z.exponent) {
			return int(k) - 1
		}
	}
}

// area integrates t^-exponent from 1 to x.
func (z *Zipf) area(x float64) float64 {
	if z.exponent == 1 {
		return math.Log(x)
	}
	return math.Expm1((1-z.exponent)*math.Log(x)) / (1 - z.exponent)
}

func (z *Zipf) inverse(area float64) float64 {
	if z.exponent == 1 {
		return math.Exp(area)
	}
	return math.Exp(math.Log1p(max(-1, (1-z.exponent)*area)) / (1 - z.exponent))
}
