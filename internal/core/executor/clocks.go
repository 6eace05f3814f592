package executor

import (
	"slices"

	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
)

// Clocks are how the operators agree on the time, although the executor reads no clock. Each report carries its
// author's clock, and at each checkpoint the agreed time is a median of those. Four liars cannot move that ahead of the
// honest operators' clocks. If they manage to hold it back, the checkpoint's records get no date.
type Clocks struct {
	// Time is that of the last checkpoint, in milliseconds since 1970. It is 0 until most seats have been heard.
	Time  uint64
	Seats [roster.MaxSeats]uint64 // the clock in each seat's newest report that has one, or 0. They outlast the epochs.

	standstill

	// These are not encoded, since they begin afresh at each checkpoint.
	heard roster.Set // the seats whose clocks have come since the last checkpoint
	// signedBy is a time by which all that has become due since the last checkpoint had been signed.
	signedBy uint64
	lags     bool // Time is too far behind to date the records of the last checkpoint
}

// mostLag is by how many milliseconds a record's date may be earlier than the moment when the record was signed. The
// clocks of an idle registry are 5 s old.
const mostLag = 10_000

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
	k.Seats[r.Seat()], k.heard = r.Clock, k.heard.With(r.Seat())
}

// noteDue must be called when items have become due, once the report that completes them has been heard. Five honest
// operators have given receipts for those, so five clocks show at least the time when they were signed.
func (k *Clocks) noteDue(size roster.Size) {
	k.signedBy = max(k.signedBy, highest(k.Seats, size.OneHonest()))
}

// strike sets the agreed time of a checkpoint. The time never goes back, except where the roster changes. Without that
// exception, liars beside three wrong clocks could put it far ahead for good. Clocks that are ahead are put back there
// too, or those that replaced liars have left would add up with the new roster's liars.
//
// changing are the seats that know of a newer roster.
func (k *Clocks) strike(current *roster.Roster, changing roster.Set, rosterChanges bool) {
	size, revised, last := current.Size(), current.Rules.Revision >= roster.Revision4, k.Time
	if rosterChanges {
		last, changing = 0, 0
	}
	median := highest(k.Seats, int(size)/2+1)
	if revised {
		median = k.medianOfHeard(size, changing)
	}
	k.Time, k.heard = max(last, median), 0

	// If the agreed time is far below signedBy, either liars have held it back or an honest clock is wrong. The log
	// cannot show which.
	k.lags, k.signedBy = revised && k.Time+mostLag < k.signedBy, 0
	if rosterChanges {
		for seat := range k.Seats {
			k.Seats[seat] = min(k.Seats[seat], max(median, 1)) // A seat that has been heard must not seem unheard.
		}
	}
}

// medianOfHeard returns a time that most of the seats which have been heard since the last checkpoint have reached. An
// absent operator's clock stands still, so counting it would help liars who hold theirs back. If fewer than a quorum
// have been heard, liars may be most of them, and every seat counts.
//
// The clocks of the changing seats count as 0, so that a replaced roster's checkpoints stop looking recent. Otherwise
// liars who kept the old epoch going could have claimants seal for a replaced key.
func (k *Clocks) medianOfHeard(size roster.Size, changing roster.Set) uint64 {
	clocks, voters := k.Seats, (k.heard &^ changing).Len()
	for seat := range changing.Seats() {
		clocks[seat] = 0
	}
	if voters < size.Quorum() {
		voters = int(size)
	}
	return highest(clocks, voters/2+1)
}

// highest returns the clock of some rank, where the first is the latest.
func highest(clocks [roster.MaxSeats]uint64, rank int) uint64 {
	slices.Sort(clocks[:])
	return clocks[len(clocks)-rank]
}

// date returns the time for the pages of the checkpoint that has just ended, or 0 if they get none.
func (k *Clocks) date() uint64 {
	if k.lags {
		return 0
	}
	return k.Time
}

func (k *Clocks) code(c *codec.Codec) {
	c.Uint64(&k.Time)
	for seat := range k.Seats {
		c.Uint64(&k.Seats[seat])
	}
}
