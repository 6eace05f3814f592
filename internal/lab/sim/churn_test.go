package sim

import (
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/knownbug"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/seal"
)

// Four liars who give no help end one epoch after another during a landrush, under rules that hardly ration that.
func TestRushBesideLiarsWhoEndEpochs(t *testing.T) {
	s := withNarrowLanes(followers)
	s.rules.RejoinCheckpoints = 1
	playRushIn(t, s, (*adversary).silence, func(r *rush) {
		asked := map[uint64]bool{}
		var churn func()
		churn = func() {
			if s := r.at(0).status(); s.State == wire.Live && !asked[s.Epoch] {
				request := &wire.Rejoin{Epoch: s.Epoch, Seat: 3 + 3*(len(asked)%4)}
				request.Signature, asked[s.Epoch] = r.cast.keys[request.Seat].Sign(request.Message(r.cast.id, 0)), true
				r.tell(r.honest(), request.Seat, r.report(r.present(), request.Seat, wire.Report{Rejoins: []*wire.Rejoin{request}}))
			}
			r.after(time.Second, churn)
		}
		r.pass(2 * time.Second)
		churn()
		r.pass(4 * time.Second)
		r.mustBeWell()
	})
}

// The road is shared evenly, so four full lanes and a mob leave the honest seats less than a landrush needs. This is the smallest part of workloads/bad-leader.json.
func TestRushBesideLiarsWhoFillTheRoad(t *testing.T) {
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
