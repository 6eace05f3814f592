package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// A slowConn reads a packet at a time, and waits until each has crossed a link.
type slowConn struct {
	net.Conn
	link *rate.Limiter
}

// packetBytes is small, so that even on a very slow link every connection has its turn often.
const packetBytes = 200

func (c slowConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p[:min(len(p), packetBytes)])
	time.Sleep(c.link.ReserveN(time.Now(), n).Delay())
	return n, err
}

// overSlowLink dials connections that share one downlink fairly.
func overSlowLink(cluster *inproc.Cluster, kbits int) transport.DialFunc {
	link := rate.NewLimiter(rate.Limit(kbits*1000/8), packetBytes)
	return func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := cluster.Dial(ctx, addr)
		if err != nil {
			return nil, err
		}
		return slowConn{conn, link}, nil
	}
}

// A tricklingConn stands for a server that holds back its replies while trickling is set. It lets one byte through every 100 ms.
type tricklingConn struct {
	net.Conn
	trickling *atomic.Bool
}

func (c tricklingConn) Read(p []byte) (int, error) {
	if c.trickling.Load() {
		time.Sleep(100 * ms)
		p = p[:1]
	}
	return c.Conn.Read(p)
}

// largeVersions is how many versions of 3.9 kB make a history of two pages.
const largeVersions = 70

func writeLargeHistory(ctx context.Context, owner *client.Client) *record.Record {
	last := must(owner.Claim(ctx, "a.ark", sole(alice), nil, alice)).Certified.Record
	for last.Version < largeVersions {
		last = must(owner.Set(ctx, last, bytes.Repeat([]byte{byte(last.Version)}, 3900), alice)).Certified.Record
	}
	return last
}

func within(t *testing.T, timeout time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	t.Cleanup(cancel)
	return ctx
}

func TestAHistoryCrossesASlowLinkWithoutTroublingTheOperators(t *testing.T) {
	for _, row := range []struct {
		kbits   int
		timeout time.Duration
	}{{2000, 15 * time.Second}, {1000, time.Minute}, {500, time.Minute}} {
		t.Run(fmt.Sprint(row.kbits, " kbit/s"), func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				var ofOperators, ofMirrors atomic.Int64
				ctx, cluster, owner := start(t, inproc.Options{Mirrors: 3, Wrap: tapped(func(s inproc.Server) tap {
					return tap{in: func(_ transport.Conn, m wire.Message) wire.Message {
						if _, ok := m.(*wire.GetHistory); ok && s.Mirror >= 0 {
							ofMirrors.Add(1)
						} else if ok {
							ofOperators.Add(1)
						}
						return m
					}}
				})})
				writeLargeHistory(ctx, owner)
				time.Sleep(3 * time.Second)
				reader := cluster.ClientWith(client.Config{Dial: overSlowLink(cluster, row.kbits)})
				if history, err := reader.History(within(t, row.timeout), "a.ark"); err != nil || len(history) != largeVersions {
					t.Errorf("%d versions, and %v", len(history), err)
				}
				if ofOperators.Load() > 0 || ofMirrors.Load() > 2*3 {
					t.Errorf("for two pages, operators had %d requests and the three mirrors %d", ofOperators.Load(), ofMirrors.Load())
				}
			})
		})
	}
}

func TestAReleasedNameCanBeClaimedOverASlowLink(t *testing.T) {
	simulate(t, func(t *testing.T) {
		ctx, cluster, owner := start(t, inproc.Options{Mirrors: 3})
		must(owner.Release(ctx, writeLargeHistory(ctx, owner), alice))
		time.Sleep(3 * time.Second)
		stranger := cluster.ClientWith(client.Config{Dial: overSlowLink(cluster, 2000)})
		expect(t, cluster, true, largeVersions+2)(stranger.Claim(within(t, 30*time.Second), "a.ark", sole(bob), nil, bob))
	})
}

