package client_test

import (
	"context"
	"errors"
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
	"github.com/ark-registry/ark/roster"
	"github.com/ark-registry/ark/seal"
)

// A visit is one message from a client to a seat, other than a request for proof of the roster.
type visit struct {
	seat    int
	at      time.Time
	message wire.Message
}

// A stage is a cluster whose seats note what clients send, and may deal with it themselves.
type stage struct {
	*inproc.Cluster
	ctx context.Context

	mu         sync.Mutex
	visits     []visit
	handshakes int
	intercept  func(seat int, conn transport.Conn, m wire.Message) (dealtWith bool)
}

func newStage(t *testing.T, operators int) *stage {
	s := &stage{}
	s.ctx, s.Cluster, _ = start(t, inproc.Options{Operators: operators, Wrap: s.wrap})
	s.mu.Lock()
	defer s.mu.Unlock()
	s.visits, s.handshakes = nil, 0
	return s
}

func (s *stage) wrap(_ *inproc.Cluster, server inproc.Server) func(transport.Conn) transport.Conn {
	return func(conn transport.Conn) transport.Conn {
		if conn.Remote().Key != (record.PublicKey{}) {
			return conn
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		s.handshakes++
		return &tap{Conn: conn, in: func(conn transport.Conn, m wire.Message) wire.Message {
			s.mu.Lock()
			defer s.mu.Unlock()
			if !seeksProof(m) {
				s.visits = append(s.visits, visit{server.Seat, time.Now(), m})
			}
			if s.intercept != nil && s.intercept(server.Seat, conn, m) {
				return nil
			}
			return m
		}}
	}
}

// direct sets what the seats do with messages. It is called for one at a time.
func (s *stage) direct(intercept func(seat int, conn transport.Conn, m wire.Message) (dealtWith bool)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.intercept = intercept
}

func (s *stage) shaken() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.handshakes
}

// seen returns the visits that carried messages of one type.
func seen[M wire.Message](s *stage) (visits []visit) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, v := range s.visits {
		if _, ok := v.message.(M); ok {
			visits = append(visits, v)
		}
	}
	return visits
}

// digestsIn returns what a seat would name in refusing each write of a message.
func digestsIn(m wire.Message) (digests []record.Digest) {
	submit, ok := m.(*wire.Submit)
	if !ok {
		return nil
	}
	for _, e := range submit.Envelopes {
		digests = append(digests, seal.Envelope(e).Digest())
	}
	for _, raw := range submit.Updates {
		digests = append(digests, record.Sum(raw))
	}
	return digests
}

func refuseAll(conn transport.Conn, m wire.Message, reason wire.Reason) (dealtWith bool) {
	digests := digestsIn(m)
	for _, digest := range digests {
		conn.Send(&wire.Refusal{Record: digest, Reason: reason, RetryMS: 2000})
	}
	return len(digests) > 0
}

func TestThirteenCertifyAClaimAndAnUpdate(t *testing.T) {
	simulate(t, func(t *testing.T) {
		ctx, cluster, c := start(t, inproc.Options{Operators: 13})
		first := expect(t, cluster, true, 1)(c.Save(ctx, claim(cluster, "a.ark", alice)))
		expect(t, cluster, true, 2)(c.Set(ctx, first, []byte("b"), alice))
	})
}

