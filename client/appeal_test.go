package client_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// The attacker runs the mirrors and the nearest operator, which sit on one name. It also makes the reader look up names that nobody
// answers, as a stranger can through a gateway, so that the lookup of the censored name is never the oldest that is late.
func TestDecoysCannotKeepALateLookupFromTheHonestOperators(t *testing.T) {
	simulate(t, func(t *testing.T) {
		censored, decoy := record.HashName("censored.ark"), record.HashName("decoy.ark")
		ctx, cluster, _ := start(t, inproc.Options{Mirrors: 13, Wrap: tapped(func(s inproc.Server) tap {
			return tap{in: func(_ transport.Conn, m wire.Message) wire.Message {
				if ask, ok := m.(*wire.Ask); ok && (ask.Names[0] == decoy || ask.Names[0] == censored && s.Seat <= 0) {
					return nil
				}
				return m
			}}
		})})
		c := cluster.ClientWith(client.Config{Dial: nearestFirst(cluster, 1)})
		look := func(name string) error {
			ctx, cancel := context.WithTimeout(ctx, 400*ms)
			defer cancel()
			_, err := c.LookupWithNonce(ctx, name, [16]byte{1}) // in an ask of its own
			return err
		}
		var lookups sync.WaitGroup
		var failed atomic.Int64
		for i := range 100 {
			lookups.Go(func() { look("decoy.ark") })
			lookups.Go(func() { look("free.ark") })
			if time.Sleep(50 * ms); i%5 == 4 {
				lookups.Go(func() {
					if look("censored.ark") != nil {
						failed.Add(1)
					}
				})
			}
		}
		if lookups.Wait(); failed.Load() > 0 {
			t.Errorf("%d of 20 lookups failed", failed.Load())
		}
	})
}

// When the operators are as slow as the mirrors, late lookups gain nothing by going to them.
func TestASlowRegistryIsSparedTheLateLookups(t *testing.T) {
	simulate(t, func(t *testing.T) {
		if each := answersForEachLookup(t, 4, 3*time.Second, 0); each > 1.5 {
			t.Errorf("%.2f names were answered for each lookup", each)
		}
	})
}

// Servers that answer out of order are not censoring the names that they answer last. Each lookup that goes to the panel costs five answers.
func TestAnUnevenlySlowRegistryIsSparedTheLateLookups(t *testing.T) {
	simulate(t, func(t *testing.T) {
		if each := answersForEachLookup(t, 13, 1500*ms, 2000*ms); each > 3 {
			t.Errorf("%.2f names were answered for each lookup", each)
		}
	})
}

// answersForEachLookup makes 200 lookups a second for ten seconds. Every server delays each answer by least, and a random part of spread.
func answersForEachLookup(t *testing.T, operators int, least, spread time.Duration) float64 {
	var slow atomic.Bool
	var asked atomic.Int64
	ctx, _, c := start(t, inproc.Options{Operators: operators, Mirrors: 2, Wrap: tapped(func(inproc.Server) tap {
		return tap{out: func(conn transport.Conn, m wire.Message) wire.Message {
			answer, ok := m.(*wire.Answer)
			if !ok || !slow.Load() {
				return m
			}
			asked.Add(int64(len(answer.Items)))
			time.AfterFunc(least+rand.N(spread+1), func() { conn.Send(m) })
			return nil
		}}
	})})
	must(c.Lookup(ctx, "a.ark"))
	slow.Store(true)
	const rounds, each = 100, 20
	var lookups sync.WaitGroup
	for round := range rounds {
		for i := range each {
			lookups.Add(1)
			c.LookupAsync(fmt.Sprintf("n%d-%d", round, i), time.Time{}, func(*client.Result, error) { lookups.Done() })
		}
		time.Sleep(100 * ms)
	}
	lookups.Wait()
	t.Log(asked.Load(), "names were answered")
	return float64(asked.Load()) / (rounds * each)
}

