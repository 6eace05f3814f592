package client_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"
)

// The nearest seat serves the client well, and then drops one write in five.
func TestAWriteThatItsSeatHasPassedOverIsHedgedEarly(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const latency = 400 * ms
		d := newFakeSeats(t, latency)
		c := d.connected()
		d.stream(c, 100*ms, time.Second)
		var offered atomic.Int64
		d.direct(func(o *offer) {
			if offered.Add(1)%5 != 1 {
				honest(o)
			}
		}, 0)
		if slowest := slices.Max(d.stream(c, 100*ms, 2*time.Second)); slowest > 2*latency+500*ms {
			t.Errorf("a write took %v", slowest)
		}
	})
}
