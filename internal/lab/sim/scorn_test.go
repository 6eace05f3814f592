package sim

import (
	"testing"
	"time"
)

// The liars vote, and give their receipts at once, but mark nothing good. So the log is quick and has nine receipts for every bundle,
// and yet no claim is due without the slowest honest operator. That one pauses for a while. If the seats went on sending as much as
// before, each of its receipts would come after the tally had lapsed, and it would never catch up.
func TestRushAfterAPauseBesideLiarsWhoMarkNothingGood(t *testing.T) {
	playRushAmong(t, followers, func(*adversary) {}, func(r *rush) {
		r.spoilt = followers
		r.pass(2 * time.Second)
		r.at(8).pausedUntil = r.now + 3*time.Second
		r.pass(13 * time.Second)
		r.mustBeWell()
	})
}
