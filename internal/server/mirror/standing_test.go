package mirror_test

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/server/mirror"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// A stage is a registry of four seats, and a mirror that a test starts and stops. What that mirror hears is up to the test.
type stage struct {
	*testing.T
	cluster   *inproc.Cluster
	disk      *faultfs.Memory
	upstreams []string
	addr      string
	stop      func()
	health    atomic.Value // mirror.Health
	network   atomic.Pointer[network]
	eclipsed  atomic.Bool // no operator but seat 0 can be dialled, so not even a new key tells the mirror of a change
}

// A network changes the messages that reach the mirror from a seat, or drops them by returning nil.
type network func(seat int, m wire.Message) wire.Message

func faithful(_ int, m wire.Message) wire.Message { return m }
func cutOff(int, wire.Message) wire.Message       { return nil }

func pageless(_ int, m wire.Message) wire.Message {
	if _, pages := m.(*wire.Pages); pages {
		return nil
	}
	return m
}

// only is a network in which no other seat is heard.
func (n network) only(seats ...int) network {
	return func(seat int, m wire.Message) wire.Message {
		if !slices.Contains(seats, seat) {
			return nil
		}
		return n(seat, m)
	}
}

// showing is a network in which seat 0 shows a checkpoint of the test's choosing, and serves no pages.
func (n network) showing(instead func(*cert.CertifiedCheckpoint) *cert.CertifiedCheckpoint) network {
	return func(seat int, m wire.Message) wire.Message {
		if seat != 0 {
			return n(seat, m)
		}
		if shown, ok := m.(*wire.Checkpoint); ok {
			return &wire.Checkpoint{Certified: instead(shown.Certified)}
		}
		return pageless(seat, m)
	}
}

type stagedConn struct {
	transport.Conn
	seat    int
	network *atomic.Pointer[network]
}

func (c stagedConn) Recv() (wire.Message, error) {
	for {
		m, err := c.Conn.Recv()
		if err != nil {
			return nil, err
		}
		if m = (*c.network.Load())(c.seat, m); m != nil {
			return m, nil
		}
	}
}

func newStage(t *testing.T) *stage {
	return &stage{T: t, cluster: inproc.StartSimulated(t, inproc.Options{}), disk: faultfs.NewMemory()}
}

func (s *stage) use(n network) { s.network.Store(&n) }

func (s *stage) start(n network) {
	s.use(n)
	listener, stopped := s.cluster.Listen(), make(chan struct{})
	ctx, cancel := context.WithCancel(s.Context())
	s.addr, s.stop = listener.Addr().String(), func() { cancel(); <-stopped }
	s.Cleanup(s.stop)
	seatAt := func(addr string) int {
		return slices.IndexFunc(s.cluster.Genesis.Roster.Operators, func(o roster.Operator) bool { return o.Addrs[0] == addr })
	}
	dial := func(ctx context.Context, addr string) (net.Conn, error) {
		if s.eclipsed.Load() && seatAt(addr) > 0 {
			return nil, errors.New("unreachable")
		}
		return s.cluster.Dial(ctx, addr)
	}
	go func() {
		defer close(stopped)
		err := mirror.Run(ctx, mirror.Config{
			Genesis: s.cluster.Genesis, FS: func(int) disk.FS { return s.disk }, Listener: listener, Limits: admit.Default(), Dial: dial,
			Upstreams: s.upstreams, Watch: func(h mirror.Health) { s.health.Store(h) },
			Wrap: func(conn transport.Conn) transport.Conn {
				if seat := seatAt(conn.Remote().Addr.String()); seat >= 0 {
					return stagedConn{conn, seat, &s.network}
				}
				return conn
			},
		})
		if err != nil {
			s.Error("the mirror has stopped:", err)
		}
	}()
}

const name = "example.ark"

// justBehind is how long after a claim one or two checkpoints have been made.
const justBehind = 800 * time.Millisecond

func (s *stage) claim() *record.Record {
	key := record.GenerateKey()
	return must(s.cluster.Client().Claim(s.Context(), name, record.Sole(key.Public()), nil, key)).Certified.Record
}

