package client_test

import (
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/knownbug"
)

func TestAReaderThatRetiredKeysServeAsksAnHonestSeatWithinSeconds(t *testing.T) {
	knownbug.Expect(t, "deceived-reader-lingers", "it is still deceived")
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
