package mirror_test

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/record"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// A reader talks to the cluster's first mirror alone, so that no other server can cover for it.
type reader struct {
	*testing.T
	transport.Conn
	cluster  *inproc.Cluster
	verifier *cert.Verifier
	lastID   uint64
}

// simulate runs a test on a simulated clock. A mirror gives up on a question, and rations its readers, by the clock, so on
// the real one these tests would judge the machine's speed.
func simulate(t *testing.T, test func(*testing.T)) {
	t.Parallel()
	synctest.Test(t, test)
}

func start(t *testing.T, options inproc.Options) *reader {
	options.Mirrors = 1
	cluster := inproc.StartSimulated(t, options)
	conn := must(transport.Dialer{Registry: cluster.Genesis.ID(), TCP: cluster.Dial}.Dial(t.Context(), cluster.Genesis.Mirrors[0], 0, record.PublicKey{}))
	timeout := time.AfterFunc(40*time.Second, func() { conn.Close() })
	t.Cleanup(func() { timeout.Stop(); conn.Close() })
	return &reader{T: t, Conn: conn, cluster: cluster, verifier: cert.NewVerifier(cluster.Genesis)}
}

func (r *reader) claim(name string) {
	key := record.GenerateKey()
	must(r.cluster.Client().Claim(r.Context(), name, record.Sole(key.Public()), nil, key))
}

// ask returns the verified answers for names, and the refusal that ended them if there was one.
func (r *reader) ask(names ...string) (answers []*wire.Answer, refusal *wire.Refusal) {
	var hashes []record.NameHash
	for _, name := range names {
		hashes = append(hashes, record.HashName(name))
	}
	return r.askHashes(hashes...)
}

func (r *reader) askHashes(names ...record.NameHash) (answers []*wire.Answer, refusal *wire.Refusal) {
	r.lastID++
	ask := &wire.Ask{ID: r.lastID, Ask: cert.Ask{Names: names}}
	r.Send(ask)
	for open := len(names); open > 0; {
		switch m := must(r.Recv()).(type) {
		case *wire.Refusal:
			return answers, m
		case *wire.Answer:
			reading := must(r.verifier.Answer(&ask.Ask, &m.Answer))
			for i := range m.Items {
				must(reading.Fresh(&m.Items[i]))
			}
			answers, open = append(answers, m), open-len(m.Items)
		}
	}
	return answers, nil
}

// A filter changes what a server sends, or drops it by returning nil.
type filter struct {
	transport.Conn
	edit func(wire.Message) wire.Message
}

func (f *filter) Send(m wire.Message) {
	if m = f.edit(m); m != nil {
		f.Conn.Send(m)
	}
}

func filtered(edit func(*inproc.Cluster, inproc.Server, wire.Message) wire.Message) func(*inproc.Cluster, inproc.Server) func(transport.Conn) transport.Conn {
	return func(c *inproc.Cluster, s inproc.Server) func(transport.Conn) transport.Conn {
		return func(conn transport.Conn) transport.Conn {
			return &filter{conn, func(m wire.Message) wire.Message { return edit(c, s, m) }}
		}
	}
}

func TestAMirrorThatIsBehindFetchesWhatStatementsDemand(t *testing.T) {
	simulate(t, func(t *testing.T) {
		r := start(t, inproc.Options{Wrap: filtered(func(_ *inproc.Cluster, s inproc.Server, m wire.Message) wire.Message {
			if _, ok := m.(*wire.GetPages); ok && s.Mirror == 0 {
				return nil // its ledger stays at checkpoint 0
			}
			return m
		})})
		r.claim("new.ark")
		// First the operators have the record's own certificate, and later only a path to a checkpoint.
		for _, name := range []string{"new.ark", "old.ark"} {
			if name == "old.ark" {
				r.claim(name)
				awaitCheckpointed(r, name)
			}
			answers, refusal := r.ask("free.ark", name)
			if refusal != nil || !slices.ContainsFunc(answers, func(a *wire.Answer) bool { return a.Items[len(a.Items)-1].Record != nil }) {
				t.Fatalf("%s: %+v, %+v", name, answers, refusal)
			}
		}
	})
}

// Nobody has two names whose hashes share a prefix, but a reader may ask for any hash.
func TestASharedPrefixHoldsUpOnlyTheNameThatSharesIt(t *testing.T) {
	t.Run("if operators say which name is behind it", func(t *testing.T) { askForATwin(t, false) })
	t.Run("if they name the twin too", func(t *testing.T) { askForATwin(t, true) })
}

