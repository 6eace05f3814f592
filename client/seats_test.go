package client_test

import (
	"bytes"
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
)

// A visit is one message from a client to a seat.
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

func newStage(t *testing.T, operators int, notice time.Duration) *stage {
	s, rules := &stage{}, roster.DefaultRules()
	rules.NoticeMS = int(notice.Milliseconds())
	s.ctx, s.Cluster, _ = start(t, inproc.Options{Operators: operators, Rules: &rules, Wrap: s.wrap})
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
			s.visits = append(s.visits, visit{server.Seat, time.Now(), m})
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

func seatsOf(visits []visit) (seats roster.Set) {
	for _, v := range visits {
		seats = seats.With(v.seat)
	}
	return seats
}

func refuseAll(conn transport.Conn, m wire.Message, reason wire.Reason) (dealtWith bool) {
	var digests []record.Digest
	switch m := m.(type) {
	case *wire.Notify:
		digests = m.Notices
	case *wire.Submit:
		for _, raw := range m.Records {
			digests = append(digests, record.Sum(raw))
		}
	}
	for _, digest := range digests {
		conn.Send(&wire.Refusal{Record: digest, Reason: reason, RetryMS: 2000})
	}
	return len(digests) > 0
}

// A diary notes how a client's writes stand.
type diary struct {
	mu      sync.Mutex
	entries []client.Progress
}

func (d *diary) note(p client.Progress) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.entries = append(d.entries, p)
}

// waits counts the times that a claim was held back for its notice.
func (d *diary) waits() (n int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, p := range d.entries {
		if p.Stage == client.Noticed {
			n++
		}
	}
	return n
}

func TestThirteenCertifyAClaimAndAnUpdateUnderTheDefaultRules(t *testing.T) {
	simulate(t, func(t *testing.T) {
		ctx, cluster, c := start(t, inproc.Options{Operators: 13, Rules: new(roster.DefaultRules())})
		first := expect(t, cluster, true, 1)(c.Save(ctx, claim(cluster, "a.ark", alice)))
		expect(t, cluster, true, 2)(c.Set(ctx, first, []byte("b"), alice))
	})
}

// Each case spoils the notice at the first seat that gets it. Whatever happens, the name must not be out before two other
// seats of the four have had the notice, and have had time to pass it on.
func TestAClaimIsRevealedOnlyWhenEnoughSeatsHaveKeptItsNotice(t *testing.T) {
	t.Parallel()
	const notice = 3 * time.Second
	for name, spoil := range map[string]func(transport.Conn, wire.Message){
		"refused": func(conn transport.Conn, m wire.Message) { refuseAll(conn, m, wire.Overloaded) },
		"refused late": func(conn transport.Conn, m wire.Message) {
			time.AfterFunc(notice/5, func() { refuseAll(conn, m, wire.NotReady) })
		},
		"cut off": func(conn transport.Conn, _ wire.Message) { time.AfterFunc(notice/5, func() { conn.Close() }) },
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				s, spoilt := newStage(t, 4, notice), false
				s.direct(func(_ int, conn transport.Conn, m wire.Message) bool {
					if _, ok := m.(*wire.Notify); !ok || spoilt {
						return false
					}
					spoilt = true
					spoil(conn, m)
					return true
				})
				expect(t, s.Cluster, true, 1)(s.Client().Submit(s.ctx, claim(s.Cluster, "a.ark", alice)))
				revealed := seen[*wire.Submit](s)[0].at
				ripe := slices.DeleteFunc(seen[*wire.Notify](s)[1:], func(v visit) bool { return revealed.Sub(v.at) < notice*3/10 })
				if seatsOf(ripe).Len() < 2 {
					t.Fatalf("the name was revealed when seats %b had had its notice", seatsOf(ripe))
				}
			})
		})
	}
}

