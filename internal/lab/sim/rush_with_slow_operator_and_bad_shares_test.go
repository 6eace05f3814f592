package sim

import (
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/seal"
)

// The liars hide a slow operator's queue with their receipts. One also stops the executor for a round of proofs now and then, which the windows
// must not take for a standstill.
func TestRushBesideASlowOperatorAndFlatterersWhoMisdeal(t *testing.T) {
	t.Parallel()
	for _, period := range []time.Duration{time.Second, 2 * time.Second} {
		t.Run(period.String(), func(t *testing.T) {
			playRush(t, followers, func(r *rush) {
				r.flatter()
				r.misdealEvery(period)
				r.slowDown()
			})
		})
	}
}

func (r *rush) misdealEvery(period time.Duration) {
	if view := r.at(1).status().View; view > 0 { // The rest of the run would show nothing more.
		r.violate("one slow operator has cost %d changes of view", view)
	}
	b := &wire.Bundle{Seat: 3, Number: uint64(r.now), Envelopes: []seal.Envelope{r.misdeal(r.sign(r.coin(0), nil))}}
	for seat, hand := range b.Deal(r.honest()) {
		r.tell(setOf(seat), 3, hand)
	}
	r.adversary.eavesdrop(b)
	r.after(period, func() { r.misdealEvery(period) })
}
