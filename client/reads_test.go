package client

import (
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
)

// A sink counts the names that it is asked for.
type sink struct {
	transport.Conn
	names int
}

func (c *sink) Send(m wire.Message) {
	if a, ok := m.(*wire.Ask); ok {
		c.names += len(a.Names)
	}
}

func TestLookupsGoFromASilentServerStraightToOneThatIsThere(t *testing.T) {
	sh, sinks, now := &shard{Client: &Client{}}, make([]sink, 6), time.Now()
	for seat := range sinks {
		s := newServer(sh, seat, "")
		s.conn, s.roundTrip = &sinks[seat], time.Duration(1+seat)*10*time.Millisecond
		s.standing.observe(200*time.Millisecond+s.roundTrip, true)
		sh.servers = append(sh.servers, s)
	}
	sh.connector.shard, sh.operators = sh, sh.servers
	r := newReads(sh)
	step := func(wait time.Duration, lookups int, want ...int) {
		t.Helper()
		now = now.Add(wait)
		r.lastRace = now
		for range lookups {
			r.fresh = append(r.fresh, &lookup{})
		}
		r.gather(now)
		r.supervise(now)
		r.dispatch(now, nil)
		for seat := range sinks {
			if sinks[seat].names != want[seat] {
				t.Fatalf("the servers were asked %+v, want %v", sinks, want)
			}
		}
	}
	step(0, 1, 1, 0, 0, 0, 0, 0)
	step(400*time.Millisecond, 1, 1, 0, 0, 0, 0, 0) // it is overdue, and nobody has answered the probe yet
	sh.servers[4].doubted.Store(false)
	step(50*time.Millisecond, 0, 1, 0, 0, 0, 2, 0)
	sh.servers[0].doubted.Store(false) // answering probes is not enough
	step(50*time.Millisecond, 1, 1, 0, 0, 0, 3, 0)
}
