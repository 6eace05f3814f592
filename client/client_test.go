package client_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

var alice, bob = record.GenerateKey(), record.GenerateKey()

func sole(key record.PrivateKey) record.Owner { return record.Sole(key.Public()) }

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// simulate runs a test on a simulated clock. A client hedges, gives up and tries again by the clock, so on the real one a test
// of what it sends would judge the machine's speed.
func simulate(t *testing.T, test func(*testing.T)) {
	t.Parallel()
	synctest.Test(t, test)
}

// start is for a test that is simulated.
func start(t *testing.T, options inproc.Options) (context.Context, *inproc.Cluster, *client.Client) {
	return attend(t, inproc.StartSimulated(t, options))
}

// startReal is for a test of a race. On the simulated clock all operators keep step, and it takes real sockets and a real
// scheduler to let one fall behind at any point. Such a test does not run in parallel, since the simulated take every core.
func startReal(t *testing.T, options inproc.Options) (context.Context, *inproc.Cluster, *client.Client) {
	return attend(t, inproc.Start(t, options))
}

func attend(t *testing.T, cluster *inproc.Cluster) (context.Context, *inproc.Cluster, *client.Client) {
	ctx, cancel := context.WithTimeout(t.Context(), 40*time.Second)
	t.Cleanup(cancel)
	return ctx, cluster, cluster.Client()
}

func claim(cluster *inproc.Cluster, name string, key record.PrivateKey) *record.Record {
	return must(record.Content{Name: name, Version: 1, Owner: sole(key)}.Sign(cluster.Genesis.ID(), nil, key))
}

// expect returns a check of a write's outcome, whose certificate must convince a stranger.
func expect(t *testing.T, cluster *inproc.Cluster, saved bool, version uint64) func(*client.Outcome, error) *record.Record {
	return func(o *client.Outcome, err error) *record.Record {
		t.Helper()
		var certified *cert.Certified
		switch lost, _ := errors.AsType[*client.LostError](err); {
		case err == nil:
			certified = o.Certified
		case lost != nil && o == nil:
			certified = lost.Certified
		default:
			t.Fatal(err)
		}
		if (err == nil) != saved || certified.Record.Version != version {
			t.Fatalf("saved %t at version %d, want %t at %d", err == nil, certified.Record.Version, saved, version)
		}
		check(t, cert.NewVerifier(cluster.Genesis).Certified(certified))
		return certified.Record
	}
}

func wantRefused(t *testing.T, err, reason error) {
	t.Helper()
	if _, refused := errors.AsType[*client.RefusedError](err); !refused || !errors.Is(err, reason) || errors.Is(err, client.ErrOutcomeUnknown) {
		t.Fatalf("got %v, want a refusal for %v", err, reason)
	}
}

// A tap lets a test see, change or drop (by returning nil) what a server sends and receives.
type tap struct {
	transport.Conn
	out, in func(transport.Conn, wire.Message) wire.Message
}

func (c *tap) Send(m wire.Message) {
	if c.out != nil {
		m = c.out(c.Conn, m)
	}
	if m != nil {
		c.Conn.Send(m)
	}
}

func (c *tap) Recv() (m wire.Message, err error) {
	for m == nil && err == nil {
		if m, err = c.Conn.Recv(); err == nil && c.in != nil {
			m = c.in(c.Conn, m)
		}
	}
	return m, err
}

func tapped(choose func(inproc.Server) tap) func(*inproc.Cluster, inproc.Server) func(transport.Conn) transport.Conn {
	return func(_ *inproc.Cluster, s inproc.Server) func(transport.Conn) transport.Conn {
		chosen := choose(s)
		return func(conn transport.Conn) transport.Conn { return &tap{conn, chosen.out, chosen.in} }
	}
}

