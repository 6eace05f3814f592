package client_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/forwarding"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
)

// threeRelaysEach has more relays for each seat than a client tries.
var threeRelaysEach = inproc.Options{Mirrors: 12, Certified: true, Relays: true}

// A switchboard is a client's network, on which the test decides how the relays behave.
type switchboard struct {
	cluster *inproc.Cluster

	mu          sync.Mutex
	fault       transport.DialFunc // takes the place of every relay, unless it is nil
	toOperators []*tappedConn
	toRelays    []*tappedConn
}

// A tappedConn can lose all that is sent on it, without an error.
type tappedConn struct {
	net.Conn
	cut, closed atomic.Bool
}

func (c *tappedConn) Write(p []byte) (int, error) {
	if c.cut.Load() {
		return len(p), nil
	}
	return c.Conn.Write(p)
}

func (c *tappedConn) Close() error {
	c.closed.Store(true)
	return c.Conn.Close()
}

func (b *switchboard) dial(ctx context.Context, addr string) (net.Conn, error) {
	isRelay := slices.Contains(b.cluster.Genesis.Mirrors, addr)
	b.mu.Lock()
	fault := b.fault
	b.mu.Unlock()
	if isRelay && fault != nil {
		return fault(ctx, addr)
	}
	conn, err := b.cluster.Dial(ctx, addr)
	if err != nil {
		return nil, err
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	tapped := &tappedConn{Conn: conn}
	if isRelay {
		b.toRelays = append(b.toRelays, tapped)
	} else {
		b.toOperators = append(b.toOperators, tapped)
	}
	return tapped, nil
}

// set changes what becomes of new connections to relays. Those that exist fall silent if there is a fault.
func (b *switchboard) set(fault transport.DialFunc) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.fault = fault
	for _, conn := range b.toRelays {
		conn.cut.Store(fault != nil)
	}
}

// operators counts the connections that have been made to operators, and those of them that are open.
func (b *switchboard) operators() (made, open int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, conn := range b.toOperators {
		if !conn.closed.Load() {
			open++
		}
	}
	return len(b.toOperators), open
}

func refuses(context.Context, string) (net.Conn, error) { return nil, net.ErrClosed }

func neverAnswers(ctx context.Context, _ string) (net.Conn, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func neverShakesHands(context.Context, string) (net.Conn, error) {
	near, far := net.Pipe()
	go io.Copy(io.Discard, far)
	return near, nil
}

func TestAClientWithOnlyTheGenesisFileNeverDialsAnOperatorThatHasRelays(t *testing.T) {
	simulate(t, func(t *testing.T) {
		ctx, cluster, _ := start(t, threeRelaysEach)
		board := &switchboard{cluster: cluster}
		must(cluster.ClientWith(client.Config{Dial: board.dial}).Save(ctx, claim(cluster, "a.ark", alice)))
		if made, _ := board.operators(); made > 0 {
			t.Errorf("it made %d connections to operators", made)
		}
	})
}

func TestAWriteReachesAnOperatorWhenEveryRelayIsDead(t *testing.T) {
	for name, fault := range map[string]transport.DialFunc{"refusing": refuses, "unreachable": neverAnswers, "frozen": neverShakesHands} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				ctx, cluster, _ := start(t, threeRelaysEach)
				board := &switchboard{cluster: cluster, fault: fault}
				must(cluster.ClientWith(client.Config{Dial: board.dial}).Save(ctx, claim(cluster, "a.ark", alice)))
			})
		})
	}
}

func TestEvidenceAndWarrantsAreHadWhenEveryRelayIsDead(t *testing.T) {
	for name, fault := range map[string]transport.DialFunc{"refusing": refuses, "unreachable": neverAnswers, "frozen": neverShakesHands} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				ctx, cluster, _ := start(t, threeRelaysEach)
				board := &switchboard{cluster: cluster, fault: fault}
				must(cluster.ClientWith(client.Config{Dial: board.dial}).Evidence(ctx))
				must(forwarding.Through(cluster.ClientWith(client.Config{Dial: board.dial})).CertifiedMirrors(ctx))
			})
		})
	}
}

func TestThoseWhoMayAllBeLiarsCannotSayThatThereIsNoEvidence(t *testing.T) {
	simulate(t, func(t *testing.T) {
		ctx, cluster, c := start(t, inproc.Options{})
		cluster.Stop(2)
		cluster.Stop(3)
		must(c.Evidence(ctx))
		cluster.Stop(1)
		if _, err := c.Evidence(ctx); !errors.Is(err, client.ErrUnavailable) {
			t.Errorf("only one of four operators has answered, and the error is %v", err)
		}
	})
}