func askForATwin(t *testing.T, twinIsNamed bool) {
	simulate(t, func(t *testing.T) {
		var behind atomic.Bool
		var watched atomic.Int64
		behind.Store(true)
		name := record.HashName("a.ark")
		twin := name
		twin[len(cert.Prefix{})]++
		r := start(t, inproc.Options{Wrap: filtered(func(_ *inproc.Cluster, s inproc.Server, m wire.Message) wire.Message {
			switch m := m.(type) {
			case *wire.GetPages:
				if s.Mirror == 0 && behind.Load() {
					return nil
				}
			case *wire.Statement:
				if twinIsNamed && slices.Contains(m.Behind, name) {
					misleading := *m
					misleading.Behind = append(slices.Clone(m.Behind), twin)
					return &misleading
				}
			case *wire.Watch:
				watched.Add(int64(len(slices.DeleteFunc(slices.Clone(m.Slots), func(s record.Slot) bool { return s.Name != twin }))))
			}
			return m
		})})
		r.claim("a.ark")
		for range 3 {
			answers, refusal := r.askHashes(append(slices.Repeat([]record.NameHash{twin}, 1000), name)...)
			if len(answers) != 1 || len(answers[0].Items) != 1 || answers[0].Items[0].Version() != 1 || refusal == nil || refusal.Reason != wire.NotReady {
				t.Fatalf("%+v, %+v", answers, refusal)
			}
			// No operator is asked for the certificate that does not exist, or each once at most if the mirror is misled.
			if n := watched.Swap(0); (n > 0) != twinIsNamed || n > int64(r.verifier.Size()) {
				t.Fatalf("it was watched %d times", n)
			}
		}
		// The operators are still heard, and still asked for certificates.
		r.claim("b.ark")
		if answers, refusal := r.ask("b.ark"); refusal != nil || answers[0].Items[0].Version() != 1 {
			t.Fatalf("%+v, %+v", answers, refusal)
		}
		behind.Store(false)
		for {
			if answers, refusal := r.askHashes(twin); refusal == nil {
				if answers[0].Items[0].Record != nil {
					t.Fatalf("%+v", answers[0])
				}
				return
			}
		}
	})
}

func awaitCheckpointed(r *reader, name string) {
	for c := r.cluster.Client(); must(c.Lookup(r.Context(), name)).Certified().Certificate != nil; {
		time.Sleep(20 * time.Millisecond)
	}
}

func TestALiarsStatementOnlyTakesItOutOfTheQuorum(t *testing.T) {
	t.Parallel()
	names := make([]string, 2000)
	for i := range names {
		names[i] = fmt.Sprintf("name-%d.ark", i)
	}
	var invented atomic.Uint64
	for lie, edit := range map[string]func(*cert.Statement){
		"a future checkpoint":   func(s *cert.Statement) { s.Checkpoint = 1 << 40 },
		"another question":      func(s *cert.Statement) { s.Question[0]++ },
		"another seat":          func(s *cert.Statement) { s.Seat = 1 },
		"a future roster":       func(s *cert.Statement) { s.Roster = 9 },
		"a bad signature":       func(s *cert.Statement) { s.Signature[0]++ },
		"a name that is absent": func(s *cert.Statement) { s.Exceptions = []cert.Exception{{Ask: 7, Position: 4000, Version: 1}} },
		"all others are void":   func(s *cert.Statement) { s.SetHolders(&cert.Holders{0, 9, 9, 9}) },
		"one other is void":     func(s *cert.Statement) { s.SetHolders(&cert.Holders{2: 9}); s.Checkpoint = 1 << 40 },
		"new exceptions each time": func(s *cert.Statement) {
			for i := range names {
				s.Exceptions = append(s.Exceptions, cert.Exception{Position: i, Version: invented.Add(1)})
			}
		},
	} {
		t.Run(lie, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				var watched atomic.Int64
				r := start(t, inproc.Options{Wrap: filtered(func(c *inproc.Cluster, s inproc.Server, m wire.Message) wire.Message {
					switch m := m.(type) {
					case *wire.Watch:
						watched.Add(int64(len(m.Slots)))
					case *wire.Statement:
						if s.Seat == 0 {
							forged := *m
							edit(&forged.Statement)
							if forged.Signature == m.Signature {
								forged.Signature = c.Keys[0].Sign(forged.Message(c.Genesis.ID()))
							}
							return &forged
						}
						time.Sleep(10 * time.Millisecond) // the liar is heard first
					}
					return m
				})})
				began := time.Now()
				for range 20 {
					answers, refusal := r.ask(names...)
					for _, a := range answers {
						if len(a.Statements) != 3 || slices.ContainsFunc(a.Statements, func(s *cert.Statement) bool { return s.Seat == 0 }) {
							t.Fatalf("statements: %+v", a.Statements)
						}
					}
					if refusal != nil {
						t.Fatalf("%+v", refusal)
					}
				}
				// 256 wants in each 3 s, each asked of the liar and two more.
				if limit := 3 * 256 * int64(1+time.Since(began)/(3*time.Second)); watched.Load() > limit {
					t.Fatalf("%d slots were watched, more than %d", watched.Load(), limit)
				}
			})
		})
	}
}