func TestEveryStepOfANamesLifeCanBeRunTwice(t *testing.T) {
	simulate(t, func(t *testing.T) {
		ctx, cluster, c := start(t, inproc.Options{Shards: 2, Mirrors: 1})
		for _, name := range []string{"one.ark", "two.ark", "three.ark"} {
			newest := func() *record.Record { return must(c.Lookup(ctx, name)).Record }
			for i, step := range []func() (*client.Outcome, error){
				func() (*client.Outcome, error) { return c.Claim(ctx, name, sole(alice), []byte("a"), alice) },
				func() (*client.Outcome, error) { return c.Set(ctx, newest(), []byte("b"), alice) },
				func() (*client.Outcome, error) { return c.Transfer(ctx, newest(), sole(bob), alice) },
				func() (*client.Outcome, error) { return c.Release(ctx, newest(), bob) },
				// The same content as version 1, whose old certificate must not pass for this claim's.
				func() (*client.Outcome, error) { return c.Claim(ctx, name, sole(alice), []byte("a"), alice) },
			} {
				expect(t, cluster, true, uint64(i+1))(step())
				expect(t, cluster, true, uint64(i+1))(step())
			}
			expect(t, cluster, false, 5)(c.Claim(ctx, name, sole(bob), nil, bob))
			_, err := c.Set(ctx, newest(), []byte("a"), bob)
			wantRefused(t, err, record.ErrBadSignature)
			if history := must(c.History(ctx, name)); len(history) != 5 || history[0].Version != 1 {
				t.Fatalf("%d versions", len(history))
			}
			// A slot that the name has left behind still has its own outcome.
			if late := expect(t, cluster, false, 1)(c.Save(ctx, claim(cluster, name, bob))); !late.Owner.Equal(sole(alice)) {
				t.Fatal("version 1 has another owner now")
			}
		}
		_, err := c.Set(ctx, must(c.Lookup(ctx, "unclaimed.ark")).Record, nil, alice)
		wantRefused(t, err, client.ErrNotClaimed)
	})
}

func TestClaimantsAllSeeOneWinner(t *testing.T) {
	ctx, cluster, c := startReal(t, inproc.Options{})
	clients, outcomes := []*client.Client{c, cluster.Client(), cluster.Client()}, make([]*client.Outcome, 90)
	errs := make([]error, len(outcomes))
	var claims sync.WaitGroup
	for i := range outcomes {
		claims.Go(func() {
			outcomes[i], errs[i] = clients[i%3].Save(ctx, claim(cluster, "prize.ark", record.GenerateKey()))
		})
	}
	claims.Wait()
	winner, saved := must(c.Lookup(ctx, "prize.ark")).Record.Digest(), 0
	for i, err := range errs {
		if err == nil {
			saved++
		}
		if expect(t, cluster, err == nil, 1)(outcomes[i], err).Digest() != winner {
			t.Fatal("two winners")
		}
	}
	if saved != 1 {
		t.Fatalf("%d were told that they won", saved)
	}
}

func TestALookupSeesEveryWriteSavedBeforeItBegan(t *testing.T) {
	ctx, cluster, writer := startReal(t, inproc.Options{Mirrors: 1})
	reader, last := cluster.Client(), claim(cluster, "busy.ark", alice)
	var saved atomic.Uint64
	var readers sync.WaitGroup
	defer readers.Wait()
	const versions = 40
	for range 8 {
		readers.Go(func() {
			for floor := uint64(0); floor < versions && ctx.Err() == nil; {
				floor = saved.Load()
				if r, err := reader.Lookup(ctx, "busy.ark"); err != nil || floor > 0 && (r.Record == nil || r.Record.Version < floor) {
					t.Errorf("after version %d was saved: %+v, %v", floor, r, err)
					return
				}
			}
		})
	}
	for range versions {
		expect(t, cluster, true, last.Version)(writer.Save(ctx, last))
		saved.Store(last.Version)
		last = must(last.Next().Sign(cluster.Genesis.ID(), last, alice))
	}
}

func TestAProofConvincesWhoeverDrewTheNonce(t *testing.T) {
	simulate(t, func(t *testing.T) {
		ctx, cluster, c := start(t, inproc.Options{})
		must(c.Save(ctx, claim(cluster, "a.ark", alice)))
		nonce := [16]byte{1, 2, 3}
		_, answer := must(c.LookupWithNonce(ctx, "a.ark", nonce)).Proof()
		ask := &cert.Ask{Nonce: nonce, Names: []record.NameHash{record.HashName("a.ark")}}
		must(must(cert.NewVerifier(cluster.Genesis).Answer(ask, answer)).Fresh(&answer.Items[0]))
	})
}