// Only the name's history can show that a record which was signed elsewhere is a claim.
func TestAClaimOfAReleasedNameIsSealedHoweverItIsSubmitted(t *testing.T) {
	simulate(t, func(t *testing.T) {
		s := newStage(t, 4)
		owner := s.Client()
		for name, test := range map[string]struct {
			submit  func(c *client.Client, release, r *record.Record) (*client.Outcome, error)
			looksUp bool
		}{
			"save":   {func(c *client.Client, _, r *record.Record) (*client.Outcome, error) { return c.Save(s.ctx, r) }, true},
			"submit": {func(c *client.Client, _, r *record.Record) (*client.Outcome, error) { return c.Submit(s.ctx, r) }, true},
			"after": {func(c *client.Client, release, r *record.Record) (*client.Outcome, error) {
				return c.SaveAfter(s.ctx, release, r)
			}, false},
			"after-another": {func(c *client.Client, _, r *record.Record) (*client.Outcome, error) { return c.SaveAfter(s.ctx, r, r) }, true},
			"async": {func(c *client.Client, _, r *record.Record) (o *client.Outcome, err error) {
				ended := make(chan struct{})
				c.SubmitAfterAsync(nil, r, time.Time{}, func(outcome *client.Outcome, failure error) { o, err = outcome, failure; close(ended) })
				<-ended
				return o, err
			}, true},
		} {
			first := expect(t, s.Cluster, true, 1)(owner.Save(s.ctx, claim(s.Cluster, name+".ark", alice)))
			release := expect(t, s.Cluster, true, 2)(owner.Release(s.ctx, first, alice))
			again := must(must(client.DraftClaim(name, release, sole(bob), nil)).Sign(s.Genesis.ID(), release, bob))
			asks := len(seen[*wire.Ask](s))
			expect(t, s.Cluster, true, 3)(test.submit(s.Client(), release, again))
			if lookedUp := len(seen[*wire.Ask](s)) > asks; lookedUp != test.looksUp {
				t.Errorf("%s: looked up: %t", name, lookedUp)
			}
			for _, v := range seen[*wire.Submit](s) {
				if slices.ContainsFunc(v.message.(*wire.Submit).Updates, func(raw []byte) bool { return record.Sum(raw) == again.Digest() }) {
					t.Errorf("%s: the claim was sent unsealed", name)
				}
			}
		}
	})
}

func TestARecordThatFollowsNothingCertifiedIsNotSent(t *testing.T) {
	simulate(t, func(t *testing.T) {
		s := newStage(t, 4)
		c, unsaved := s.Client(), claim(s.Cluster, "a.ark", bob)
		orphan := must(unsaved.Next().Sign(s.Genesis.ID(), unsaved, bob))
		_, err := c.Submit(s.ctx, orphan)
		wantRefused(t, err, client.ErrFutureVersion)
		must(c.Save(s.ctx, claim(s.Cluster, "a.ark", alice)))
		_, err = c.Submit(s.ctx, orphan)
		wantRefused(t, err, record.ErrWrongParent)
		if slices.ContainsFunc(seen[*wire.Submit](s), func(v visit) bool { return len(v.message.(*wire.Submit).Updates) > 0 }) {
			t.Error("it was sent")
		}
	})
}

// The first four seats that the client reaches lie.
func TestFourLiarsAmongTheFiveDoNotStopAWrite(t *testing.T) {
	simulate(t, func(t *testing.T) {
		s := newStage(t, 13)
		for name, lie := range map[string]func(transport.Conn, wire.Message) bool{
			"silent":     func(transport.Conn, wire.Message) bool { return true },
			"overloaded": func(conn transport.Conn, m wire.Message) bool { return refuseAll(conn, m, wire.Overloaded) },
			"slanderous": func(conn transport.Conn, m wire.Message) bool { return refuseAll(conn, m, wire.BadSignature) },
			"full":       func(conn transport.Conn, _ wire.Message) bool { conn.Send(&wire.Full{RetryMS: 60_000}); return true },
		} {
			var liars roster.Set
			s.direct(func(seat int, conn transport.Conn, m wire.Message) bool {
				if liars.Len() < 4 {
					liars = liars.With(seat)
				}
				return liars.Has(seat) && lie(conn, m)
			})
			c := s.Client()
			first := expect(t, s.Cluster, true, 1)(c.Submit(s.ctx, claim(s.Cluster, name+".ark", alice)))
			expect(t, s.Cluster, true, 2)(c.Submit(s.ctx, must(first.Next().Sign(s.Genesis.ID(), first, alice))))

			_, err := c.Submit(s.ctx, foreign())
			wantInvalid(t, err)
		}
	})
}

func TestAWriteThatItsSeatsIgnoreGoesToOthers(t *testing.T) {
	simulate(t, func(t *testing.T) {
		s := newStage(t, 13)
		var deaf roster.Set
		s.direct(func(seat int, _ transport.Conn, m wire.Message) bool {
			if _, ok := m.(*wire.Submit); ok && deaf.Len() < 5 {
				deaf = deaf.With(seat)
			}
			return deaf.Has(seat)
		})
		expect(t, s.Cluster, true, 1)(s.Client().Submit(s.ctx, claim(s.Cluster, "a.ark", alice)))
	})
}

