package transport

import (
	"context"
	"net"
	"sync/atomic"
	"testing"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/record"
)

// A firstFlight is a server's socket that lets nothing out once the client has answered its first flight.
type firstFlight struct {
	net.Conn
	wrote, answered atomic.Bool
}

func (c *firstFlight) Read(p []byte) (int, error) {
	c.answered.Store(c.wrote.Load())
	return c.Conn.Read(p)
}

func (c *firstFlight) Write(p []byte) (int, error) {
	if c.wrote.Store(true); c.answered.Load() {
		return len(p), nil
	}
	return c.Conn.Write(p)
}

func TestTheShardsCheckpointComesInTheFirstFlightToThoseWhoAsk(t *testing.T) {
	id := record.Digest{1}
	acceptor := NewAcceptor(id, record.GenerateKey(), []int{0, 1, 2}, func(Remote) Limits { return Generous })
	acceptor.Staple(func(shard int) *cert.CertifiedCheckpoint {
		if shard == 2 {
			return nil
		}
		return &cert.CertifiedCheckpoint{Checkpoint: cert.Checkpoint{Shard: shard, Time: 7}}
	})
	acceptor.Show(nil) // It makes a new configuration, which must staple too.
	dial := func(context.Context, string) (net.Conn, error) {
		near, far := net.Pipe()
		t.Cleanup(func() { near.Close(); far.Close() })
		go acceptor.Accept(t.Context(), &firstFlight{Conn: far})
		return near, nil
	}
	for _, test := range []struct {
		shard       int
		asks, shown bool
	}{{0, true, true}, {1, true, true}, {1, false, false}, {2, true, false}} {
		c, err := Dialer{Registry: id, TCP: dial, Checkpoint: test.asks}.Dial(t.Context(), "server", test.shard, record.PublicKey{})
		if err != nil {
			t.Fatal(err)
		}
		if k := c.Remote().Checkpoint; (k != nil) != test.shown || k != nil && (k.Shard != test.shard || k.Time != 7) {
			t.Errorf("%+v: got %+v", test, k)
		}
	}
}