// The mirrors that withhold the history are relays, one for every seat, so no way that the reader has leads to an operator.
func TestAHistoryInAHurryGetsPastRelaysThatWithholdIt(t *testing.T) {
	simulate(t, func(t *testing.T) {
		ctx, cluster, owner := start(t, inproc.Options{Mirrors: 4, Certified: true, Relays: true, Wrap: tapped(func(s inproc.Server) tap {
			return tap{in: func(_ transport.Conn, m wire.Message) wire.Message {
				if _, ok := m.(*wire.GetHistory); ok && s.Mirror >= 0 {
					return nil
				}
				return m
			}}
		})})
		first := must(owner.Claim(ctx, "a.ark", sole(alice), nil, alice)).Certified.Record
		must(owner.Transfer(ctx, first, sole(bob), alice))
		time.Sleep(3 * time.Second)
		for _, timeout := range []time.Duration{400 * ms, 15 * time.Second} {
			ctx, cancel := context.WithTimeout(ctx, timeout)
			if history, err := cluster.Client().History(ctx, "a.ark"); err != nil || len(history) != 2 {
				t.Errorf("within %v: %d versions, and %v", timeout, len(history), err)
			}
			cancel()
		}
	})
}

// Every reply is held up once for 3.5 s, as when the client's own machine stalls.
func TestOneStallDoesNotMakeARegistryLookDead(t *testing.T) {
	simulate(t, func(t *testing.T) {
		s := newStage(t, 4)
		resumes := time.Now().Add(3500 * ms)
		c := s.ClientWith(client.Config{Dial: distantly(s.Cluster, func(string) time.Duration { return time.Until(resumes) })})
		if accounts := c.Status(s.ctx); slices.ContainsFunc(accounts, func(a client.Status) bool { return a.State != "live" }) {
			t.Fatal(accounts[0].Err)
		}
	})
}

// Every seat's relay answers from checkpoint 0, and says that this is up to date.
func TestAStaleLookupAsksTheOperatorsBehindTheRelays(t *testing.T) {
	simulate(t, func(t *testing.T) {
		ctx, cluster, owner := start(t, inproc.Options{Mirrors: 4, Certified: true, Relays: true, Wrap: tapped(func(s inproc.Server) tap {
			return tap{in: func(conn transport.Conn, m wire.Message) wire.Message {
				if peek, ok := m.(*wire.Peek); ok && s.Mirror >= 0 {
					conn.Send(&wire.Answer{ID: peek.ID, Age: 1, Answer: cert.Answer{Checkpoint: new(cert.CertifiedCheckpoint), Items: make([]cert.Item, 1)}})
					return nil
				}
				return m
			}}
		})})
		must(owner.Save(ctx, claim(cluster, "a.ark", alice)))
		time.Sleep(3 * time.Second)
		if r, err := cluster.Client().LookupStale(ctx, "a.ark"); err != nil || r.Record == nil {
			t.Fatalf("every operator has the name, but a stale lookup gives %+v, %v", r, err)
		}
	})
}

// The four nearest operators answer every name but one, as slowly as goes unpunished, and thieves hold up the reader's way to all the others.
// So the liars remain the reader's best servers, and each lookup of that name waits until it is late.
func TestACensoredNameIsReadThoughTheHonestAreSlowToReach(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const liars, dawdling, heldUp = 4, 750 * ms, 2700 * ms
		censored := record.HashName("censored.ark")
		ctx, cluster, _ := start(t, inproc.Options{Operators: 13, Wrap: tapped(func(s inproc.Server) tap {
			return tap{in: func(_ transport.Conn, m wire.Message) wire.Message {
				if ask, ok := m.(*wire.Ask); ok && s.Seat < liars && ask.Names[0] == censored {
					return nil
				}
				return m
			}, out: func(conn transport.Conn, m wire.Message) wire.Message {
				if _, ok := m.(*wire.Answer); !ok {
					return m
				}
				delay := heldUp
				if s.Seat < liars {
					delay = dawdling
				}
				time.AfterFunc(delay, func() { conn.Send(m) })
				return nil
			}}
		})})
		c := cluster.ClientWith(client.Config{Dial: nearestFirst(cluster, liars)})
		var lookups sync.WaitGroup
		var failed atomic.Int64
		for i := range 30 {
			lookups.Go(func() { c.Lookup(ctx, "free.ark") })
			lookups.Go(func() {
				// The first few must also wait for the panel to be dialled, and for its first trial.
				if _, err := c.LookupWithNonce(ctx, "censored.ark", [16]byte{1}); err != nil && i >= 5 {
					failed.Add(1)
				}
			})
			time.Sleep(400 * ms)
		}
		if lookups.Wait(); failed.Load() > 0 {
			t.Errorf("%d of 25 lookups failed", failed.Load())
		}
	})
}

