package budget

import (
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/roster"
)

// Debts are the bytes that each lane has added to the ledger in an epoch, less the budget that it has earned with time.
// They are part of the executor's state, so every operator has the same debts, and neither a restart nor a lost disk
// clears them.
type Debts struct {
	repaidAt uint64 // in seconds, by the clock of the executor; 0 until the first checkpoint
	owed     [roster.MaxSeats][Kinds]uint64
}

// IsZero reports whether the debts are as they begin, in which case a state need not have them.
func (d *Debts) IsZero() bool { return *d == Debts{} }

// Code reads or writes Debts, as they are laid out in the executor's state.
func (d *Debts) Code(c *codec.Codec) {
	c.Uint64(&d.repaidAt)
	for seat := range d.owed {
		for kind := range Kinds {
			c.Uint64(&d.owed[seat][kind])
		}
	}
}

// repay gives each seat what it has earned until now.
func (d *Debts) repay(now, daily uint64) {
	if d.repaidAt != 0 && now > d.repaidAt {
		earned := min(now-d.repaidAt, secondsInADay) * (daily / secondsInADay)
		for seat := range d.owed {
			owed := &d.owed[seat]
			toClaims := min(owed[Claims], max(claimsPart(*owed, earned, daily), earned-min(owed[Updates], earned)))
			owed[Claims] -= toClaims
			owed[Updates] -= min(owed[Updates], earned-toClaims)
		}
	}
	d.repaidAt = now
}

// claimsPart returns how much of what a seat has earned goes to its lane of claims, if both lanes need it all.
//
// It goes to the lane that is nearer to empty, so that a few addresses in one lane give way to a crowd in the other. But once both are
// down to an eighth they get half each, or a large mob in one could starve the other.
func claimsPart(owed [Kinds]uint64, earned, daily uint64) uint64 {
	claims, updates := owed[Claims]*savedPart[Claims], owed[Updates]*savedPart[Updates] // Each is daily when its lane is empty.
	switch {
	case min(claims, updates) > daily-daily/8:
		return earned / 2
	case claims > updates:
		return earned
	}
	return 0
}
