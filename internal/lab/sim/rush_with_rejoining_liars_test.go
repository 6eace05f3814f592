package sim

import (
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/knownbug"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/seal"
)

// Four liars who give no help rejoin again and again during a landrush.
func TestRushBesideLiarsWhoRejoin(t *testing.T) {
	playRushIn(t, withNarrowLanes(followers), (*adversary).silence, func(r *rush) {
		r.pass(2 * time.Second)
		r.churn()
		r.pass(4 * time.Second)
		r.mustBeWell()
		r.mustHaveChurned()
	})
}

// The shared rate is divided evenly, so four full lanes and a mob leave the honest seats less than a landrush needs. This is the smallest
// part of workloads/bad-leader.json.
func TestRushBesideLiarsWhoFillTheSharedRate(t *testing.T) {
	knownbug.Parallel(t)
	knownbug.Expect(t, "determined-liars", "% had no answer")
	playRush(t, followers, func(r *rush) {
		junk := []seal.Envelope{r.seal(r.forge("junk.ark", nil))}
		var fill func()
		fill = func() {
			for liar := range followers.Seats() {
				r.tell(r.honest(), liar, &wire.Bundle{Seat: liar, Number: uint64(r.now), Envelopes: junk})
			}
			r.after(r.limits.BundleEvery, fill)
		}
		fill()
		r.shareWithAMob(0)
		r.rate = landrush
		r.pass(4 * time.Second)
		r.mustBeWell()
	})
}