func TestAClaimWhoseNoticeIsTurnedAwayIsRefusedAndGivesNothingAway(t *testing.T) {
	simulate(t, func(t *testing.T) {
		s := newStage(t, 13, 3*time.Second)
		s.direct(func(_ int, conn transport.Conn, m wire.Message) bool { return refuseAll(conn, m, wire.Overloaded) })
		_, err := s.Client().Submit(s.ctx, claim(s.Cluster, "a.ark", alice))
		wantRefused(t, err, client.ErrOverloaded)
		if client.RetryAfter(err) == 0 || len(seen[*wire.Submit](s))+len(seen[*wire.Ask](s)) > 0 {
			t.Fatalf("%v, after %d submissions", err, len(seen[*wire.Submit](s)))
		}
		if notified := seatsOf(seen[*wire.Notify](s)).Len(); notified > 9 {
			t.Errorf("the client pressed %d overloaded seats", notified)
		}
	})
}

func TestASeatThatHasStoppedAnsweringIsNotCountedOnWhileOthersRefuse(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const paused, liar = 0, 1
		s := newStage(t, 4, roster.MaxNotice)
		s.direct(func(seat int, conn transport.Conn, m wire.Message) bool {
			return seat == paused || seat != liar && refuseAll(conn, m, wire.Overloaded)
		})
		_, err := s.ClientWith(client.Config{Seats: 4}).Submit(s.ctx, claim(s.Cluster, "a.ark", alice))
		wantRefused(t, err, client.ErrOverloaded)
		if shown := seatsOf(seen[*wire.Submit](s)); shown != 0 {
			t.Fatalf("the name was shown to %d seats", shown.Len())
		}
	})
}

func TestAPreparedClaimWaitsForNothingAndIsNotRevealedAhead(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const notice = 500 * time.Millisecond
		s, d := newStage(t, 4, notice), &diary{}
		c, r := s.ClientWith(client.Config{Progress: d.note}), claim(s.Cluster, "a.ark", alice)
		check(t, c.Prepare(r, time.Now().Add(3*time.Second)))
		for seatsOf(seen[*wire.Notify](s)).Len() < 2 {
			check(t, s.ctx.Err())
			time.Sleep(5 * time.Millisecond)
		}
		time.Sleep(3 * time.Second)
		if len(seen[*wire.Submit](s)) > 0 {
			t.Fatal("Prepare revealed the name")
		}
		expect(t, s.Cluster, true, 1)(c.Submit(s.ctx, r))
		if d.waits() > 0 {
			t.Fatal("the prepared claim waited")
		}
		expect(t, s.Cluster, true, 1)(c.Submit(s.ctx, claim(s.Cluster, "b.ark", alice)))
		if d.waits() == 0 {
			t.Fatal("a claim that was not prepared did not wait")
		}
	})
}

func TestAClaimThatIsTriedAgainDoesNotWaitAgain(t *testing.T) {
	simulate(t, func(t *testing.T) {
		s, d := newStage(t, 4, time.Second), &diary{}
		s.direct(func(_ int, conn transport.Conn, m wire.Message) bool {
			_, isRecord := m.(*wire.Submit)
			return isRecord && refuseAll(conn, m, wire.Overloaded)
		})
		c, r := s.ClientWith(client.Config{Progress: d.note}), claim(s.Cluster, "a.ark", alice)
		if _, err := c.Submit(s.ctx, r); !errors.Is(err, client.ErrOverloaded) || !errors.Is(err, client.ErrOutcomeUnknown) {
			t.Fatal(err)
		}
		s.direct(nil)
		before := d.waits()
		expect(t, s.Cluster, true, 1)(c.Submit(s.ctx, r))
		if d.waits() != before {
			t.Fatal("the second attempt waited for a notice that still stood")
		}
	})
}

// The first four seats that the client reaches lie.
func TestFourLiarsAmongTheFiveDoNotStopAWrite(t *testing.T) {
	simulate(t, func(t *testing.T) {
		s := newStage(t, 13, 50*time.Millisecond)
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

			_, err := c.Submit(s.ctx, must(record.Content{Name: "foreign.ark", Version: 1, Owner: sole(alice)}.Sign(record.Digest{1}, nil, alice)))
			wantRefused(t, err, record.ErrBadSignature)
		}
	})
}

func TestAWriteThatItsSeatsIgnoreGoesToOthers(t *testing.T) {
	simulate(t, func(t *testing.T) {
		s := newStage(t, 13, 0)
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
		s := newStage(t, 13, 600*time.Millisecond)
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
		cheap(5, func(c *client.Client) { must(c.Save(s.ctx, claim(s.Cluster, "a.ark", alice))) })
	})
}