// The nearest operator answers at once from checkpoint 0, and says that this is up to date. It takes a while to dial any other.
func TestOneLiarCannotCutAStaleLookupShort(t *testing.T) {
	simulate(t, func(t *testing.T) {
		ctx, cluster, owner := start(t, inproc.Options{Wrap: tapped(func(s inproc.Server) tap {
			return tap{in: func(conn transport.Conn, m wire.Message) wire.Message {
				if peek, ok := m.(*wire.Peek); ok && s.Seat == 0 {
					conn.Send(&wire.Answer{ID: peek.ID, Age: 1, Answer: cert.Answer{Checkpoint: new(cert.CertifiedCheckpoint), Items: make([]cert.Item, 1)}})
					return nil
				}
				return m
			}}
		})})
		must(owner.Save(ctx, claim(cluster, "a.ark", alice)))
		time.Sleep(3 * time.Second)
		c := cluster.ClientWith(client.Config{Dial: distantly(cluster, func(addr string) time.Duration {
			if addr == cluster.Genesis.Roster.Operators[0].Addrs[0] {
				return 0
			}
			return 900 * ms
		})})
		if r, err := c.LookupStale(ctx, "a.ark"); err != nil || r.Record == nil {
			t.Fatalf("every honest operator has the name, but a stale lookup gives %+v, %v", r, err)
		}
	})
}

// A mob holds every place at the operators' own addresses, and thieves hold up the reader's way to the relays. The registry has room for its
// lookups, so they are to be late, and not refused as overloaded.
func TestFullOperatorsBehindRelaysDoNotShedLookupsThatTheRelaysWillAnswer(t *testing.T) {
	simulate(t, func(t *testing.T) {
		var besieged atomic.Bool
		ctx, _, c := start(t, inproc.Options{Mirrors: 4, Certified: true, Relays: true, Wrap: tapped(func(s inproc.Server) tap {
			return tap{in: func(conn transport.Conn, m wire.Message) wire.Message {
				if isStranger := conn.Remote().Key == (record.PublicKey{}); isStranger && s.Mirror < 0 && besieged.Load() {
					conn.Send(&wire.Full{RetryMS: 1000})
					return nil
				}
				return m
			}, out: func(conn transport.Conn, m wire.Message) wire.Message {
				if _, ok := m.(*wire.Answer); !ok || !besieged.Load() {
					return m
				}
				time.AfterFunc(2000*ms+rand.N(1000*ms), func() { conn.Send(m) })
				return nil
			}}
		})})
		must(c.Lookup(ctx, "a.ark"))
		besieged.Store(true)
		var lookups sync.WaitGroup
		var failed atomic.Int64
		for range 200 {
			lookups.Go(func() {
				if _, err := c.Lookup(ctx, "a.ark"); err != nil {
					failed.Add(1)
				}
			})
			time.Sleep(50 * ms)
		}
		if lookups.Wait(); failed.Load() > 0 {
			t.Errorf("%d of 200 lookups failed", failed.Load())
		}
	})
}
