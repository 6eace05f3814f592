package client_test

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/roster"
)

// Four liars are a little nearer to a reader than the nine honest seats. Each takes its TCP connections, says nothing, and hangs up
// just before the reader would stop counting on the handshake. Every edit begins with a lookup, so this would freeze a name too.
func TestFourNearLiarsCannotKeepAReaderFromTheHonestSeats(t *testing.T) {
	const liarsTrip, honestTrip = 90 * time.Millisecond, 110 * time.Millisecond
	simulate(t, func(t *testing.T) {
		ctx, cluster, other := start(t, inproc.Options{Operators: 13})
		must(other.Claim(ctx, "mine", sole(alice), nil, alice))

		var honest atomic.Int64
		c := cluster.ClientWith(client.Config{Dial: func(ctx context.Context, addr string) (net.Conn, error) {
			seat := slices.IndexFunc(cluster.Genesis.Roster.Operators, func(o roster.Operator) bool { return o.Addrs[0] == addr })
			roundTrip := honestTrip
			if seat < 4 {
				roundTrip = liarsTrip
			}
			select {
			case <-time.After(roundTrip):
			case <-ctx.Done():
				return nil, ctx.Err()
			}
			if seat >= 4 {
				honest.Add(1)
				return cluster.Dial(ctx, addr)
			}
			near, far := net.Pipe()
			time.AfterFunc(2*liarsTrip+245*time.Millisecond, func() { far.Close() })
			return near, nil
		}})
		began := time.Now()
		_, err := c.Lookup(ctx, "mine")
		t.Logf("after %v, with %d connections to honest seats: %v", time.Since(began), honest.Load(), err)
		if err != nil {
			t.Error("four liars have kept the reader from nine honest seats that are 110 ms away")
		}
	})
}