func TestAClientLeavesRelaysThatFallSilentAndReturnsWhenTheyDo(t *testing.T) {
	simulate(t, func(t *testing.T) {
		cluster := inproc.StartSimulated(t, inproc.Options{Mirrors: 4, Certified: true, Relays: true})
		board := &switchboard{cluster: cluster}
		c := cluster.ClientWith(client.Config{Dial: board.dial})
		save := func(name string) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			must(c.Save(ctx, claim(cluster, name, alice)))
		}
		save("before.ark")
		board.set(neverAnswers)
		save("during.ark")
		board.set(nil)
		for i := range 15 { // It keeps writing, since an idle connection would be dropped in any case.
			time.Sleep(5 * time.Second)
			save(fmt.Sprintf("after-%d.ark", i))
		}
		if made, open := board.operators(); made == 0 || open > 0 {
			t.Errorf("it made %d connections to operators, and still has %d", made, open)
		}
	})
}

// An uplinkTap sees what a relay and its operator send each other.
type uplinkTap struct {
	transport.Conn
	see func(*wire.Relay)
}

func (c *uplinkTap) Send(m wire.Message) {
	if relayed, ok := m.(*wire.Relay); ok {
		c.see(relayed)
	}
	c.Conn.Send(m)
}

func TestAClientLeavesRelaysThatAreCutOffFromTheirOperators(t *testing.T) {
	simulate(t, func(t *testing.T) {
		var mu sync.Mutex
		var links []net.Conn
		cut := false
		ctx, cluster, c := start(t, inproc.Options{Mirrors: 4, Certified: true, Relays: true, Dial: func(c *inproc.Cluster, s inproc.Server) transport.DialFunc {
			if s.Mirror < 0 {
				return nil
			}
			return func(ctx context.Context, addr string) (net.Conn, error) {
				conn, err := c.Dial(ctx, addr)
				mu.Lock()
				defer mu.Unlock()
				if err == nil && cut {
					conn.Close()
				} else if err == nil {
					links = append(links, conn)
				}
				return conn, err
			}
		}})
		mu.Lock()
		cut = true
		for _, link := range links {
			link.Close()
		}
		mu.Unlock()
		must(c.Save(ctx, claim(cluster, "a.ark", alice)))
		must(c.Lookup(ctx, "a.ark"))
	})
}

// startCutOff starts a cluster whose mirrors no operator hears, until heal is called. They still shake hands and answer pings.
func startCutOff(t *testing.T, opts inproc.Options) (_ context.Context, _ *inproc.Cluster, heal func()) {
	var mu sync.Mutex
	var uplinks []*tappedConn
	cut := false
	opts.Dial = func(c *inproc.Cluster, s inproc.Server) transport.DialFunc {
		if s.Mirror < 0 {
			return nil
		}
		return func(ctx context.Context, addr string) (net.Conn, error) {
			conn, err := c.Dial(ctx, addr)
			if err != nil {
				return nil, err
			}
			mu.Lock()
			defer mu.Unlock()
			tapped := &tappedConn{Conn: conn}
			tapped.cut.Store(cut)
			uplinks = append(uplinks, tapped)
			return tapped, nil
		}
	}
	ctx, cluster, _ := start(t, opts)
	time.Sleep(time.Second)
	mu.Lock()
	defer mu.Unlock()
	cut = true
	for _, conn := range uplinks {
		conn.cut.Store(true)
	}
	return ctx, cluster, func() {
		mu.Lock()
		defer mu.Unlock()
		cut = false
		for _, conn := range uplinks {
			conn.Close()
		}
	}
}

func TestANewReaderGetsPastMirrorsThatAnswerNothing(t *testing.T) {
	manners := map[string]func(*tappedConn){
		"silent":              func(*tappedConn) {},
		"hanging up":          func(c *tappedConn) { time.AfterFunc(400*time.Millisecond, func() { c.Close() }) },
		"never shaking hands": func(c *tappedConn) { c.cut.Store(true) },
	}
	for manner, spoil := range manners {
		for kind, opts := range map[string]inproc.Options{"mirrors": {Mirrors: 48}, "relays": threeRelaysEach} {
			t.Run(kind+" "+manner, func(t *testing.T) {
				simulate(t, func(t *testing.T) {
					ctx, cluster, _ := startCutOff(t, opts)
					dial := func(ctx context.Context, addr string) (net.Conn, error) {
						conn, err := cluster.Dial(ctx, addr)
						if err != nil || !slices.Contains(cluster.Genesis.Mirrors, addr) {
							return conn, err
						}
						tapped := &tappedConn{Conn: conn}
						spoil(tapped)
						return tapped, nil
					}
					if _, err := cluster.ClientWith(client.Config{Dial: dial}).Lookup(ctx, "a.ark"); err != nil {
						t.Error(err)
					}
				})
			})
		}
	}
}

