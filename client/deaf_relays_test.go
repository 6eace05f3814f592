package client_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/transport"
)

// A deafConn loses all that is sent to it while deaf is set.
type deafConn struct {
	net.Conn
	deaf *atomic.Bool
}

func (c deafConn) Read(p []byte) (int, error) {
	for {
		if n, err := c.Conn.Read(p); err != nil || !c.deaf.Load() {
			return n, err
		}
	}
}

// The relays answer pings and pass writes on, but hear nothing from their operators, who are well. The time allowed is the default --timeout of a command.
func TestAClaimGetsPastDeafRelaysInTheTimeOfACommand(t *testing.T) {
	simulate(t, func(t *testing.T) {
		var deaf atomic.Bool
		dial := func(cluster *inproc.Cluster, s inproc.Server) transport.DialFunc {
			return func(ctx context.Context, addr string) (net.Conn, error) {
				conn, err := cluster.Dial(ctx, addr)
				if err != nil || s.Mirror < 0 {
					return conn, err
				}
				return deafConn{conn, &deaf}, nil
			}
		}
		ctx, cluster, other := start(t, inproc.Options{Mirrors: 4, Certified: true, Relays: true, Dial: dial})
		must(other.Save(ctx, claim(cluster, "before.ark", alice)))
		time.Sleep(3 * time.Second) // Without a recent checkpoint to show, a relay would be sent a lookup, and be left for refusing it.
		deaf.Store(true)
		if _, err := cluster.Client().Save(within(t, 15*time.Second), claim(cluster, "a.ark", alice)); err != nil {
			t.Error("the claim has no outcome in time:", err)
		}
	})
}
