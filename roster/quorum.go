package roster

import (
	"iter"
	"math/bits"

	"github.com/ark-registry/ark/record"
)

// MaxSeats bounds the number of operators.
const MaxSeats = record.MaxRosterKeys

// A Size is a number of operators. Every threshold in the protocol is derived here.
type Size int

// Liars is how many operators may lie: 4 of 13.
func (n Size) Liars() int { return (int(n) - 1) / 3 }

// Quorum is how many are enough for the honest to act alone, while any two quorums share an honest member: 9 of 13.
func (n Size) Quorum() int { return int(n) - n.Liars() }

// OneHonest is how many must include an honest operator: 5 of 13.
func (n Size) OneHonest() int { return n.Liars() + 1 }

// All is the set of every seat.
func (n Size) All() Set { return Set(uint32(1)<<n - 1) }

// A Set is a set of seats, one bit each.
type Set uint16

// Has reports whether seat is in s.
func (s Set) Has(seat int) bool { return s>>seat&1 == 1 }

// With returns s and seat.
func (s Set) With(seat int) Set { return s | 1<<seat }

// Without returns s less seat.
func (s Set) Without(seat int) Set { return s &^ (1 << seat) }

// Len counts the seats.
func (s Set) Len() int { return bits.OnesCount16(uint16(s)) }

// Seats yields the seats in order.
func (s Set) Seats() iter.Seq[int] {
	return func(yield func(int) bool) {
		for rest := s; rest != 0 && yield(bits.TrailingZeros16(uint16(rest))); {
			rest &= rest - 1
		}
	}
}
