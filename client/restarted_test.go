package client_test

import (
	"testing"
	"time"
)

// The seat that has served the client hangs up, and is slow once it is back.
func TestASeatThatHasHungUpIsNotTrustedAsBefore(t *testing.T) {
	simulate(t, func(t *testing.T) {
		d := newFakeSeats(t, 50*ms)
		c := d.connected()
		must(c.Save(t.Context(), d.claim("a.ark")))
		served := d.seen()[0]
		d.direct(silent, served.seat)
		served.conn.Close()
		time.Sleep(time.Second)
		must(0, c.Reach(t.Context(), served.seat))
		began := time.Now()
		if must(c.Save(t.Context(), d.claim("b.ark"))); time.Since(began) > 500*ms {
			t.Errorf("the claim took %v", time.Since(began))
		}
	})
}