// spaced puts each seat a step farther from a client than the one before.
func (s *stage) spaced(step time.Duration, dialled *atomic.Int32) func(context.Context, string) (net.Conn, error) {
	return func(ctx context.Context, addr string) (net.Conn, error) {
		seat := slices.IndexFunc(s.Genesis.Roster.Operators, func(o roster.Operator) bool { return o.Addrs[0] == addr })
		select {
		case <-time.After(time.Duration(seat) * step):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		dialled.Add(1)
		return s.Dial(ctx, addr)
	}
}

func TestAColdClientShakesHandsOnlyWithTheNearestThatItNeeds(t *testing.T) {
	simulate(t, func(t *testing.T) {
		s := newStage(t, 13)
		cheap := func(want int, use func(*client.Client)) {
			t.Helper()
			var dialled atomic.Int32
			before, c := s.shaken(), s.ClientWith(client.Config{Dial: s.spaced(40*time.Millisecond, &dialled)})
			use(c)
			c.Close()
			if shaken := s.shaken() - before; shaken > want || int(dialled.Load()) > want {
				t.Errorf("%d servers were dialled and %d greeted, where the nearest %d would do", dialled.Load(), shaken, want)
			}
		}
		cheap(0, func(*client.Client) { time.Sleep(50 * time.Millisecond) })
		cheap(2, func(c *client.Client) {
			must(c.Lookup(s.ctx, "a.ark"))
			time.Sleep(200 * time.Millisecond)
		})
		cheap(2, func(c *client.Client) { must(c.Save(s.ctx, claim(s.Cluster, "a.ark", alice))) })
	})
}

func TestAColdReaderGetsPastFourServersThatFailIt(t *testing.T) {
	simulate(t, func(t *testing.T) {
		s := newStage(t, 13)
		for _, lie := range []func(transport.Conn, *wire.Ask){
			func(transport.Conn, *wire.Ask) {},
			func(conn transport.Conn, _ *wire.Ask) { conn.Send(&wire.Full{RetryMS: 60_000}) },
			func(conn transport.Conn, m *wire.Ask) {
				conn.Send(&wire.Refusal{ID: m.ID, Reason: wire.Overloaded, RetryMS: 1000})
			},
		} {
			s.direct(func(seat int, conn transport.Conn, m wire.Message) bool {
				ask, ok := m.(*wire.Ask)
				if ok && seat < 4 {
					lie(conn, ask)
				}
				return ok && seat < 4
			})
			c := s.ClientWith(client.Config{Dial: s.spaced(20*time.Millisecond, new(atomic.Int32))})
			must(c.Lookup(s.ctx, "a.ark"))
		}
	})
}

func TestFullServersAreLeftAloneForTheTimeThatTheyName(t *testing.T) {
	simulate(t, func(t *testing.T) {
		s := newStage(t, 4)
		s.direct(func(_ int, conn transport.Conn, _ wire.Message) bool {
			conn.Send(&wire.Full{RetryMS: 60_000})
			return true
		})
		c := s.Client()
		// The first write has left before the client hears that there is no place for it.
		if _, err := c.Submit(s.ctx, claim(s.Cluster, "a.ark", alice)); !errors.Is(err, client.ErrOverloaded) {
			t.Fatal(err)
		}
		for range 10 {
			_, err := c.Lookup(s.ctx, "a.ark")
			wantRefused(t, err, client.ErrOverloaded)
			_, err = c.Submit(s.ctx, claim(s.Cluster, "a.ark", alice))
			wantRefused(t, err, client.ErrOverloaded)
			c.Status(s.ctx)
			time.Sleep(50 * time.Millisecond)
		}
		if s.shaken() > 4 {
			t.Fatalf("%d handshakes with 4 full servers", s.shaken())
		}
	})
}

func TestAnIdleConnectionIsDroppedAndMadeAgain(t *testing.T) {
	simulate(t, func(t *testing.T) {
		s := newStage(t, 4)
		c := s.Client()
		must(c.Save(s.ctx, claim(s.Cluster, "a.ark", alice)))
		for c.LetTimePass() > 0 {
			check(t, s.ctx.Err())
			time.Sleep(time.Millisecond)
		}
		before := s.shaken()
		must(c.Submit(s.ctx, claim(s.Cluster, "b.ark", alice)))
		if s.shaken() == before {
			t.Fatal("no connection was made")
		}
	})
}