func TestAWriteIsRefusedOnlyIfItCanNeverBeSaved(t *testing.T) {
	simulate(t, func(t *testing.T) {
		s := newStage(t, 4)
		// refuse has the first so many seats that are sent a write refuse it. Those that are two-faced take it all the same.
		refuse := func(seats int, reason wire.Reason, twoFaced bool) {
			var refusers roster.Set
			s.direct(func(seat int, conn transport.Conn, m wire.Message) bool {
				if len(digestsIn(m)) > 0 && refusers.Len() < seats {
					refusers = refusers.With(seat)
				}
				return refusers.Has(seat) && refuseAll(conn, m, reason) && !twoFaced
			})
		}
		_, err := s.Client().Submit(s.ctx, foreign())
		wantInvalid(t, err)

		refuse(1, wire.BadSignature, false)
		expect(t, s.Cluster, true, 1)(s.Client().Submit(s.ctx, claim(s.Cluster, "slandered.ark", alice)))

		// Three of four say that they are overloaded, and the last carries the write through all the same.
		refuse(3, wire.Overloaded, false)
		expect(t, s.Cluster, true, 1)(s.Client().Save(s.ctx, claim(s.Cluster, "carried.ark", alice)))

		refuse(4, wire.Overloaded, true)
		c := s.Client()
		_, err = c.Submit(s.ctx, claim(s.Cluster, "crowded.ark", alice))
		if !errors.Is(err, client.ErrOutcomeUnknown) || !errors.Is(err, client.ErrOverloaded) || client.RetryAfter(err) != 2*time.Second {
			t.Fatal(err)
		}
		for must(c.Lookup(s.ctx, "crowded.ark")).Record == nil {
			time.Sleep(10 * time.Millisecond)
		}
	})
}

// foreign returns a claim that is signed for another registry.
func foreign() *record.Record {
	return must(record.Content{Name: "foreign.ark", Version: 1, Owner: sole(alice)}.Sign(record.Digest{1}, nil, alice))
}

// wantInvalid checks that a claim was refused for good.
func wantInvalid(t *testing.T, err error) {
	t.Helper()
	if refused, ok := errors.AsType[*client.RefusedError](err); !ok || refused.Temporary() || errors.Is(err, client.ErrOutcomeUnknown) {
		t.Fatalf("got %v, want a refusal for good", err)
	}
}

func TestALostOutcomeIsMadeUpFor(t *testing.T) {
	simulate(t, func(t *testing.T) {
		ctx, cluster, c := start(t, inproc.Options{Wrap: tapped(func(inproc.Server) tap {
			var lost atomic.Bool // each seat loses its first
			return tap{out: func(_ transport.Conn, m wire.Message) wire.Message {
				if _, ok := m.(*wire.Outcome); ok && !lost.Swap(true) {
					return nil
				}
				return m
			}}
		})})
		expect(t, cluster, true, 1)(c.Save(ctx, claim(cluster, "a.ark", alice)))
	})
}

func TestForgedOutcomesSaveNothing(t *testing.T) {
	simulate(t, func(t *testing.T) {
		s := newStage(t, 4)
		r := claim(s.Cluster, "a.ark", alice)
		ctx, cancel := context.WithCancel(t.Context())
		all, forged := forgeries(s.Cluster, r), 0
		s.direct(func(_ int, conn transport.Conn, m wire.Message) bool {
			if len(digestsIn(m)) == 0 {
				return false
			}
			// A client hangs up on a forger, so each connection tries one forgery.
			conn.Send(all[forged%len(all)])
			if forged++; forged > 3*len(all) {
				cancel()
			}
			return true
		})
		if o, err := s.Client().Submit(ctx, r); !errors.Is(err, client.ErrOutcomeUnknown) || !errors.Is(err, context.Canceled) {
			t.Fatal(o, err)
		}
	})
}

