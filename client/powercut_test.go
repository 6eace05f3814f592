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

// A forgottenConn leads to a machine that may lose its power. The client learns of that only when it next sends, from the reset
// with which the new kernel answers.
type forgottenConn struct {
	net.Conn
	boot  int64
	boots *atomic.Int64
}

func (c forgottenConn) Write(p []byte) (int, error) {
	if c.boots.Load() != c.boot {
		c.Conn.Close()
		return len(p), nil
	}
	return c.Conn.Write(p)
}

func TestCallsReachOperatorsThatAreBackFromAPowerCut(t *testing.T) {
	simulate(t, func(t *testing.T) {
		ctx, cluster, owner := start(t, inproc.Options{})
		must(owner.Save(ctx, claim(cluster, "a.ark", alice)))
		var boots atomic.Int64
		c := cluster.ClientWith(client.Config{Dial: func(ctx context.Context, addr string) (net.Conn, error) {
			conn, err := cluster.Dial(ctx, addr)
			return forgottenConn{conn, boots.Load(), &boots}, err
		}})
		c.Status(ctx)
		time.Sleep(2 * time.Second)
		boots.Add(1)
		for _, s := range c.Status(ctx) {
			if s.Err != nil {
				t.Errorf("seat %d is live, but its status is: %v", s.Seat, s.Err)
			}
		}
		time.Sleep(2 * time.Second)
		c.Status(ctx)
		time.Sleep(2 * time.Second)
		boots.Add(1)
		if _, err := c.LookupStale(ctx, "a.ark"); err != nil {
			t.Errorf("every operator is live, but a stale lookup fails: %v", err)
		}
	})
}
