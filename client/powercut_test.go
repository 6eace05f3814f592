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

func TestLookupsComeBackWithWritesAfterAPowerCutOfAll(t *testing.T) {
	simulate(t, func(t *testing.T) {
		ctx, cluster, c := start(t, inproc.Options{Operators: 13})
		seats := []int{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12}
		var load sync.WaitGroup
		names := make([]string, 40)
		for i := range names {
			names[i] = fmt.Sprintf("n%d.ark", i)
			load.Go(func() {
				time.Sleep(time.Duration(i) * 7 * time.Millisecond)
				if first, err := c.Claim(ctx, names[i], sole(alice), nil, alice); err == nil {
					c.Set(ctx, first.Certified.Record, []byte("; second"), alice)
				}
			})
		}
		time.Sleep(200 * time.Millisecond)
		cluster.Unplug(seats...)
		time.Sleep(30 * time.Second)
		cluster.Vouch(seats...)
		cluster.Restart(seats...)
		began := time.Now()
		var wrote time.Duration
		load.Go(func() { must(c.Claim(ctx, "new.ark", sole(alice), nil, alice)); wrote = time.Since(began) })
		took := make([]time.Duration, len(names))
		for i, name := range names {
			load.Go(func() {
				for _, err := c.Lookup(ctx, name); err != nil && ctx.Err() == nil; _, err = c.Lookup(ctx, name) {
					time.Sleep(50 * time.Millisecond)
				}
				took[i] = time.Since(began)
			})
		}
		load.Wait()
		t.Log(wrote, took)
		if read := slices.Max(took); read > wrote+2*time.Second {
			t.Errorf("a claim is saved after %v, and the last lookup ends after %v", wrote, read)
		}
	})
}
