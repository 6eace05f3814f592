package client_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/lab/inproc"
)

// A proxiedLink takes all that is written to it, as a proxy on the same machine does, and passes nothing on once it is dead.
type proxiedLink struct {
	net.Conn
	dead *atomic.Bool
}

func (l proxiedLink) Write(p []byte) (int, error) {
	if l.dead.Load() {
		return len(p), nil
	}
	return l.Conn.Write(p)
}

func TestAClientBehindAProxyGivesUpConnectionsThatHaveGoneDead(t *testing.T) {
	simulate(t, func(t *testing.T) {
		cluster, moved := inproc.StartSimulated(t, inproc.Options{}), new(atomic.Bool)
		c := cluster.ClientWith(client.Config{Dial: func(ctx context.Context, addr string) (net.Conn, error) {
			conn, err := cluster.Dial(ctx, addr)
			if err != nil || moved.Load() {
				return conn, err
			}
			return proxiedLink{conn, moved}, nil
		}})
		c.Status(t.Context())
		moved.Store(true)
		ctx, signed := within(t, 50*time.Second), claim(cluster, "a.ark", alice) // After a minute the operators would hang up.
		for _, err := c.Save(ctx, signed); err != nil; _, err = c.Save(ctx, signed) {
			if ctx.Err() != nil {
				t.Fatal("the client still cannot write:", err)
			}
		}
	})
}