// Every mirror and as many operators as may lie answer lookups promptly, and are for ever in the middle of sending a page.
func TestServersThatTrickleAPageCostAHistoryHalfOfItsTimeAtMost(t *testing.T) {
	const liars = 1
	for name, timeout := range map[string]time.Duration{"in a hurry": time.Second, "as the command": 15 * time.Second, "with no deadline": 0} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				var trickling atomic.Bool
				ctx, cluster, owner := start(t, inproc.Options{Mirrors: 3, Wrap: tapped(func(inproc.Server) tap {
					return tap{in: func(_ transport.Conn, m wire.Message) wire.Message {
						if _, ok := m.(*wire.GetHistory); ok {
							trickling.Store(true)
						}
						return m
					}}
				})})
				writeLargeHistory(ctx, owner)
				time.Sleep(3 * time.Second)
				reader := cluster.ClientWith(client.Config{Dial: func(ctx context.Context, addr string) (net.Conn, error) {
					if slices.ContainsFunc(cluster.Genesis.Roster.Operators[liars:], func(o roster.Operator) bool { return o.Addrs[0] == addr }) {
						time.Sleep(30 * ms)
						return cluster.Dial(ctx, addr)
					}
					conn, err := cluster.Dial(ctx, addr)
					return tricklingConn{conn, &trickling}, err
				}})
				defer trickling.Store(false)
				ctx, half := t.Context(), 30*time.Second
				if timeout > 0 {
					ctx, half = within(t, timeout), timeout/2
				}
				began := time.Now()
				history, err := reader.History(ctx, "a.ark")
				if took := time.Since(began); err != nil || len(history) != largeVersions || took > half+400*ms {
					t.Errorf("%d versions after %v, and %v", len(history), took, err)
				}
			})
		})
	}
}

// A relay's reply to a ping waits behind the page, for longer than a relay may be silent.
func TestARelayIsNotLeftInTheMiddleOfAPage(t *testing.T) {
	simulate(t, func(t *testing.T) {
		ctx, cluster, owner := start(t, inproc.Options{Mirrors: 4, Certified: true, Relays: true, Wrap: tapped(func(s inproc.Server) tap {
			return tap{in: func(_ transport.Conn, m wire.Message) wire.Message {
				if _, ok := m.(*wire.GetHistory); ok && s.Mirror < 0 {
					t.Error("an operator was asked for the history")
				}
				return m
			}}
		})})
		writeLargeHistory(ctx, owner)
		time.Sleep(3 * time.Second)
		reader := cluster.ClientWith(client.Config{Dial: overSlowLink(cluster, 250)})
		if history, err := reader.History(within(t, 2*time.Minute), "a.ark"); err != nil || len(history) != largeVersions {
			t.Errorf("%d versions, and %v", len(history), err)
		}
	})
}

// Retired keys say that a claim has lost to version 2 of a rival. Nobody has its version 1, and a mirror is for ever about to send that.
func TestATricklingMirrorCannotKeepAClaimWaitingForAForgedHistory(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const mirror = "127.0.0.1:1"
		g := newGhosts(t)
		mine, rival := claim(g.Cluster, "b.ark", alice), claim(g.Cluster, "b.ark", bob)
		dial := g.dial(g.deciding(mine.Slot(), must(rival.Next().Sign(g.Genesis.ID(), rival, bob))))
		var trickling atomic.Bool
		c := g.ClientWith(client.Config{Mirrors: []string{mirror}, Dial: func(ctx context.Context, addr string) (net.Conn, error) {
			if addr != mirror {
				return dial(ctx, addr)
			}
			near, far := net.Pipe()
			go g.haunt(0, far, func(conn transport.Conn, m wire.Message) bool {
				request, ok := m.(*wire.GetHistory)
				if ok {
					trickling.Store(true)
					conn.Send(&wire.History{ID: request.ID, Records: slices.Repeat([]*record.Record{rival}, wire.MaxHistory)})
				}
				return ok
			})
			return tricklingConn{near, &trickling}, nil
		}})
		defer trickling.Store(false)
		time.AfterFunc(2*time.Second, func() { c.Reach(g.ctx, 3) })
		if _, err := c.Save(within(t, 30*time.Second), mine); err != nil || !trickling.Load() {
			t.Errorf("the mirror was asked: %t, and a claim of a free name ends with %v", trickling.Load(), err)
		}
	})
}

