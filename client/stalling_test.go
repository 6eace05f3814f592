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
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
)

// stallers are four liars that are nearer to a client than the nine honest seats. Each serves the client until it is sent a write,
// and hangs up soon after. From then on they take turns: one takes the client's TCP connection, says nothing, and hangs up after a quarter
// of a second. The network is timely and loses nothing, and an honest seat is 40 ms away.
type stallers struct {
	cluster *inproc.Cluster
	turn    chan struct{}

	armed, written atomic.Bool
	honest         atomic.Int64 // connections that the client has completed with honest seats
}

func (s *stallers) dial(ctx context.Context, addr string) (net.Conn, error) {
	seat := slices.IndexFunc(s.cluster.Genesis.Roster.Operators, func(o roster.Operator) bool { return o.Addrs[0] == addr })
	roundTrip := 40 * time.Millisecond
	if seat < 4 {
		roundTrip = 5 * time.Millisecond
	}
	select {
	case <-time.After(roundTrip):
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if seat >= 4 {
		s.honest.Add(1)
	}
	if seat >= 4 || !s.written.Load() {
		return s.cluster.Dial(ctx, addr)
	}
	select {
	case s.turn <- struct{}{}:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	near, far := net.Pipe()
	time.AfterFunc(250*time.Millisecond, func() {
		far.Close()
		<-s.turn
	})
	return near, nil
}

func (s *stallers) tap(server inproc.Server) tap {
	return tap{in: func(conn transport.Conn, m wire.Message) wire.Message {
		if _, isWrite := m.(*wire.Submit); !isWrite || server.Seat >= 4 || !s.armed.Load() {
			return m
		}
		time.AfterFunc(50*time.Millisecond, func() {
			s.written.Store(true)
			conn.Close()
		})
		return nil
	}}
}

// A race for a connection ends as soon as enough servers have taken TCP. Liars who always win it must not keep a write from the honest.
func TestFourNearLiarsCannotKeepAWriteFromTheHonestSeats(t *testing.T) {
	for _, kind := range []string{"update", "claim"} {
		t.Run(kind, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				liars := &stallers{turn: make(chan struct{}, 1)}
				ctx, cluster, other := start(t, inproc.Options{Operators: 13, Wrap: tapped(liars.tap)})
				must(other.Claim(ctx, "mine", sole(alice), nil, alice))
				liars.cluster = cluster
				liars.armed.Store(true)

				c := cluster.ClientWith(client.Config{Dial: liars.dial})
				limited, cancel := context.WithTimeout(ctx, 15*time.Second) // as long as ark waits
				defer cancel()
				began := time.Now()
				var err error
				if kind == "claim" {
					_, err = c.Claim(limited, "new", sole(alice), nil, alice)
				} else {
					_, err = c.Set(limited, must(c.Lookup(limited, "mine")).Record, []byte("new"), alice)
				}
				t.Logf("after %v, with %d connections to honest seats: %v", time.Since(began), liars.honest.Load(), err)
				if err != nil {
					t.Error("four liars have kept the write from nine honest seats that are 40 ms away")
				}
			})
		})
	}
}
