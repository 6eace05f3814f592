package roster

import (
	"fmt"
	"math"
	"time"

	"github.com/ark-registry/ark/internal/codec"
)

// An Opening is the rules that say when names may be claimed, and how many. Each is absent by default. An opening time
// needs draws, or the best names would go to whoever was quickest. Draws need allowances, or those names would go to
// whoever entered most often. None of the rules bears on updates. See journal/opening.md.
type Opening struct {
	// OpensAt is the agreed time, in seconds since 1970, before which no claim is taken.
	OpensAt int64 `json:"opens_at,omitzero"`
	// From then until DrawUntil, claims are gathered in windows of DrawCheckpoints checkpoints, and those of one window tie.
	DrawUntil       int64 `json:"draw_until,omitzero"`
	DrawCheckpoints int   `json:"draw_checkpoints,omitzero"`
	// ClaimsPerDay is the rate at which each seat's allowance in each shard fills, and ClaimsBurst the most that it holds. A claim takes one
	// for each full 1,000 of its cost, whether or not it wins.
	ClaimsPerDay int `json:"claims_per_day,omitzero"`
	ClaimsBurst  int `json:"claims_burst,omitzero"`
}

const (
	// DefaultDrawCheckpoints makes a window last about ten seconds among operators all over the world.
	DefaultDrawCheckpoints = 12
	mostDrawCheckpoints    = 60
	// MostExtension is how many more checkpoints a window may last, while it waits for an operator that its claims need.
	MostExtension = 120
	// LongestExtension is how long a client should allow for those extra checkpoints. The window stops waiting if all
	// its stuck claims are given up.
	LongestExtension  = MostExtension * longestCheckpoint
	longestCheckpoint = 1500 * time.Millisecond
	// lastTime is the end of the year 9999. It catches a time that was given in milliseconds.
	lastTime = 253_402_300_799
)

// Rationed reports whether claims are paid for from an allowance.
func (o Opening) Rationed() bool { return o.ClaimsPerDay > 0 }

// LongestWindow is how long a client should allow for the window of a draw. A window is counted in checkpoints, which come every 0.5 to 1 s,
// so only one that is extended, or in which the log stalls, takes longer.
func (o Opening) LongestWindow() time.Duration {
	return time.Duration(o.DrawCheckpoints) * longestCheckpoint
}

// DrawWait returns LongestWindow, or 0 for a claim that is made when the last window must have ended.
func (o Opening) DrawWait(at time.Time) time.Duration {
	if at.After(time.Unix(o.DrawUntil, 0).Add(o.LongestWindow())) {
		return 0
	}
	return o.LongestWindow()
}

func (o *Opening) layout(c *codec.Codec) {
	for _, moment := range []*int64{&o.OpensAt, &o.DrawUntil} {
		seconds := uint64(*moment)
		if c.Uint64(&seconds); c.Reading() {
			*moment = int64(seconds)
		}
	}
	c.Int(&o.DrawCheckpoints)
	c.Int(&o.ClaimsPerDay)
	c.Int(&o.ClaimsBurst)
}

func (o Opening) check() error {
	switch {
	case min(o.OpensAt, o.DrawUntil) < 0 || max(o.OpensAt, o.DrawUntil) > lastTime:
		return fmt.Errorf("%w: a time must lie between the years 1970 and 9999", ErrBadRoster)
	case min(o.ClaimsPerDay, o.ClaimsBurst) < 0 || max(o.ClaimsPerDay, o.ClaimsBurst) > math.MaxInt32 || o.Rationed() != (o.ClaimsBurst > 0):
		return fmt.Errorf("%w: an allowance needs both its claims a day and its burst, each from 1 to %d", ErrBadRoster, math.MaxInt32)
	case o.DrawCheckpoints < 0 || o.DrawCheckpoints > mostDrawCheckpoints || (o.DrawUntil > 0) != (o.DrawCheckpoints > 0):
		return fmt.Errorf("%w: draws need both an end and a window, of 1 to %d checkpoints", ErrBadRoster, mostDrawCheckpoints)
	case o.DrawUntil < o.OpensAt:
		return fmt.Errorf("%w: an opening needs draws that last at least until it, or the quickest would take the best names", ErrBadRoster)
	case o.DrawUntil > 0 && !o.Rationed():
		return fmt.Errorf("%w: draws need an allowance, or whoever entered most often would win them", ErrBadRoster)
	}
	return nil
}