func TestRefusals(t *testing.T) {
	simulate(t, func(t *testing.T) {
		limits := admit.Default()
		limits.Lookups = 50
		var mute atomic.Bool
		r := start(t, inproc.Options{Shards: 2, Limits: &limits, Wrap: filtered(func(_ *inproc.Cluster, s inproc.Server, m wire.Message) wire.Message {
			if _, ok := m.(*wire.Statement); ok && s.Seat < 2 && mute.Load() {
				return nil
			}
			return m
		})})
		var inShard [2]string
		for i := 0; inShard[0] == "" || inShard[1] == ""; i++ {
			name := fmt.Sprintf("name-%d.ark", i)
			inShard[record.HashName(name).Shard(2)] = name
		}
		want := func(reason wire.Reason, names ...string) {
			t.Helper()
			if _, m := r.ask(names...); m == nil || m.Reason != reason || (m.RetryMS > 0) != reason.Temporary() {
				t.Fatalf("got %+v, want %v", m, reason.Err())
			}
		}
		want(wire.WrongShard, inShard[1])
		want(wire.Overloaded, slices.Repeat(inShard[:1], 51)...)
		mute.Store(true)
		want(wire.NotReady, inShard[0])
		mute.Store(false)
		if _, m := r.ask(inShard[0]); m != nil {
			t.Fatalf("%+v", m)
		}
	})
}

func TestAMirrorCanBeFollowedInTurn(t *testing.T) {
	simulate(t, func(t *testing.T) {
		r := start(t, inproc.Options{})
		r.Send(&wire.Follow{})
		r.claim("a.ark")
		var k *cert.CertifiedCheckpoint
		for k == nil || k.Names == 0 {
			k = must(r.Recv()).(*wire.Checkpoint).Certified
		}
		if err := r.verifier.Checkpoint(k, 0); err != nil {
			t.Fatal(err)
		}
		r.Send(&wire.GetPages{ID: 1, Count: k.Pages, Size: k.Pages})
		must(ledger.Verify(&k.Checkpoint, 0, must(r.Recv()).(*wire.Pages)))
	})
}

// An idle registry still certifies checkpoints. A mirror must keep up with them without fetching anything, and answer from them.
func TestAMirrorFollowsAnIdleRegistry(t *testing.T) {
	simulate(t, func(t *testing.T) {
		r := start(t, inproc.Options{})
		r.claim("a.ark")
		status := func() *wire.Status {
			r.Send(&wire.GetStatus{})
			return must(r.Recv()).(*wire.Status)
		}
		first := status()
		for ; first.Checkpoint.Names == 0; first = status() {
			time.Sleep(100 * time.Millisecond)
		}
		for now := first; now.Checkpoint.Number < first.Checkpoint.Number+20; time.Sleep(70 * time.Millisecond) {
			now = status()
			if now.State != wire.Live || now.BytesFetched != first.BytesFetched || now.Checkpoint.Pages != first.Checkpoint.Pages {
				t.Fatalf("it is %v at checkpoint %d, and has fetched %d bytes", now.State, now.Checkpoint.Number, now.BytesFetched)
			}
			if _, refusal := r.ask("a.ark", "free.ark"); refusal != nil {
				t.Fatalf("at checkpoint %d: %+v", now.Checkpoint.Number, refusal)
			}
		}
	})
}

