package client_test

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/lab/inproc"
)

// A farConn holds each write for a round trip.
type farConn struct{ net.Conn }

func (c farConn) Write(p []byte) (int, error) {
	time.Sleep(800 * time.Millisecond)
	return c.Conn.Write(p)
}

func TestADistantClientChangesTheRosterOfManyShards(t *testing.T) {
	simulate(t, func(t *testing.T) {
		cluster := inproc.StartSimulated(t, inproc.Options{Shards: 10})
		c := cluster.ClientWith(client.Config{Dial: func(ctx context.Context, addr string) (net.Conn, error) {
			conn, err := cluster.Dial(ctx, addr)
			return farConn{conn}, err
		}})
		for range 2 { // Only the second has to ask the shards whether they have taken up the last.
			present := c.Verifier().Roster()
			rules := present.Rules
			rules.RejoinCheckpoints++
			must(c.ChangeRoster(t.Context(), must(must(present.Amend(rules)).Sign(cluster.Genesis.ID(), present.Record, cluster.OfflineKeys...))))
			check(t, cluster.AwaitLive(t.Context()))
		}
	})
}