// age leaves the mirror stopped, with a disk that lacks the name.
func (s *stage) age(by time.Duration) {
	s.start(faithful)
	time.Sleep(10 * time.Second)
	s.stop()
	s.claim()
	time.Sleep(by)
}

// peek returns the mirror's answer, or nil if it refuses.
func (s *stage) peek() *wire.Answer {
	conn := must(transport.Dialer{Registry: s.cluster.Genesis.ID(), TCP: s.cluster.Dial}.Dial(s.Context(), s.addr, 0, record.PublicKey{}))
	defer conn.Close()
	conn.Send(&wire.Peek{ID: 1, Name: record.HashName(name)})
	answer, _ := must(conn.Recv()).(*wire.Answer)
	return answer
}

// keepPeeking fails the test unless all that the mirror says for a while is as wanted.
func (s *stage) keepPeeking(d time.Duration, complaint string, wanted func(*wire.Answer) bool) {
	s.Helper()
	for began := time.Now(); time.Since(began) < d; time.Sleep(d / 20) {
		if answer := s.peek(); !wanted(answer) {
			s.Fatalf("after %v %s: %+v", time.Since(began), complaint, answer)
		}
	}
}

func refused(a *wire.Answer) bool   { return a == nil }
func answered(a *wire.Answer) bool  { return a != nil }
func showsName(a *wire.Answer) bool { return a != nil && a.Items[0].Record != nil }

// certify has the keys of the first three seats sign a checkpoint under the first roster.
func (s *stage) certify(k cert.Checkpoint, keys []record.PrivateKey) *cert.CertifiedCheckpoint {
	q := &cert.Quorum{Entry: k.Entry()}
	for seat, key := range keys[:3] {
		q.Members = append(q.Members, cert.NewBatch(s.cluster.Genesis.ID(), key, cert.Header{Roster: 1, Seat: seat, Number: 1}, []cert.Entry{q.Entry}).Signed(0).Member)
	}
	return &cert.CertifiedCheckpoint{Checkpoint: k, Certificate: q}
}

// farAhead returns a certified checkpoint whose last page no honest operator has.
func (s *stage) farAhead(k *cert.CertifiedCheckpoint) *cert.CertifiedCheckpoint {
	return s.certify(cert.Checkpoint{Number: k.Number + 100, Pages: k.Pages + 1, LogRoot: record.Digest{1}}, s.cluster.Keys)
}

func TestAMirrorOnAnOldDiskCatchesUpBeforeItAnswers(t *testing.T) {
	for name, test := range map[string]struct {
		away, wait time.Duration
		network    network
	}{
		"before any operator has answered":  {time.Minute, 2 * time.Second, cutOff},
		"while the download takes a minute": {time.Minute, time.Minute, pageless},
		"if it is only just behind":         {justBehind, time.Minute, pageless},
		"on the word of one operator":       {time.Minute, 9 * time.Second, network(pageless).only(1)},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				s := newStage(t)
				s.age(test.away)
				s.start(test.network)
				s.keepPeeking(test.wait, "the mirror answers from its old disk", refused)
				if s.health.Load().(mirror.Health).Serving() == nil {
					t.Error("it says that it is ready")
				}
				s.use(faithful)
				time.Sleep(time.Minute)
				s.keepPeeking(time.Second, "the mirror has not caught up", showsName)
			})
		})
	}
}

func TestARunningMirrorThatFallsBehindStopsAnswering(t *testing.T) {
	simulate(t, func(t *testing.T) {
		s := newStage(t)
		s.start(faithful)
		time.Sleep(10 * time.Second)
		s.use(pageless)
		s.claim()
		time.Sleep(30 * time.Second)
		s.keepPeeking(10*time.Second, "the mirror answers although it knows better", refused)

		s.use(cutOff)
		time.Sleep(11 * time.Second)
		s.keepPeeking(10*time.Second, "the mirror can reach nobody, and gives no answer", answered)
	})
}

