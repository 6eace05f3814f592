package client_test

import (
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/net/wire"
)

// Every seat is not ready for a moment when the roster changes. Those that the write meets later take it.
func TestAWriteThatASeatHoldsIsNotGivenUpForEarlierRefusals(t *testing.T) {
	simulate(t, func(t *testing.T) {
		d := newFakeSeats(t, 50*ms)
		d.direct(refusing(wire.NotReady), everySeat...)
		d.direct(func(o *offer) { time.Sleep(3 * time.Second); honest(o) }, 5, 6)
		if _, err := d.connected().Submit(t.Context(), d.claim("a.ark")); err != nil {
			t.Error(err)
		}
	})
}