func TestWithNoOperatorToSpareAStalledConnectionDoesNotHoldALookupUp(t *testing.T) {
	simulate(t, func(t *testing.T) {
		var stalled, twice atomic.Bool
		var first atomic.Pointer[transport.Conn]
		r := start(t, inproc.Options{Certified: true, Wrap: func(_ *inproc.Cluster, s inproc.Server) func(transport.Conn) transport.Conn {
			return func(conn transport.Conn) transport.Conn {
				return &filter{conn, func(m wire.Message) wire.Message {
					if _, ok := m.(*wire.Statement); !ok || s.Seat > 1 {
						return m
					}
					if s.Seat == 0 { // it is silent, and seat 1 is far away
						return nil
					}
					first.CompareAndSwap(nil, &conn)
					if first.Load() != &conn {
						twice.Store(true)
					} else if stalled.Load() {
						return nil
					}
					time.AfterFunc(150*time.Millisecond, func() { conn.Send(m) })
					return nil
				}}
			}
		}})
		for !twice.Load() {
			r.ask("a.ark")
		}
		stalled.Store(true)
		if _, refusal := r.ask("a.ark"); refusal != nil {
			t.Fatalf("%+v", refusal)
		}
	})
}

// A far connection sends each question late, and notes the number of the last.
type far struct {
	transport.Conn
	last *atomic.Uint64
}

func (c far) Send(m wire.Message) {
	if q, ok := m.(*wire.Question); ok {
		c.last.Store(q.ID)
		time.AfterFunc(160*time.Millisecond, func() { c.Conn.Send(m) })
		return
	}
	c.Conn.Send(m)
}

func TestAFarMirrorGathersAsksThatComeOneByOne(t *testing.T) {
	simulate(t, func(t *testing.T) {
		var questions atomic.Uint64
		r := start(t, inproc.Options{Wrap: func(*inproc.Cluster, inproc.Server) func(transport.Conn) transport.Conn {
			return func(conn transport.Conn) transport.Conn { return far{conn, &questions} }
		}})
		for _, refusal := r.ask("a.ark"); refusal != nil; _, refusal = r.ask("a.ark") {
			time.Sleep(20 * time.Millisecond)
		}
		const asks = 100
		before := questions.Load()
		for i := range uint64(asks) {
			r.Send(&wire.Ask{ID: 1000 + i, Ask: cert.Ask{Names: []record.NameHash{{}}}})
			time.Sleep(4 * time.Millisecond)
		}
		for range asks {
			if m, ok := must(r.Recv()).(*wire.Refusal); ok {
				t.Fatal(m.Reason)
			}
		}
		if asked := questions.Load() - before; asked > asks/4 {
			t.Errorf("%d asks made %d questions", asks, asked)
		}
	})
}

// The mirror has a large record, and never gets the next version, so each lookup waits with the old one in hand.
func TestRecordsThatWaitForAWriteAreBounded(t *testing.T) {
	simulate(t, func(t *testing.T) {
		var cut atomic.Bool
		r := start(t, inproc.Options{Wrap: filtered(func(_ *inproc.Cluster, s inproc.Server, m wire.Message) wire.Message {
			switch m.(type) {
			case *wire.GetPages, *wire.Watch:
				if s.Mirror == 0 && cut.Load() {
					return nil
				}
			}
			return m
		})})
		key, c := record.GenerateKey(), r.cluster.Client()
		first := must(c.Claim(t.Context(), "a.ark", record.Sole(key.Public()), make([]byte, record.MaxData), key)).Certified.Record
		time.Sleep(10 * time.Second)
		cut.Store(true)
		must(c.Set(t.Context(), first, nil, key))
		const asks, fit = 6, 3 // Each holds a little over 16 MiB.
		for id := range uint64(asks) {
			r.Send(&wire.Ask{ID: 1 + id, Ask: cert.Ask{Names: slices.Repeat([]record.NameHash{first.Slot().Name}, cert.MaxQuestion)}})
			time.Sleep(200 * time.Millisecond)
		}
		reasons := map[wire.Reason]int{}
		for range asks {
			reasons[must(r.Recv()).(*wire.Refusal).Reason]++
		}
		if reasons[wire.NotReady] != fit || reasons[wire.Overloaded] != asks-fit {
			t.Errorf("the asks were refused for %v", reasons)
		}
	})
}
