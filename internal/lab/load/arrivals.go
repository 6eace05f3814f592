package load

import (
	"math"
	"math/rand/v2"
	"time"
)

// arrivals draws the times of a Poisson process in which a given number fall in a period. Such times are independent
// and uniform. So a phase offers exactly its rate, with the bursts and lulls of chance, and several senders' arrivals
// add up to one such process.
type arrivals struct {
	random    *rand.Rand
	last, end time.Duration
	left      int
}

// next returns the earliest of the times that are left, which must be at least one.
func (a *arrivals) next() time.Duration {
	// The least of n uniform numbers is distributed as 1 - exp(-E/n), where E is exponential.
	share := -math.Expm1(-a.random.ExpFloat64() / float64(a.left))
	a.last += time.Duration(share * float64(a.end-a.last))
	a.left--
	return a.last
}
