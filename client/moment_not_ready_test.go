package client_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/net/wire"
)

// Every seat is not ready for a moment when the roster changes. One that the write meets later takes it.
func TestAWriteThatASeatHoldsIsNotGivenUpForEarlierRefusals(t *testing.T) {
	simulate(t, func(t *testing.T) {
		d := newFakeSeats(t, 50*ms)
		var offers atomic.Int32
		d.direct(func(o *offer) {
			if offers.Add(1) != 6 { // The order of the seats is random.
				o.refuse(wire.NotReady)
				return
			}
			time.Sleep(3 * time.Second)
			honest(o)
		}, everySeat...)
		if _, err := d.connected().Submit(t.Context(), d.claim("a.ark")); err != nil {
			t.Error(err)
		}
	})
}
