package lanes

import (
	"slices"
	"testing"

	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/seal"
)

func TestWhileASeatNarrowsItsWindowFourLanesGetNoMoreThanThat(t *testing.T) {
	const bundles = 10
	for _, c := range []struct {
		narrowing      bool
		lanes, granted int
	}{{false, 4, bundles}, {true, 4, 2}, {true, 5, bundles}} {
		r := newRig(t)
		envelopes := slices.Repeat([]seal.Envelope{r.envelope}, 50)
		if r.Window.size = 100 * r.envelope.Cost(); c.narrowing {
			r.Window.narrowed = r.Now
		}
		for number := range uint64(bundles) {
			for seat := 1; seat <= c.lanes; seat++ {
				r.Receive(seat, &wire.Bundle{Seat: seat, Number: number, Envelopes: envelopes})
			}
		}
		if got := len(r.report(0).Receipts); got != c.lanes*c.granted {
			t.Errorf("%+v: there are %d receipts", c, got)
		}
		if r.Pass(3 * r.Patience); len(r.report(0).Receipts) != c.lanes*(bundles-c.granted) {
			t.Errorf("%+v: the rest get no receipts when the queue has gone", c)
		}
	}
}
