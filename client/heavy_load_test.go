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

// distantly makes connections that take some time to open, which is how a client judges distance.
func distantly(cluster *inproc.Cluster, distance func(addr string) time.Duration) func(context.Context, string) (net.Conn, error) {
	return func(ctx context.Context, addr string) (net.Conn, error) {
		time.Sleep(distance(addr))
		return cluster.Dial(ctx, addr)
	}
}

// readUntil looks up many names at once, again and again, until done.
func readUntil(ctx context.Context, t *testing.T, c *client.Client, names int, done func() bool) {
	t.Helper()
	for !done() && !t.Failed() {
		check(t, ctx.Err())
		var lookups sync.WaitGroup
		for i := range names {
			lookups.Add(1)
			c.LookupAsync(fmt.Sprint("free-", i), time.Time{}, func(_ *client.Result, err error) {
				if err != nil {
					t.Error(err)
				}
				lookups.Done()
			})
		}
		lookups.Wait()
		time.Sleep(10 * time.Millisecond)
	}
}

func TestAHeavyReaderSpreadsOverConnections(t *testing.T) {
	simulate(t, func(t *testing.T) {
		s := newStage(t, 4)
		var spread atomic.Bool
		carriers := map[int][]transport.Conn{}
		s.direct(func(seat int, conn transport.Conn, m wire.Message) bool {
			if _, ok := m.(*wire.Ask); ok && !slices.Contains(carriers[seat], conn) {
				carriers[seat] = append(carriers[seat], conn)
				spread.CompareAndSwap(false, len(carriers[seat]) >= 4)
			}
			return false
		})
		c := s.ClientWith(client.Config{Dial: distantly(s.Cluster, func(string) time.Duration { return 50 * time.Millisecond })})
		readUntil(s.ctx, t, c, 300, spread.Load)
	})
}

func TestAHeavyWritersLookupsDoNotWaitBehindItsWrites(t *testing.T) {
	simulate(t, func(t *testing.T) {
		stuck := make(chan struct{})
		defer close(stuck)
		var stuckSeats atomic.Uint32 // a bit for each
		ctx, cluster, _ := start(t, inproc.Options{Wrap: tapped(func(s inproc.Server) tap {
			return tap{in: func(_ transport.Conn, m wire.Message) wire.Message {
				if _, ok := m.(*wire.Submit); ok {
					stuckSeats.Or(1 << s.Seat)
					<-stuck // as when the operator's loop is busy
				}
				return m
			}}
		})})
		c := cluster.Client()
		// Save goes round the seats. All must be stuck, or the lookups could simply go to one that is not.
		var saves sync.WaitGroup
		defer saves.Wait()
		saving, giveUp := context.WithCancel(ctx)
		defer giveUp()
		for i := range 40 {
			saves.Go(func() { c.Save(saving, claim(cluster, fmt.Sprintf("name-%d.ark", i), alice)) })
		}
		for stuckSeats.Load() != 0b1111 {
			check(t, ctx.Err())
			time.Sleep(time.Millisecond)
		}
		// The first lookups may be lost behind the writes, before there is another connection.
		var answered atomic.Bool
		for !answered.Load() {
			check(t, ctx.Err())
			c.LookupAsync("a.ark", time.Time{}, func(_ *client.Result, err error) { answered.CompareAndSwap(false, err == nil) })
			time.Sleep(20 * time.Millisecond)
		}
	})
}

func TestAReaderFindsTheMirrorThatFollowsItsShard(t *testing.T) {
	simulate(t, func(t *testing.T) {
		var reached [2]atomic.Bool
		note := func(_ *inproc.Cluster, s inproc.Server) func(transport.Conn) transport.Conn {
			return func(conn transport.Conn) transport.Conn {
				if s.Mirror >= 0 && conn.Remote().Key == (record.PublicKey{}) {
					reached[s.Mirror].Store(true)
				}
				return conn
			}
		}
		ctx, cluster, _ := start(t, inproc.Options{Shards: 2, Mirrors: 2, OneShardEach: true, Wrap: note})
		c := cluster.ClientWith(client.Config{Dial: distantly(cluster, func(addr string) time.Duration {
			if addr == cluster.Genesis.Mirrors[1] {
				return 200 * time.Millisecond // so that the mirror of the wrong shard wins every race
			}
			return 0
		})})
		readUntil(ctx, t, c, 10, func() bool { return reached[0].Load() && reached[1].Load() })
	})
}

// The reader has been told only of its own city's mirrors, which all let it down. An operator is nearer than any other mirror.
func TestAReaderWhoseMirrorsFailItDoesNotStayWithAnOperator(t *testing.T) {
	t.Parallel()
	for name, delay := range map[string]time.Duration{"silent": time.Hour, "slow": 90 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				const bad = 3
				var streak atomic.Int64 // names that the good mirror has answered since an operator last answered many
				ctx, cluster, _ := start(t, inproc.Options{Mirrors: bad + 1, Wrap: tapped(func(s inproc.Server) tap {
					return tap{out: func(conn transport.Conn, m wire.Message) wire.Message {
						a, ok := m.(*wire.Answer)
						switch {
						case !ok:
						case s.Mirror < 0 && len(a.Items) > 1:
							streak.Store(0)
						case s.Mirror == bad:
							streak.Add(int64(len(a.Items)))
							time.AfterFunc(40*time.Millisecond, func() { conn.Send(m) })
							return nil
						case s.Mirror >= 0:
							time.AfterFunc(delay, func() { conn.Send(m) })
							return nil
						}
						return m
					}}
				})})
				mirrors := cluster.Genesis.Mirrors
				c := cluster.ClientWith(client.Config{Mirrors: mirrors[:bad], Dial: distantly(cluster, func(addr string) time.Duration {
					if addr == mirrors[bad] {
						return 40 * time.Millisecond
					}
					return 0
				})})
				check(t, c.Connect(ctx)) // as a writer does
				readUntil(ctx, t, c, 10, func() bool { return streak.Load() > 500 })
			})
		})
	}
}