func TestAMirrorThatCanReachNobodyAnswersAndSaysHowOldItsCheckpointIs(t *testing.T) {
	simulate(t, func(t *testing.T) {
		s := newStage(t)
		s.age(10 * time.Minute)
		s.start(cutOff)
		reader := s.cluster.ClientWith(client.Config{Mirrors: []string{s.addr}, Dial: func(ctx context.Context, addr string) (net.Conn, error) {
			if addr != s.addr {
				return nil, errors.New("unreachable")
			}
			return s.cluster.Dial(ctx, addr)
		}})
		found, err := reader.LookupStale(t.Context(), name)
		if err != nil {
			t.Fatal(err)
		}
		if age := time.Since(found.AsOf); age < 10*time.Minute || age > 11*time.Minute {
			t.Errorf("a disk that is ten minutes old is said to be %v old", age)
		}
	})
}

func TestAReaderWaitsForFartherServersIfTheFirstAnswerIsOld(t *testing.T) {
	simulate(t, func(t *testing.T) {
		s := newStage(t)
		s.age(time.Minute)
		s.start(cutOff)
		time.Sleep(5 * time.Second)
		reader := s.cluster.ClientWith(client.Config{Mirrors: []string{s.addr}, Dial: func(ctx context.Context, addr string) (net.Conn, error) {
			if addr != s.addr {
				time.Sleep(1500 * time.Millisecond)
			}
			return s.cluster.Dial(ctx, addr)
		}})
		if found := must(reader.LookupStale(t.Context(), name)); found.Record == nil {
			t.Errorf("the operators have the name, and the reader is content with an answer that is %v old", time.Since(found.AsOf))
		}
	})
}

func TestAReaderGoesPastRelaysThatAreCutOffToTheirOperators(t *testing.T) {
	simulate(t, func(t *testing.T) {
		var heard atomic.Pointer[network]
		heard.Store(new(network(faithful)))
		deaf := func(_ *inproc.Cluster, server inproc.Server) func(transport.Conn) transport.Conn {
			return func(conn transport.Conn) transport.Conn {
				if fromOperator := conn.Remote().Key != (record.PublicKey{}); server.Mirror >= 0 && fromOperator {
					return stagedConn{conn, 0, &heard}
				}
				return conn
			}
		}
		s := &stage{T: t, cluster: inproc.StartSimulated(t, inproc.Options{Mirrors: 4, Certified: true, Relays: true, Wrap: deaf})}
		time.Sleep(10 * time.Second)
		heard.Store(new(network(cutOff)))
		time.Sleep(time.Minute)
		s.claim()
		time.Sleep(5 * time.Second)
		if found := must(s.cluster.Client().LookupStale(t.Context(), name)); found.Record == nil {
			t.Errorf("the operators have the name, and the reader is content with an answer that is %v old", time.Since(found.AsOf))
		}
	})
}

func TestAMirrorWithAnEmptyDiskDoesNotTakeALiarsWordThatNothingHasHappened(t *testing.T) {
	simulate(t, func(t *testing.T) {
		s := newStage(t)
		s.claim()
		s.start(network(cutOff).showing(func(*cert.CertifiedCheckpoint) *cert.CertifiedCheckpoint { return new(cert.CertifiedCheckpoint) }))
		s.keepPeeking(time.Minute, "the mirror says that the name has never been claimed", refused)
	})
}

func TestALiarThatIsAheadAndServesNoPagesCannotSilenceAMirror(t *testing.T) {
	for name, test := range map[string]struct {
		others network
		wanted func(*wire.Answer) bool
	}{
		"alone":                    {cutOff, answered},
		"beside one honest server": {network(faithful).only(1), showsName},
		"beside all of them":       {faithful, showsName},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				s := newStage(t)
				s.age(time.Minute)
				s.start(test.others.showing(s.farAhead))
				time.Sleep(20 * time.Second)
				s.keepPeeking(time.Minute, "the liar has its way", test.wanted)
			})
		})
	}
}

func TestAMirrorWhoseUpstreamIsDownCatchesUpInAnOutage(t *testing.T) {
	simulate(t, func(t *testing.T) {
		s := newStage(t)
		s.age(justBehind)
		s.cluster.Stop(0, 1)
		dead := s.cluster.Listen()
		s.upstreams = []string{dead.Addr().String()}
		dead.Close()
		s.start(faithful)
		time.Sleep(10 * time.Second)
		s.keepPeeking(time.Second, "the mirror still waits for its upstream", showsName)
	})
}

