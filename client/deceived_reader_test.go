package client_test

import (
	"testing"
	"time"
)

func TestAReaderThatRetiredKeysServeAsksAnHonestSeatWithinSeconds(t *testing.T) {
	simulate(t, func(t *testing.T) {
		g := newGhosts(t)
		c := g.victim(noTrick)
		for range 8 {
			if r, err := c.Lookup(g.ctx, "a.ark"); err == nil && r.Record.Owner.Equal(sole(alice)) {
				return
			}
			time.Sleep(time.Second)
		}
		t.Fatal("it is still deceived after eight seconds, with an honest operator 100 ms away")
	})
}