// Two seconds is the DNS gateway's deadline.
func TestAReaderInAHurryGetsPastSilentMirrors(t *testing.T) {
	simulate(t, func(t *testing.T) {
		ctx, cluster, _ := startCutOff(t, inproc.Options{Mirrors: 48})
		ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
		defer cancel()
		must(cluster.ClientWith(client.Config{}).Lookup(ctx, "a.ark"))
	})
}

// A censoringConn answers only for names that do not exist.
type censoringConn struct{ transport.Conn }

func (c censoringConn) Send(m wire.Message) {
	if a, ok := m.(*wire.Answer); !ok || a.Items[0].Record == nil && len(a.Items) == 1 {
		c.Conn.Send(m)
	}
}

func TestMirrorsCannotKeepOneNameFromABusyReader(t *testing.T) {
	simulate(t, func(t *testing.T) {
		ctx, cluster, owner := start(t, inproc.Options{Mirrors: 48, Wrap: func(_ *inproc.Cluster, s inproc.Server) func(transport.Conn) transport.Conn {
			return func(c transport.Conn) transport.Conn {
				if s.Mirror < 0 {
					return c
				}
				return censoringConn{c}
			}
		}})
		must(owner.Save(ctx, claim(cluster, "a.ark", alice)))
		reader := cluster.ClientWith(client.Config{})
		busy, stop := context.WithCancel(ctx)
		var others sync.WaitGroup
		defer others.Wait()
		defer stop()
		others.Go(func() {
			for ; busy.Err() == nil; time.Sleep(500 * time.Millisecond) {
				reader.Lookup(busy, "other.ark")
			}
		})
		time.Sleep(100 * time.Millisecond)
		must(reader.Lookup(ctx, "a.ark"))
	})
}

// The operators' own ports swallow the client's packets, as they would behind a firewall.
func TestAReaderThatTriedTheOperatorsCanStillWriteThroughRelays(t *testing.T) {
	simulate(t, func(t *testing.T) {
		ctx, cluster, heal := startCutOff(t, inproc.Options{Operators: 13, Mirrors: 13, Certified: true, Relays: true})
		c := cluster.ClientWith(client.Config{Dial: func(ctx context.Context, addr string) (net.Conn, error) {
			if slices.Contains(cluster.Genesis.Mirrors, addr) {
				return cluster.Dial(ctx, addr)
			}
			return neverAnswers(ctx, addr)
		}})
		time.AfterFunc(3*time.Second, heal)
		must(c.Lookup(ctx, "a.ark"))
		must(c.Submit(ctx, claim(cluster, "b.ark", alice)))
	})
}

func TestStatusIsTheOperatorsOwnAndNotItsRelays(t *testing.T) {
	simulate(t, func(t *testing.T) {
		ctx, cluster, c := start(t, inproc.Options{Mirrors: 4, Certified: true, Relays: true})
		cluster.Stop(3)
		for _, s := range c.Status(ctx) {
			if running := s.Seat != 3; (s.Err == nil) != running || running && len(s.Links) != 4 {
				t.Errorf("seat %d has the error %v and the links %v", s.Seat, s.Err, s.Links)
			}
		}
	})
}

func TestARelayIsSentTheSignaturesOfAListOfWinnersOnce(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const claims = 100
		var whole, abridged atomic.Int64
		count := func(m *wire.Relay) {
			if outcome, ok := m.Message.(*wire.Outcome); ok && outcome.Certified.Certificate != nil {
				if len(outcome.Certified.Certificate.Members) > 0 {
					whole.Add(1)
				} else {
					abridged.Add(1)
				}
			}
		}
		ctx, cluster, c := start(t, inproc.Options{Mirrors: 4, Certified: true, Relays: true, Wrap: func(*inproc.Cluster, inproc.Server) func(transport.Conn) transport.Conn {
			return func(conn transport.Conn) transport.Conn { return &uplinkTap{conn, count} }
		}})
		var saving sync.WaitGroup
		for i := range claims {
			saving.Go(func() { expect(t, cluster, true, 1)(c.Save(ctx, claim(cluster, fmt.Sprintf("n%d.ark", i), alice))) })
		}
		saving.Wait()
		if abridged.Load() < 4*whole.Load() || whole.Load() == 0 {
			t.Errorf("%d outcomes were whole, and %d abridged", whole.Load(), abridged.Load())
		}
	})
}
