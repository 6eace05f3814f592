package client_test

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/forwarding"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/transport"
)

// Each relay reaches its own operator and no other. It takes writes and answers pings, but can prove no lookup.
// The operators are all well, and their ports are open.
func TestAClientOfManyRelaysGetsPastThemWhenTheyCanProveNothing(t *testing.T) {
	for _, connected := range []int{5, 13} {
		t.Run(fmt.Sprint(connected, " seats"), func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				var mu sync.Mutex
				var toOthers []*tappedConn
				ctx, cluster, _ := start(t, inproc.Options{Operators: 13, Mirrors: 13, Certified: true, Relays: true, Dial: func(c *inproc.Cluster, s inproc.Server) transport.DialFunc {
					if s.Mirror < 0 {
						return nil
					}
					return func(ctx context.Context, addr string) (net.Conn, error) {
						conn, err := c.Dial(ctx, addr)
						if err != nil || slices.Contains(c.Genesis.Roster.Operators[s.Mirror].Addrs, addr) {
							return conn, err
						}
						mu.Lock()
						defer mu.Unlock()
						toOthers = append(toOthers, &tappedConn{Conn: conn})
						return toOthers[len(toOthers)-1], nil
					}
				}})
				c := cluster.ClientWith(client.Config{})
				for seat := range connected { // A client that has lived for a while has been to many seats.
					forwarding.Through(c).Forward(ctx, 0, seat, nil, 0)
				}
				must(c.Save(ctx, claim(cluster, "a.ark", alice)))
				must(c.Lookup(ctx, "a.ark"))
				time.Sleep(time.Second)
				mu.Lock()
				for _, conn := range toOthers {
					conn.cut.Store(true)
				}
				mu.Unlock()
				const lookups = 200
				var refused atomic.Int64
				var readers sync.WaitGroup
				for i := range lookups {
					time.Sleep(50 * time.Millisecond)
					readers.Go(func() {
						if _, err := c.Lookup(ctx, fmt.Sprintf("n%d.ark", i)); err != nil {
							refused.Add(1)
						}
					})
				}
				if readers.Wait(); refused.Load() > 0 {
					t.Errorf("%d of %d lookups were refused", refused.Load(), lookups)
				}
			})
		})
	}
}