func say(cluster *inproc.Cluster, key record.PrivateKey, header cert.Header, e cert.Entry) cert.Member {
	header.Roster, header.Number = max(header.Roster, 1), 1<<30
	return cert.NewBatch(cluster.Genesis.ID(), key, header, []cert.Entry{e}).Signed(0).Member
}

// threeSay returns the word of a quorum in a cluster of four.
func threeSay(cluster *inproc.Cluster, e cert.Entry) (members []cert.Member) {
	for seat, key := range cluster.Keys[:3] {
		members = append(members, say(cluster, key, cert.Header{Seat: seat}, e))
	}
	return members
}

// forgeries returns outcomes for a record in a cluster of four, each of which is a certificate but for one thing.
func forgeries(cluster *inproc.Cluster, r *record.Record) (outcomes []*wire.Outcome) {
	add := func(e cert.Entry, of *record.Record, members ...cert.Member) {
		q := &cert.Quorum{Entry: e, Members: members}
		outcomes = append(outcomes, &wire.Outcome{Slot: r.Slot(), Certified: &cert.Certified{Record: of, Certificate: q}})
	}
	early, vote := cert.FastPathEntry(r), cert.Entry{Kind: cert.KindCommit, Number: r.Version, Digest: r.Digest()}
	good, other := threeSay(cluster, early), claim(cluster, "other.ark", alice)
	add(vote, r, threeSay(cluster, vote)...)
	add(early, r, threeSay(cluster, vote)...)
	add(early, r, good[0], good[1], say(cluster, bob, cert.Header{Seat: 2}, early))
	add(early, r, good[0], good[1], say(cluster, cluster.Keys[2], cert.Header{Seat: 2, Epoch: 1}, early))
	add(early, r, good[0], good[0], good[0])
	add(early, r, good[0], good[1])
	add(cert.FastPathEntry(other), other, threeSay(cluster, cert.FastPathEntry(other))...)
	return outcomes
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestWithoutAQuorumOnlyStaleLookupsWork(t *testing.T) {
	simulate(t, func(t *testing.T) {
		var announcer atomic.Int32
		ctx, cluster, c := start(t, inproc.Options{Wrap: tapped(func(server inproc.Server) tap {
			return tap{out: func(_ transport.Conn, m wire.Message) wire.Message {
				if _, ok := m.(*wire.Outcome); ok {
					announcer.Store(int32(server.Seat))
				}
				return m
			}}
		})})
		must(c.Save(ctx, claim(cluster, "a.ark", alice)))
		// A seat that has announced the outcome stays up. The others may not have the certificate yet.
		stays := int(announcer.Load())
		stopped := []int{(stays + 1) % 4, (stays + 2) % 4}
		cluster.Stop(stopped...)
		writer := c // It has just proven the roster, so its claim can still leave.
		c = cluster.Client()
		if r := must(c.LookupStale(ctx, "a.ark")); r.Fresh || r.Record == nil {
			t.Fatalf("%+v", r)
		}
		if r := must(c.LookupStale(ctx, "b.ark")); r.Fresh || r.Record != nil {
			t.Fatalf("%+v", r)
		}
		written := make(chan error)
		writer.SubmitAfterAsync(nil, claim(cluster, "waiting.ark", alice), time.Now().Add(5*time.Second), func(_ *client.Outcome, err error) { go func() { written <- err }() })
		_, err := c.Lookup(ctx, "a.ark")
		wantRefused(t, err, client.ErrUnavailable)
		if err := <-written; !errors.Is(err, client.ErrOutcomeUnknown) {
			t.Fatal("a write that a minority has been sent:", err)
		}
		cluster.Restart(stopped...)
		check(t, cluster.AwaitLive(ctx))
		expect(t, cluster, true, 2)(c.Set(ctx, must(c.Lookup(ctx, "a.ark")).Record, []byte("back"), alice))
	})
}

func TestABadMirrorIsLeft(t *testing.T) {
	t.Parallel()
	censored := record.HashName("censored.ark")
	for name, misbehave := range map[string]func(transport.Conn, wire.Answer){
		"silent": func(transport.Conn, wire.Answer) {},
		"refusing": func(conn transport.Conn, a wire.Answer) {
			conn.Send(&wire.Refusal{ID: a.ID, Reason: wire.NotReady, RetryMS: 1000})
		},
		"refusing late": func(conn transport.Conn, a wire.Answer) {
			time.AfterFunc(150*time.Millisecond, func() { conn.Send(&wire.Refusal{ID: a.ID, Reason: wire.Overloaded}) })
		},
		"slow": func(conn transport.Conn, a wire.Answer) { time.AfterFunc(3*time.Second, func() { conn.Send(&a) }) },
		"erasing": func(conn transport.Conn, a wire.Answer) {
			a.Items = []cert.Item{{Position: a.Items[0].Position}}
			conn.Send(&a)
		},
		"unvouched": func(conn transport.Conn, a wire.Answer) { a.Statements = a.Statements[1:]; conn.Send(&a) },
		"censoring": func(conn transport.Conn, a wire.Answer) {
			a.Items = slices.DeleteFunc(slices.Clone(a.Items), func(it cert.Item) bool { return it.Record != nil && it.Record.Slot().Name == censored })
			if len(a.Items) > 0 {
				conn.Send(&a)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				var bad atomic.Bool
				var asked atomic.Int64
				ctx, cluster, c := start(t, inproc.Options{Mirrors: 1, Wrap: tapped(func(s inproc.Server) tap {
					return tap{out: func(conn transport.Conn, m wire.Message) wire.Message {
						a, ok := m.(*wire.Answer)
						if !ok {
							return m
						}
						if s.Mirror < 0 { // so that the mirror is the favourite while it behaves
							time.AfterFunc(40*time.Millisecond, func() { conn.Send(m) })
							return nil
						}
						if asked.Add(int64(len(a.Items))); !bad.Load() {
							return m
						}
						misbehave(conn, *a)
						return nil
					}}
				})})
				must(c.Save(ctx, claim(cluster, "censored.ark", alice)))
				// round looks up 20 names, and reports whether most of them went to the mirror.
				round := func() bool {
					before := asked.Load()
					var lookups sync.WaitGroup
					for i := range 20 {
						name := fmt.Sprint("free-", i)
						if i == 10 {
							name = "censored.ark"
						}
						lookups.Add(1)
						c.LookupAsync(name, time.Time{}, func(r *client.Result, err error) {
							defer lookups.Done()
							if err != nil || !r.Fresh || (r.Record != nil) != (i == 10) {
								t.Errorf("%s: %+v, %v", name, r, err)
							}
						})
					}
					lookups.Wait()
					return asked.Load()-before > 10
				}
				for _, used := range []bool{true, false} {
					for streak := 0; streak < 5 && !t.Failed(); streak++ {
						if round() != used {
							streak = -1
						}
						if ctx.Err() != nil {
							t.Fatalf("the mirror's being used never became %t", used)
						}
					}
					bad.Store(true)
				}
			})
		})
	}
}

