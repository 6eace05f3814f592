package sim

import (
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/knownbug"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/seal"
)

// cutPower has every honest machine boot.
func (r *rush) cutPower() {
	for _, m := range r.serving() {
		m.crash(time.Second)
	}
	r.pass(time.Second + 100*ms)
}

func TestRushResumesAfterAPowerCutBesideLiarsWhoFillTheirLanes(t *testing.T) {
	knownbug.Parallel(t)
	knownbug.Expect(t, "power-cut-beside-liars", "claims were saved in a second")
	playRush(t, followers, func(r *rush) {
		r.patient = true
		var fill func()
		fill = func() {
			for liar := range followers.Seats() {
				r.tell(r.honest(), liar, &wire.Bundle{Seat: liar, Number: uint64(r.now), Envelopes: []seal.Envelope{r.seal(r.sign(r.coin(0), nil))}})
			}
			r.after(r.limits.BundleEvery, fill)
		}
		fill()
		r.pass(2500 * ms)
		r.cutPower()
		r.pass(3 * time.Second)
		before := r.saved()
		if r.pass(3 * time.Second); r.saved()-before < 3*landrush/2 {
			r.violate("from 3 s after the boots, only %d claims were saved in a second", (r.saved()-before)*weight/3)
		}
	})
}

// Idle machines answer within the same time: see TestATenthBlackoutIsAsQuickAsTheFirst.
func TestFreshLookupsReturnSoonAfterAPowerCutOnBusyMachines(t *testing.T) {
	knownbug.Parallel(t)
	knownbug.Expect(t, "slow-rejoin", "no fresh lookup")
	playRush(t, followers, func(r *rush) {
		for _, m := range r.serving() {
			m.toil = 10 * ms
		}
		r.pass(4 * time.Second)
		r.cutPower()
		for deadline := r.now + 5*time.Second; r.unreadable("free.ark") != ""; r.pass(100 * ms) {
			if r.now > deadline {
				r.violate("there is no fresh lookup 5 s after the boots")
			}
		}
	})
}
