package sim

import (
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/net/wire"
)

// Four liars who give no help spend their free rejoins one after another, during a landrush.
func TestRushBesideLiarsWhoEndEpochs(t *testing.T) {
	playRush(t, followers, func(r *rush) {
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
