package roster

import (
	"fmt"
	"math"
	"time"

	"github.com/ark-registry/ark/codec"
)

// Rules are the settings that all operators must share. They are part of the roster, so they change as a seat does: by the
// offline keys of a quorum. None of them bears on safety.
type Rules struct {
	// NoticeMS is how old a claim's notice must be before the claim is valid, in milliseconds. If the notice had a Lead on the
	// name, the shorter Wait will do. With 0 there are no notices, and whoever sees a claim first can race it.
	NoticeMS int `json:"notice_ms"`
	// ClaimBytes and UpdateBytes are how much each seat may add to each shard in a second, in first versions and in later
	// ones. A record counts as its length, and 256 more for each signature. Names are free, so this is all that keeps a lying
	// seat from filling the registry.
	ClaimBytes  int `json:"claim_bytes_per_s"`
	UpdateBytes int `json:"update_bytes_per_s"`
	// BurstSeconds is how many seconds' worth of each a seat can save up.
	BurstSeconds int `json:"burst_s"`
}

// MaxNotice bounds the wait of a claim, well within the time for which a notice is kept.
const MaxNotice = 5 * time.Second

// DefaultRules carry 20,000 claims and 2,000 updates a second on 9 seats, with room for some seats to be busier than others.
func DefaultRules() Rules {
	return Rules{NoticeMS: 1000, ClaimBytes: 2_500_000, UpdateBytes: 500_000, BurstSeconds: 2}
}

// Notice returns NoticeMS as a duration.
func (r Rules) Notice() time.Duration { return time.Duration(r.NoticeMS) * time.Millisecond }

// Lead is the head start that earns a claim the shorter Wait: an operator must have had the claim's notice this long before
// it first heard of the name.
func (r Rules) Lead() time.Duration { return r.Notice() * 3 / 10 }

// Wait is how long a claimant waits between giving its notice and revealing its claim. That is more than the Lead, so that
// rivals who start together all have it, wherever they are. Operators enforce it, so revealing sooner gains nothing.
func (r Rules) Wait() time.Duration { return r.Notice() / 2 }

func (r *Rules) layout(c *codec.Codec) {
	c.Int(&r.NoticeMS)
	c.Int(&r.ClaimBytes)
	c.Int(&r.UpdateBytes)
	c.Int(&r.BurstSeconds)
}

// leastBytes keeps the rules from starving the very change of roster that would mend them.
const leastBytes = 10_000

// Check reports whether a roster may have these rules.
func (r Rules) Check() error {
	switch {
	case r.NoticeMS < 0 || r.NoticeMS > int(MaxNotice.Milliseconds()):
		return fmt.Errorf("%w: the wait after a notice must be from 0 to %v", ErrBadRoster, MaxNotice)
	case min(r.ClaimBytes, r.UpdateBytes) < leastBytes:
		return fmt.Errorf("%w: each budget must be at least %d bytes a second", ErrBadRoster, leastBytes)
	case r.BurstSeconds < 1:
		return fmt.Errorf("%w: the burst must be at least a second", ErrBadRoster)
	case max(r.ClaimBytes, r.UpdateBytes, r.BurstSeconds) > math.MaxInt32:
		return fmt.Errorf("%w: no rule may be above %d", ErrBadRoster, math.MaxInt32)
	}
	return nil
}