// In an outage no further checkpoints come, so a small gap never grows into a large one.
func TestAMirrorThatIsOnlyJustBehindInAnOutageWaitsForItsPages(t *testing.T) {
	simulate(t, func(t *testing.T) {
		s := newStage(t)
		s.age(justBehind)
		s.cluster.Stop(0, 1)
		s.start(pageless)
		s.keepPeeking(time.Minute, "the mirror answers from its old disk", refused)
	})
}

// forging is a network that shows a forged checkpoint, with the first page of a ledger if there is one, and no change of roster.
func forging(k *cert.CertifiedCheckpoint, forged *ledger.Ledger) network {
	return func(seat int, m wire.Message) wire.Message {
		switch m := m.(type) {
		case *wire.Checkpoint:
			return &wire.Checkpoint{Certified: k}
		case *wire.Rosters:
			return &wire.Rosters{ID: m.ID}
		case *wire.Pages:
			if forged != nil {
				return forged.Pages(&wire.GetPages{ID: m.ID, Count: 1, Size: 1})
			}
		}
		return m
	}
}

// deceived returns a stage whose mirror has stored a ledger that seat 0 and two retired keys have made up, and the record that is true.
func deceived(t *testing.T) (*stage, *record.Record) {
	s := newStage(t)
	truth, keys, thief := s.claim(), slices.Clone(s.cluster.Keys), record.GenerateKey()
	forged := must(ledger.Open(faultfs.NewMemory(), cert.NewVerifier(s.cluster.Genesis), 0))
	stolen := must(record.Content{Name: name, Version: 1, Owner: record.Sole(thief.Public())}.Sign(s.cluster.Genesis.ID(), nil, thief))
	u := must(forged.Prepare([]*record.Record{stolen}))
	must(0, forged.Commit(u, s.certify(u.Checkpoint, keys).Certificate))
	s.start(forging(forged.Checkpoint(), forged).only(0))
	time.Sleep(5 * time.Second)
	s.keepPeeking(time.Second, "the test has failed to deceive the mirror", showsName)
	s.stop()
	owner := s.cluster.Client()
	s.cluster.Rekey(t.Context(), owner, 1)
	s.cluster.Rekey(t.Context(), owner, 2)
	return s, truth
}

func TestAMirrorShowsNothingForgedOnceItHasHeardOneHonestOperator(t *testing.T) {
	for name, meanwhile := range map[string]func(*stage){
		"after changes of key": func(*stage) {},
		"after a rescue":       func(s *stage) { s.cluster.Rescue(1, 2, 3) },
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				s, truth := deceived(t)
				meanwhile(s)
				s.start(network(pageless).only(3))
				time.Sleep(time.Second)
				s.keepPeeking(time.Minute, "the mirror knows those keys to be retired, and shows what they signed", refused)
				s.use(network(faithful).only(3))
				time.Sleep(time.Minute)
				s.keepPeeking(time.Second, "the mirror has not recovered", func(a *wire.Answer) bool {
					return showsName(a) && a.Items[0].Record.Digest() == truth.Digest()
				})
			})
		})
	}
}

// The first to answer may show a checkpoint that cannot follow the mirror's own, or that its pages do not bear out. If the mirror stopped
// for that, it would never run for long enough to hear that the signers are retired.
func TestAMirrorOutlivesAForgeryThatItsLedgerRejects(t *testing.T) {
	for name, forge := range map[string]func(*cert.Checkpoint){
		"fewer pages":  func(k *cert.Checkpoint) { k.Pages = 0 },
		"other pages":  func(k *cert.Checkpoint) { k.LogRoot[0]++ },
		"a false root": func(k *cert.Checkpoint) { k.Root[0]++ },
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				s := newStage(t)
				keys, owner := slices.Clone(s.cluster.Keys), s.cluster.Client()
				s.claim()
				s.start(faithful)
				time.Sleep(10 * time.Second)
				forged := s.peek().Checkpoint.Checkpoint
				s.stop()
				s.cluster.Rekey(t.Context(), owner, 1)
				s.cluster.Rekey(t.Context(), owner, 2)

				forged.Number += 1000
				forge(&forged)
				s.eclipsed.Store(true)
				s.start(forging(s.certify(forged, keys), nil))
				time.Sleep(time.Second)
				s.eclipsed.Store(false)
				s.use(faithful)
				time.Sleep(30 * time.Second)
				if err := s.health.Load().(mirror.Health).Proving(); err != nil || !showsName(s.peek()) {
					t.Errorf("the mirror has not recovered: %v", err)
				}
			})
		})
	}
}

