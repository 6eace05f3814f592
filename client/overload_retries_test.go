package client_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// A caller that will not wait is told that the registry is overloaded once five seats have said so. Four of those may be liars, and
// the eight that it has not asked may all have room. So a caller that tries again must come to those.
func TestFourLiarsAndOneFullSeatDoNotShedEveryRetry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newFakeSeats(t, 100*time.Millisecond)
		d.direct(func(o *offer) { o.conn.Send(&wire.Refusal{Record: o.digest, Reason: wire.Overloaded, RetryMS: 60_000}) }, 0, 1, 2, 3)
		d.direct(refusing(wire.Overloaded), 4)
		c := d.connected()
		first := must(record.Content{Name: "a.ark", Version: 1, Owner: sole(alice)}.With(nil))
		update := must(first.Next().With(nil))
		var err error
		for range 3 {
			if _, err = c.SubmitAfter(t.Context(), first, update); err == nil {
				return
			}
			time.Sleep(time.Second)
		}
		t.Error(err)
	})
}
