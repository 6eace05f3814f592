package executor

import (
	"cmp"
	"slices"

	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/roster"
)

// This file keeps allowances filling while the agreed time stands still. If most clocks have been a day ahead and are
// then corrected, the agreed time waits for a day, and no seat would earn a claim meanwhile. It cannot be put back, or
// liars and three wrong clocks could swing it to and fro, and earn a day each time. So under the revised rules the
// executor counts how far nine clocks have each advanced during the standstill. Five of those are honest. See
// journal/bugs/clock-jump-stops-all-claims.md.

// A standstill counts how far the clocks have advanced while the agreed time was stuck ahead of them. It stays as its
// zero value for as long as that has never happened.
type standstill struct {
	stood   uint64                  // milliseconds, in all standstills so far
	counted [roster.MaxSeats]uint64 // how far each clock that is far behind has been counted in the present one, or 0
}

// farBehind is how many milliseconds a quorum of clocks must be behind the agreed time, before the agreed time counts
// as wrong.
const farBehind = 30_000

// countStandstill updates the standstill at a checkpoint, once its agreed time has been set.
func (k *Clocks) countStandstill(size roster.Size) {
	var behind roster.Set
	advances := make([]uint64, size)
	for seat, clock := range k.Seats[:size] {
		if clock != 0 && clock+farBehind < k.Time {
			behind, advances[seat] = behind.With(seat), clock-min(clock, cmp.Or(k.counted[seat], clock))
		}
	}
	slices.Sort(advances)
	passed := advances[size.Liars()]
	k.stood = min(k.stood+passed, codec.MaxUint64)
	for seat, counted := range k.counted {
		switch {
		case !behind.Has(seat) || behind.Len() < size.Quorum():
			k.counted[seat] = 0
		case counted == 0:
			k.counted[seat] = k.Seats[seat]
		default:
			k.counted[seat] = min(counted+passed, k.Seats[seat]+farBehind)
		}
	}
}

// elapsed is the time by which allowances fill, in seconds.
func (k *Clocks) elapsed() uint64 { return (k.Time + k.stood) / 1000 }

func (s *standstill) code(c *codec.Codec) {
	c.Uint64(&s.stood)
	for seat := range s.counted {
		c.Uint64(&s.counted[seat])
	}
}
