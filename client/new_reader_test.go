package client_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
)

// The first server to connect is asked alone, and the second as a hedge. Neither is a reason to race for more.
func TestANewReaderRacesForConnectionsOnce(t *testing.T) {
	simulate(t, func(t *testing.T) {
		ctx, cluster, _ := start(t, inproc.Options{Operators: 13, Wrap: tapped(func(inproc.Server) tap {
			return tap{out: func(_ transport.Conn, m wire.Message) wire.Message {
				if _, isAnswer := m.(*wire.Answer); isAnswer {
					time.Sleep(200 * ms)
				}
				return m
			}}
		})})
		distances := map[string]time.Duration{}
		for seat, o := range cluster.Genesis.Roster.Operators {
			distances[o.Addrs[0]] = time.Duration(1+seat) * 2 * hop
		}
		var dials atomic.Int64
		dial := distantly(cluster, func(addr string) time.Duration { return distances[addr] })
		c := cluster.ClientWith(client.Config{Dial: func(ctx context.Context, addr string) (net.Conn, error) {
			dials.Add(1)
			return dial(ctx, addr)
		}})
		if must(c.Lookup(ctx, "a.ark")); dials.Load() != 13 {
			t.Errorf("it made %d dials", dials.Load())
		}
	})
}