// Together the replies take longer than the three seconds that an operator is given.
func TestEveryOperatorsStatusCrossesASlowLink(t *testing.T) {
	simulate(t, func(t *testing.T) {
		ctx, cluster, owner := start(t, inproc.Options{Operators: 13})
		must(owner.Claim(ctx, "a.ark", sole(alice), nil, alice))
		time.Sleep(3 * time.Second)
		reader := cluster.ClientWith(client.Config{Dial: overSlowLink(cluster, 24)})
		for seat := range 13 {
			check(t, reader.Reach(ctx, seat))
		}
		for _, account := range reader.Status(ctx) {
			if account.Err != nil {
				t.Errorf("seat %d: %v", account.Seat, account.Err)
			}
		}
	})
}

func TestOperatorsThatTrickleTheirStatusDoNotHoldUpTheOthers(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const liars = 4
		ctx, cluster, _ := start(t, inproc.Options{Operators: 13})
		var trickling atomic.Bool
		reader := cluster.ClientWith(client.Config{Dial: func(ctx context.Context, addr string) (net.Conn, error) {
			conn, err := cluster.Dial(ctx, addr)
			if slices.ContainsFunc(cluster.Genesis.Roster.Operators[:liars], func(o roster.Operator) bool { return o.Addrs[0] == addr }) {
				conn = tricklingConn{conn, &trickling}
			}
			return conn, err
		}})
		for seat := range liars {
			check(t, reader.Reach(ctx, seat))
		}
		trickling.Store(true)
		defer trickling.Store(false)
		reader.Status(ctx) // The first read of each connection had begun before the trickle.
		began := time.Now()
		accounts := reader.Status(ctx)
		if took := time.Since(began); took != 3*time.Second || !errors.Is(accounts[0].Err, context.DeadlineExceeded) || accounts[liars].Err != nil {
			t.Errorf("after %v, a liar's account has the error %v, and an honest operator's %v", took, accounts[0].Err, accounts[liars].Err)
		}
	})
}

// Each connection brings the whole chain ahead of any answer, which takes longer than a lookup's five seconds.
func TestALookupWaitsForALongChainOfRostersToCrossASlowLink(t *testing.T) {
	simulate(t, func(t *testing.T) {
		cluster := inproc.StartSimulated(t, inproc.Options{})
		ctx, c := t.Context(), cluster.Client()
		for range 40 {
			present := c.Verifier().Roster().Record
			must(c.ChangeRoster(ctx, must(present.Next().Sign(cluster.Genesis.ID(), present, cluster.OfflineKeys...))))
		}
		time.Sleep(5 * time.Second)
		informed := cluster.ClientWith(client.Config{Dial: overSlowLink(cluster, 64), HandedChanges: c.Verifier().Changes(0)})
		must(informed.Lookup(ctx, "a.ark"))
		reader := cluster.ClientWith(client.Config{Dial: overSlowLink(cluster, 64)})
		if _, err := reader.Lookup(client.OutlastRosters(within(t, 2*time.Minute)), "a.ark"); err != nil {
			t.Error("a reader that has only the genesis file is refused:", err)
		}
	})
}

// One copy of this history takes under 10 s at 250 kbit/s.
func TestAHistoryCrossesASlowLinkInTwiceTheTimeOfItsBytes(t *testing.T) {
	simulate(t, func(t *testing.T) {
		ctx, cluster, owner := start(t, inproc.Options{Mirrors: 3})
		writeLargeHistory(ctx, owner)
		time.Sleep(3 * time.Second)
		reader := cluster.ClientWith(client.Config{Dial: overSlowLink(cluster, 250)})
		if history, err := reader.History(within(t, 20*time.Second), "a.ark"); err != nil || len(history) != largeVersions {
			t.Errorf("the history does not arrive: %d versions, and %v", len(history), err)
		}
	})
}
