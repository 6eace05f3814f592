package client_test

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/lab/inproc"
)

// With round trips of 700 ms, it takes over 2 s to connect and have a first reply.
func TestAChangeOfRosterCanBeSubmittedFromAfar(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := inproc.StartSimulated(t, inproc.Options{})
		far := c.ClientWith(client.Config{Dial: func(ctx context.Context, addr string) (net.Conn, error) {
			time.Sleep(2100 * time.Millisecond)
			return c.Dial(ctx, addr)
		}})
		defer time.Sleep(3 * time.Second)
		first := c.Genesis.Roster
		renamed := first.Operators[0]
		renamed.Name = "renamed"
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if _, err := far.Save(ctx, must(must(first.Replace(0, renamed)).Sign(c.Genesis.ID(), first.Record, c.OfflineKeys...))); err != nil {
			t.Error(err)
		}
	})
}