func TestALateServerIsNotAskedTwiceAndItsAnswerCounts(t *testing.T) {
	simulate(t, func(t *testing.T) {
		var mu sync.Mutex
		var holding atomic.Bool
		asked := map[inproc.Server]int{}
		ctx, _, c := start(t, inproc.Options{Wrap: tapped(func(s inproc.Server) tap {
			return tap{
				in: func(_ transport.Conn, m wire.Message) wire.Message {
					mu.Lock()
					defer mu.Unlock()
					// A race's slower copies of the first lookup may arrive at any time, so only asks for the second count.
					if ask, ok := m.(*wire.Ask); ok && slices.Contains(ask.Names, record.HashName("b.ark")) {
						asked[s]++
					}
					return m
				},
				out: func(conn transport.Conn, m wire.Message) wire.Message {
					if _, ok := m.(*wire.Answer); ok && holding.Load() {
						time.AfterFunc(2*time.Second, func() { conn.Send(m) })
						return nil
					}
					return m
				},
			}
		})})
		must(c.Lookup(ctx, "a.ark"))
		holding.Store(true)
		must(c.Lookup(ctx, "b.ark"))
		mu.Lock()
		defer mu.Unlock()
		if len(asked) == 0 {
			t.Fatal("no ask was counted")
		}
		for s, n := range asked {
			if n > 1 {
				t.Errorf("%+v was asked %d times", s, n)
			}
		}
	})
}