func TestAMirrorHearsOfChangesOfRosterFromItsUpstream(t *testing.T) {
	simulate(t, func(t *testing.T) {
		s, _ := deceived(t)
		honest := &stage{T: t, cluster: s.cluster, disk: faultfs.NewMemory()}
		honest.start(faithful)
		s.upstreams = []string{honest.addr}
		s.eclipsed.Store(true)
		s.start(cutOff)
		time.Sleep(10 * time.Second)
		s.keepPeeking(time.Second, "the mirror still shows what retired keys have signed", refused)
	})
}

// A load balancer asks whether a mirror is serving. If an outage changed that, nobody could read what is certified.
func TestInAnOutageAMirrorIsServingButNotProving(t *testing.T) {
	for name, outage := range map[string]func(*stage){
		"operators stop":        func(s *stage) { s.cluster.Stop(0, 1, 2, 3) },
		"operators fall silent": func(s *stage) { s.use(cutOff) },
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				s := newStage(t)
				s.claim()
				s.start(faithful)
				time.Sleep(10 * time.Second)
				health := s.health.Load().(mirror.Health)
				if err := health.Proving(); err != nil {
					t.Fatal(err)
				}
				outage(s)
				s.keepPeeking(time.Minute, "the mirror is out of service", func(a *wire.Answer) bool { return showsName(a) && health.Serving() == nil })
				if health.Proving() == nil {
					t.Error("the mirror says that it can prove lookups fresh")
				}
			})
		})
	}
}

// A forged change of roster may have the version of the true one, and then nothing that comes after it shows it up.
func TestAMirrorComparesItsChangesOfRosterWithItsUpstreams(t *testing.T) {
	simulate(t, func(t *testing.T) {
		s := newStage(t)
		id, first, owner := s.cluster.Genesis.ID(), s.cluster.Genesis.Roster, s.cluster.Client()
		for range 2 {
			present := owner.Verifier().Roster()
			must(owner.ChangeRoster(t.Context(), must(must(present.Amend(present.Rules)).Sign(id, present.Record, s.cluster.OfflineKeys...))))
			time.Sleep(3 * time.Second)
		}
		var branch []*cert.Certified
		for present := first; len(branch) < 2; {
			present = must(present.Rescue(present.Operators))
			rescue := &cert.Rescue{Restarts: []cert.Restart{{Checkpoint: cert.Checkpoint{Number: 1 << 50}}}}
			for key := range first.Size().Quorum() {
				rescue.Shares = append(rescue.Shares, record.OwnerSignature{Key: key, Signature: s.cluster.OfflineKeys[key].Sign(rescue.Message(id, present.Record))})
			}
			branch = append(branch, &cert.Certified{Record: present.Record, Rescue: rescue})
		}
		honest := &stage{T: t, cluster: s.cluster, disk: faultfs.NewMemory()}
		honest.start(faithful)
		time.Sleep(5 * time.Second)

		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		err := mirror.Run(ctx, mirror.Config{
			Genesis: s.cluster.Genesis, FS: func(int) disk.FS { return s.disk }, Listener: s.cluster.Listen(), Limits: admit.Default(),
			Changes: branch, Upstreams: []string{honest.addr}, Dial: func(ctx context.Context, addr string) (net.Conn, error) {
				if addr != honest.addr {
					return nil, errors.New("unreachable")
				}
				return s.cluster.Dial(ctx, addr)
			},
		})
		if !errors.Is(err, cert.ErrForked) {
			t.Errorf("beside an honest upstream it keeps to the forged branch: %v", err)
		}
	})
}