// An overheard connection shows what is written to it.
type overheard struct {
	net.Conn
	show func([]byte)
}

func (c overheard) Write(p []byte) (int, error) {
	c.show(p)
	return c.Conn.Write(p)
}

func TestAColdClaimsNoticeRidesInTheHandshakeAndIsNotGivenAgain(t *testing.T) {
	simulate(t, func(t *testing.T) {
		s := newStage(t, 4, time.Second)
		r := claim(s.Cluster, "a.ark", alice)
		var early atomic.Int32
		show := func(p []byte) { early.Add(int32(bytes.Count(p, []byte(r.Notice().String())))) }
		c := s.ClientWith(client.Config{Dial: func(ctx context.Context, addr string) (net.Conn, error) {
			conn, err := s.Dial(ctx, addr)
			return overheard{conn, show}, err
		}})
		must(c.Save(s.ctx, r))
		if given := len(seen[*wire.Notify](s)); early.Load() != 2 || given != 2 {
			t.Errorf("%d hellos had the notice, and it was given %d times", early.Load(), given)
		}
	})
}

func TestAColdReaderGetsPastFourServersThatFailIt(t *testing.T) {
	simulate(t, func(t *testing.T) {
		s := newStage(t, 13, 0)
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
		s := newStage(t, 4, time.Second)
		s.direct(func(_ int, conn transport.Conn, _ wire.Message) bool {
			conn.Send(&wire.Full{RetryMS: 60_000})
			return true
		})
		c := s.Client()
		_, err := c.Submit(s.ctx, claim(s.Cluster, "a.ark", alice))
		wantRefused(t, err, client.ErrOverloaded)
		for range 10 {
			_, err = c.Lookup(s.ctx, "a.ark")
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
		s := newStage(t, 4, 0)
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

// Otherwise one liar among the seats could make every prepared claim wait after all.
func TestASeatThatLeavesOnceANoticeIsRipeDoesNotDelayTheClaim(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const notice = 500 * time.Millisecond
		s, d := newStage(t, 4, notice), &diary{}
		var given sync.Map // the connection on which each seat had the notice
		s.direct(func(seat int, conn transport.Conn, m wire.Message) bool {
			if _, ok := m.(*wire.Notify); ok {
				given.Store(seat, conn)
			}
			return false
		})
		c, r := s.ClientWith(client.Config{Progress: d.note}), claim(s.Cluster, "a.ark", alice)
		var liar transport.Conn
		for ; liar == nil; time.Sleep(notice / 10) {
			check(t, errors.Join(s.ctx.Err(), c.Prepare(r, time.Now().Add(2*time.Second))))
			for seat := range c.HoldersFor(r, 2*notice).Seats() {
				if conn, ok := given.Load(seat); ok {
					liar = conn.(transport.Conn)
				}
			}
		}
		refuseAll(liar, &wire.Notify{Notices: []record.Digest{r.Notice()}}, wire.Overloaded)
		time.Sleep(notice / 10)
		liar.Close()
		time.Sleep(notice / 10)
		expect(t, s.Cluster, true, 1)(c.Submit(s.ctx, r))
		if d.waits() > 0 {
			t.Fatal("the prepared claim waited")
		}
	})
}

// A seat that is caught forging is one of the liars, so the other holders of a notice still include an honest seat.
func TestHangingUpOnAForgerCostsNoClaimItsNotice(t *testing.T) {
	simulate(t, func(t *testing.T) {
		s := newStage(t, 4, 2*time.Second)
		c := s.Client()
		first := must(c.Save(s.ctx, claim(s.Cluster, "a.ark", alice))).Certified.Record
		update, waiting := must(first.Next().Sign(s.Genesis.ID(), first, alice)), claim(s.Cluster, "b.ark", alice)
		var holders roster.Set
		notices, forged, noticed := 0, false, make(chan struct{})
		s.direct(func(seat int, conn transport.Conn, m wire.Message) bool {
			switch m := m.(type) {
			case *wire.Notify:
				if !slices.Contains(m.Notices, waiting.Notice()) {
					break // a seat may be late to read the notice of an earlier claim
				}
				holders = holders.With(seat)
				if notices++; notices == 2 {
					close(noticed)
				}
			case *wire.Submit:
				if !forged && holders.Has(seat) {
					forged = true
					conn.Send(forgeries(s.Cluster, update)[0])
				}
			}
			return false
		})
		saved := make(chan error, 1)
		c.SubmitAsync(waiting, time.Time{}, func(_ *client.Outcome, err error) { saved <- err })
		<-noticed
		expect(t, s.Cluster, true, 2)(c.Submit(s.ctx, update))
		check(t, <-saved)
		s.direct(nil)
		if !forged || notices != 2 {
			t.Fatalf("forged: %t, and the notice was given %d times", forged, notices)
		}
	})
}

// A connection can die without a word, and a notice written to it would count for nothing.
func TestASeatThatAnswersNoPingIsPassedOver(t *testing.T) {
	simulate(t, func(t *testing.T) {
		s, mute := newStage(t, 4, 10*time.Millisecond), -1
		s.direct(func(seat int, _ transport.Conn, _ wire.Message) bool {
			if mute < 0 {
				mute = seat
			}
			return seat == mute
		})
		c := s.Client()
		must(c.Submit(s.ctx, claim(s.Cluster, "a.ark", alice)))
		c.LetTimePass()
		second := claim(s.Cluster, "b.ark", alice)
		must(c.Submit(s.ctx, second))
		for _, v := range seen[*wire.Notify](s) {
			if v.seat == mute && slices.Contains(v.message.(*wire.Notify).Notices, second.Notice()) {
				t.Fatal("the mute seat was counted on")
			}
		}
	})
}

func TestAClaimForEverySeatDoesNotNeedThemAll(t *testing.T) {
	simulate(t, func(t *testing.T) {
		s := newStage(t, 4, time.Second)
		s.Stop(0)
		expect(t, s.Cluster, true, 1)(s.ClientWith(client.Config{Seats: 4}).Save(s.ctx, claim(s.Cluster, "a.ark", alice)))
		if notified := seatsOf(seen[*wire.Notify](s)); notified.Len() != 3 {
			t.Fatalf("the notice went to seats %b", notified)
		}
	})
}

// One seat refuses the record for good, and the others say nothing. The third seat must not have to wait for a retry.
func TestTheFirstRefusalForGoodWidensAWrite(t *testing.T) {
	simulate(t, func(t *testing.T) {
		s := newStage(t, 4, 0)
		refused := false
		s.direct(func(_ int, conn transport.Conn, m wire.Message) bool {
			_, isRecord := m.(*wire.Submit)
			if isRecord && !refused {
				refused = refuseAll(conn, m, wire.BadSignature)
			}
			return isRecord
		})
		retried := make(chan struct{}, 16)
		c := s.ClientWith(client.Config{Progress: func(p client.Progress) {
			if p.Retries > 0 {
				retried <- struct{}{}
			}
		}})
		c.SubmitAsync(claim(s.Cluster, "a.ark", alice), time.Time{}, func(*client.Outcome, error) {})
		for seatsOf(seen[*wire.Submit](s)).Len() < 3 {
			check(t, s.ctx.Err())
			time.Sleep(5 * time.Millisecond)
		}
		c.Close()
		if len(retried) > 0 {
			t.Fatal("the record reached a third seat only when it was overdue")
		}
	})
}

func TestANearSeatThatRefusedTheNoticeIsToldWhenTheNameIsOut(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const near, far = 0, 100 * time.Millisecond
		s := newStage(t, 4, time.Second)
		s.direct(func(seat int, conn transport.Conn, m wire.Message) bool {
			ping, isPing := m.(*wire.GetStatus)
			if isPing && seat != near {
				time.AfterFunc(far, func() { conn.Send(&wire.Status{ID: ping.ID, State: wire.Live, Roster: 1, Present: 0b1111}) })
				return true
			}
			return seat == near && refuseAll(conn, m, wire.Overloaded)
		})
		dial := distantly(s.Cluster, func(addr string) time.Duration {
			if addr == s.Genesis.Roster.Operators[near].Addrs[0] {
				return 0
			}
			return far
		})
		must(s.ClientWith(client.Config{Dial: dial}).Save(s.ctx, claim(s.Cluster, "a.ark", alice)))
		if told := seatsOf(seen[*wire.Revealed](s)); !told.Has(near) {
			t.Errorf("seats %b were told", told)
		}
	})
}
