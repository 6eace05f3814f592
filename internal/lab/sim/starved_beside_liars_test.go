package sim

import (
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/seal"
)

// An honest operator has barely enough processor for the rush, and every certificate needs it. Beside silent liars nearly the whole rush is
// saved. These liars give their receipts at once, and keep their own bundles from that operator.
func TestRushBesideAStarvedOperatorThatLiarsShun(t *testing.T) {
	const starved = 8
	playRush(t, followers, func(r *rush) {
		r.flatter()
		var shun func()
		shun = func() {
			for liar := range followers.Seats() {
				b := &wire.Bundle{Seat: liar, Number: uint64(r.now), Envelopes: []seal.Envelope{r.seal(r.sign(r.coin(0), nil))}}
				r.tell(r.honest().Without(starved), liar, b)
				r.adversary.eavesdrop(b)
			}
			r.after(4*r.limits.BundleEvery, shun)
		}
		shun()
		r.pass(2 * time.Second)
		r.at(starved).toil = 8 * ms
		r.pass(10 * time.Second)
		before := r.saved()
		if r.pass(6 * time.Second); r.saved()-before < 6*landrush*3/4 {
			r.violate("only %d claims were saved in a second", (r.saved()-before)*weight/6)
		}
	})
}
