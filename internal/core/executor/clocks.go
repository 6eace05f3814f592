package executor

import (
	"slices"

	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
)

// Clocks are how the operators agree on the time, although the executor reads no clock. Each report carries its
// author's clock, and at each checkpoint the agreed time is the median of all seats' newest. Four liars cannot move
// that past the honest operators' clocks. No rule of safety rests on it.
type Clocks struct {
	// Time is that of the last checkpoint, in milliseconds since 1970. It is 0 until most seats have been heard.
	Time  uint64
	Seats [roster.MaxSeats]uint64 // the clock in each seat's newest report that has one, or 0. They outlast the epochs.

	standstill
}

// started reports whether any report has carried a clock. Protocol 3 could not decode such a report, so the first of
// them marks the point in the log from which the executor's newer rules apply. Every operator finds the same point,
// whenever it was upgraded.
func (k *Clocks) started() bool { return k.Seats != [roster.MaxSeats]uint64{} }

func (k *Clocks) hear(r *wire.Report) {
	if r.Clock == 0 {
		return
	}
	if r.Clock < k.Seats[r.Seat()] { // It has been put back, and is counted afresh.
		k.counted[r.Seat()] = 0
	}
	k.Seats[r.Seat()] = r.Clock
}

// strike sets the agreed time of a checkpoint, to the median of the seats' clocks. The time never goes back, except
// where the roster changes. Without that exception, liars beside three wrong clocks could put it far ahead for good.
// Clocks that are ahead are put back there too, or those that replaced liars have left would add up with the new
// roster's liars.
func (k *Clocks) strike(size roster.Size, rosterChanges bool) {
	median := slices.Sorted(slices.Values(k.Seats[:size]))[(size-1)/2]
	if !rosterChanges {
		k.Time = max(k.Time, median)
		return
	}
	k.Time = median
	for seat := range k.Seats {
		k.Seats[seat] = min(k.Seats[seat], max(median, 1)) // A seat that has been heard must not seem unheard.
	}
}

func (k *Clocks) code(c *codec.Codec) {
	c.Uint64(&k.Time)
	for seat := range k.Seats {
		c.Uint64(&k.Seats[seat])
	}
}
