package sim

import (
	"testing"

	"github.com/ark-registry/ark/seal"
)

// The mob's envelopes are the largest that may have spare room, which is the worst size for newcomers. Each of those tries one seat, once.
func TestEightyAddressesDoNotShutNewcomersOutOfASeatWithAQueue(t *testing.T) {
	besiegeNarrowWindows(t, 80, 2*seal.SignatureCost-40, func(w *world) {
		const newcomers = 200
		taken := 0
		for range newcomers {
			a, m, e := new(applicant), oneOf(w, w.serving()...), w.seal(w.sign(w.coin(0), nil))
			m.turn(0, func() {
				if m.node.Submit(a, []seal.Envelope{e}, nil); a.refusals == 0 {
					taken++
				}
			})
			w.pass(w.upTo(200 * ms))
		}
		if taken < newcomers/5 {
			w.violate("%d of %d newcomers have got in", taken, newcomers)
		}
	})
}