func TestOverloadedServersAreNotPressed(t *testing.T) {
	simulate(t, func(t *testing.T) {
		var asks atomic.Int32
		ctx, _, c := start(t, inproc.Options{Wrap: tapped(func(inproc.Server) tap {
			return tap{in: func(conn transport.Conn, m wire.Message) wire.Message {
				ask, ok := m.(*wire.Ask)
				if !ok {
					return m
				}
				asks.Add(1)
				conn.Send(&wire.Refusal{ID: ask.ID, Reason: wire.Overloaded, RetryMS: 900})
				return nil
			}}
		})})
		_, err := c.Lookup(ctx, "a.ark")
		if wantRefused(t, err, client.ErrOverloaded); client.RetryAfter(err) == 0 || asks.Load() > 4 {
			t.Fatalf("%v, after %d asks", err, asks.Load())
		}
	})
}

func TestAChangeThatWouldLeaveNoQuorumIsRefused(t *testing.T) {
	simulate(t, func(t *testing.T) {
		ctx, cluster, c := start(t, inproc.Options{})
		first := cluster.Genesis.Roster
		change := must(must(first.Replace(3, cluster.Newcomer(3))).Sign(cluster.Genesis.ID(), first.Record, cluster.OfflineKeys...))
		cluster.Stop(0)
		_, err := c.ChangeRoster(ctx, change)
		wantRefused(t, err, client.ErrUnavailable)
	})
}

func TestClientsAndMirrorsFollowTheRoster(t *testing.T) {
	simulate(t, func(t *testing.T) {
		ctx, cluster, c := start(t, inproc.Options{Shards: 2, Mirrors: 1})
		bystander, names := cluster.Client(), []string{"one.ark", "two.ark", "three.ark", "four.ark"}
		for _, name := range names {
			must(bystander.Save(ctx, claim(cluster, name, alice)))
		}
		first, signers := cluster.Genesis.Roster, slices.Clone(cluster.OfflineKeys)
		change := must(must(first.Replace(3, cluster.Newcomer(3))).Sign(cluster.Genesis.ID(), first.Record, signers...))
		for range 2 {
			must(c.ChangeRoster(ctx, change))
		}
		cluster.Restart(3)
		check(t, cluster.AwaitLive(ctx))
		cluster.Stop(0) // from here on nothing works without the newcomer
		for i, c := range []*client.Client{bystander, cluster.Client()} {
			for _, name := range names {
				if o := must(c.Set(ctx, must(c.Lookup(ctx, name)).Record, []byte{byte(i)}, alice)); o.Unchanged || c.Verifier().Roster().Version() != 2 {
					t.Fatalf("%+v", o)
				}
			}
		}
		// A client that has only the genesis file seals for the first roster, until a seat tells it of the second.
		for _, name := range names {
			must(cluster.Client().Save(ctx, claim(cluster, "late-"+name, alice)))
		}
		if history := must(c.History(ctx, record.RosterName)); len(history) != 2 {
			t.Fatalf("%d rosters", len(history))
		}
	})
}

func TestWhatIsPendingIsBoundedAndEndsWithClose(t *testing.T) {
	simulate(t, func(t *testing.T) {
		ctx, cluster, _ := start(t, inproc.Options{})
		cluster.Stop(0, 1, 2, 3)
		c, errs := cluster.ClientWith(client.Config{MaxPending: 2}), make(chan error, 6)
		for range 3 {
			c.LookupAsync("a.ark", time.Time{}, func(_ *client.Result, err error) { errs <- err })
			c.SubmitAfterAsync(nil, claim(cluster, "a.ark", alice), time.Time{}, func(_ *client.Outcome, err error) { errs <- err })
		}
		c.Close()
		for _, reason := range []error{client.ErrOverloaded, client.ErrOverloaded, client.ErrClosed, client.ErrClosed, client.ErrClosed, client.ErrClosed} {
			wantRefused(t, <-errs, reason)
		}
		_, err := c.Lookup(ctx, "a.ark")
		wantRefused(t, err, client.ErrClosed)
	})
}
