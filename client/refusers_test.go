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
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// Some servers get a reader to connect to all of them, by passing its first lookup round. From then on one of them answers everything but
// one name, and each holds that name for a while before it refuses. The reader asks a few at a time, so the lookup has run out before
// it comes to an honest operator. Nobody is outrun, so nobody is banned, and the next lookup fares the same.
func TestServersCannotCensorANameByRefusingItInTurn(t *testing.T) {
	for _, row := range []struct {
		mirrors, liars int // the liars are the nearest operators
		delay, timeout time.Duration
	}{
		{mirrors: 13, delay: 450 * ms, timeout: 2 * time.Second}, // a DNS gateway's deadline
		{mirrors: 39, delay: 450 * ms, timeout: 5 * time.Second},
		{mirrors: 39, delay: 90 * ms, timeout: 2 * time.Second}, // so soon that the reader forgets the ask
		{mirrors: 13, delay: 90 * ms, timeout: 400 * ms},
		{mirrors: 9, liars: 4, delay: 90 * ms, timeout: 400 * ms},
		{mirrors: 9, liars: 4, delay: 450 * ms, timeout: 2 * time.Second},
	} {
		t.Run(fmt.Sprintf("%d mirrors and %d operators, %v each, of %v", row.mirrors, row.liars, row.delay, row.timeout), func(t *testing.T) {
			simulate(t, func(t *testing.T) { refuseInTurn(t, row.mirrors, row.liars, row.delay, row.timeout) })
		})
	}
}

func refuseInTurn(t *testing.T, mirrors, liars int, delay, timeout time.Duration) {
	censored := record.HashName("censored.ark")
	var mu sync.Mutex
	var favourite *inproc.Server
	lured := map[inproc.Server]bool{}
	var honestAsked atomic.Int64
	cluster := inproc.StartSimulated(t, inproc.Options{Operators: max(4, 3*liars+1), Mirrors: mirrors, Wrap: tapped(func(s inproc.Server) tap {
		return tap{in: func(conn transport.Conn, m wire.Message) wire.Message {
			ask, ok := m.(*wire.Ask)
			if !ok {
				return m
			}
			wanted, refusal := slices.Contains(ask.Names, censored), &wire.Refusal{ID: ask.ID, Reason: wire.Overloaded}
			if s.Seat >= liars {
				if wanted {
					honestAsked.Add(1)
				}
				return m
			}
			mu.Lock()
			defer mu.Unlock()
			if lured[s] = true; favourite == nil && s.Mirror >= 0 && len(lured) == mirrors+liars {
				favourite = &s
			}
			switch {
			case wanted:
				time.AfterFunc(delay, func() { conn.Send(refusal) })
			case favourite != nil && *favourite == s:
				return m
			default:
				conn.Send(refusal)
			}
			return nil
		}}
	})})
	c := cluster.ClientWith(client.Config{Dial: func(ctx context.Context, addr string) (net.Conn, error) {
		for _, o := range cluster.Genesis.Roster.Operators[liars:] {
			if o.Addrs[0] == addr {
				time.Sleep(30 * ms)
			}
		}
		return cluster.Dial(ctx, addr)
	}})
	look := func(name string) error {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		_, err := c.Lookup(ctx, name)
		return err
	}
	const tries = 10
	failed := 0
	for i := range tries {
		check(t, look(fmt.Sprint("free-", i)))
		if time.Sleep(200 * ms); look("censored.ark") != nil {
			failed++
		}
		time.Sleep(time.Second)
	}
	if failed > 0 {
		t.Errorf("%d of %d lookups of the name failed, and healthy, honest operators were asked for it %d times", failed, tries, honestAsked.Load())
	}
}
