package gang

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/lab/check"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/lab/liar"
	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

const (
	victimName = "victim.ark"
	patience   = time.Minute // on the simulated clock, as all times here are
)

var ownerKey = record.KeyFromSeed([32]byte{1, 9})

// A play says who attacks whom.
type play struct {
	operators  int
	liars      []int // If there are none, the mob attacks alone.
	behaviours []string
	teach      func(*Member)         // may add a trick
	convicts   bool                  // the gang leaves evidence on purpose
	amend      func(*inproc.Options) // may change the cluster
}

// A stage is real operators under the default limits, the gang, and a witness of all that reaches the honest.
type stage struct {
	*inproc.Cluster
	play
	t       *testing.T
	members []*Member
	checker *check.Checker
	began   time.Time
	mob     atomic.Int64 // open connections
	rivals  sync.Map     // the names that the gang has claimed

	mu      sync.Mutex
	seen    map[string]bool // as the witness describes it
	said    map[utterance]record.Digest
	batches map[[3]uint64]record.Digest // by seat, epoch and number
}

// An utterance is a subject on which a seat may say only one thing.
type utterance struct {
	seat  int
	epoch uint64
	cert.Entry
}

func newStage(t *testing.T, p play) *stage {
	s := &stage{play: p, t: t, began: time.Now(), seen: map[string]bool{}, said: map[utterance]record.Digest{}, batches: map[[3]uint64]record.Digest{}}
	limits, rules := admit.Default(), roster.DefaultRules()
	limits.Trusted = []netip.Prefix{netip.MustParsePrefix("127.0.0.1/32")}
	rules.ClaimBytes = 100_000 // The moves fill whole lanes.
	wrap := func(c *inproc.Cluster, server inproc.Server) func(transport.Conn) transport.Conn {
		if s.members == nil { // before any operator runs
			s.recruit(c)
		}
		if place := slices.Index(p.liars, server.Seat); place >= 0 {
			return s.members[place].Wrap
		}
		return func(conn transport.Conn) transport.Conn { return witness{conn, s} }
	}
	options := inproc.Options{Operators: p.operators, Limits: &limits, Rules: &rules, Wrap: wrap, Liars: p.liars}
	if p.amend != nil {
		p.amend(&options)
	}
	s.Cluster = inproc.StartSimulated(t, options)
	s.checker = check.New(check.Config{Registry: s.Genesis.ID()})
	t.Cleanup(s.callOff)
	return s
}

func (s *stage) recruit(c *inproc.Cluster) {
	cfg := Config{Config: liar.Config{Genesis: c.Genesis, Seat: -1, Behaviours: s.behaviours}, Members: len(s.liars), Victims: []string{victimName}}
	cfg.OnClaim = func(r *record.Record) {
		s.checker.Submitted(r.Name, check.Digest(r.Digest()))
		s.rivals.Store(r.Name, true)
	}
	cfg.Gang = map[int]record.PrivateKey{}
	for _, seat := range s.liars {
		cfg.Gang[seat] = c.Keys[seat]
	}
	for cfg.Place = range max(len(s.liars), 1) {
		if len(s.liars) > 0 {
			cfg.Seat = s.liars[cfg.Place]
			cfg.Key = c.Keys[cfg.Seat]
		}
		cfg.Mob = []transport.DialFunc{s.counted(c.DialFrom(byte(2 * cfg.Place))), s.counted(c.DialFrom(byte(2*cfg.Place + 1)))}
		member := must(New(cfg))
		if s.teach != nil {
			s.teach(member)
		}
		s.members = append(s.members, member)
	}
}

func (s *stage) attack() {
	for _, m := range s.members {
		m.Start(s.t.Context())
	}
}

func (s *stage) callOff() {
	for _, m := range s.members {
		m.Stop()
	}
}

func (s *stage) counted(dial transport.DialFunc) transport.DialFunc {
	return func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := dial(ctx, addr)
		if err != nil {
			return nil, err
		}
		s.mob.Add(1)
		return countedConn{conn, sync.OnceFunc(func() { s.mob.Add(-1) })}, nil
	}
}

type countedConn struct {
	net.Conn
	closed func()
}

func (c countedConn) Close() error {
	c.closed()
	return c.Conn.Close()
}

func (s *stage) isHonest(addr string) bool {
	return !slices.ContainsFunc(s.liars, func(seat int) bool { return s.Genesis.Roster.Operators[seat].Addrs[0] == addr })
}

// neighbour returns a client to which the liars are the nearest seats. If it is waylaid, its claims reach the honest 2 s late.
func (s *stage) neighbour(waylaid bool) *client.Client {
	return s.ClientWith(client.Config{Dial: Waylay(s.nearLiars, func(addr string) bool { return waylaid && s.isHonest(addr) })})
}

func (s *stage) nearLiars(ctx context.Context, addr string) (net.Conn, error) {
	if s.isHonest(addr) {
		sleep(ctx, 100*time.Millisecond)
	}
	return s.Dial(ctx, addr)
}

// A witness stands on an honest operator's connection.
type witness struct {
	transport.Conn
	stage *stage
}

func (w witness) Recv() (wire.Message, error) {
	m, err := w.Conn.Recv()
	s := w.stage
	s.mu.Lock()
	defer s.mu.Unlock()
	_, isNewView := m.(*wire.NewView)
	s.see("new view", isNewView)
	if strings.HasPrefix(w.Remote().Addr.String(), "127.0.1.") {
		s.noteMob(m)
	} else if seat, _ := s.members[0].roster().Seat(w.Remote().Key); slices.Contains(s.liars, seat) {
		s.noteSeat(m)
	}
	return m, err
}

func (s *stage) see(deed string, done bool) { s.seen[deed] = s.seen[deed] || done }

func (s *stage) noteMob(m wire.Message) {
	switch m := m.(type) {
	case *wire.Submit:
		s.see("land", len(m.Envelopes) > 0)
		s.see("jam", len(m.Updates) > 0 && must(record.Parse(m.Updates[0])).Name == victimName)
	case *wire.Watch:
		s.see("watch", true)
	case *wire.Ask:
		s.see("ask", true)
	}
	s.see("squat", s.mob.Load() > 500)
}

func (s *stage) noteSeat(m wire.Message) {
	switch m := m.(type) {
	case *wire.Bundle:
		s.see("made-up claims", m.Number >= madeUp && len(m.Envelopes) > 0)
		s.see("stolen updates", m.Number >= madeUp && len(m.Updates) > 0)
		s.see("own shares only", m.Number >= madeUp && len(m.Envelopes) > 0 && m.Envelopes[0].Check(s.Genesis.Roster.Size()) != nil)
	case *wire.Shares:
		s.see("false shares", len(m.Column) > 0 && slices.Min(m.Column) == falseShareByte)
	case *wire.Copy:
		s.see("refused copy", m.Bundle == nil)
	case *wire.Statement:
		s.see("muddle", len(m.Exceptions) > 0 && m.Exceptions[0].Version > 1000)
	case *wire.Heartbeat:
		s.see("churn", m.Rejoin != nil)
		s.see("nag", m.Missed >= m.Serial && m.Serial > 10)
	case *wire.Batch:
		s.noteSaid(m.Header, m.Entries...)
	case *wire.Reports:
		s.noteReports(m.Reports)
	case *wire.Proposal:
		s.noteReports(m.Block.Reports)
	case *wire.Leave:
		s.noteSaid(m.Member.Header, m.Entry())
	case *wire.NewView:
		s.noteQuorum(m.Complaints)
	case *wire.Checkpoint:
		s.noteQuorum(m.Certified.Certificate)
	case *wire.Blocks:
		s.noteQuorum(m.Decision)
	}
}

func (s *stage) noteReports(reports []*wire.Report) {
	for _, r := range reports {
		s.noteSaid(r.Member.Header, r.Entry())
		s.see("litter", len(r.Receipts) > 20 && r.Receipts[20].Bundle.Count == wire.MaxBundle)
	}
}

func (s *stage) noteQuorum(q *cert.Quorum) {
	for i := 0; q != nil && i < len(q.Members); i++ {
		s.noteSaid(q.Members[i].Header, q.Entry)
	}
}

// noteSaid holds all that a seat signs against all that it has signed before, which no single operator does.
func (s *stage) noteSaid(h *cert.Header, entries ...cert.Entry) {
	number := [3]uint64{uint64(h.Seat), h.Epoch, h.Number}
	if before, ok := s.batches[number]; ok && before != h.Root {
		s.t.Errorf("evidence: two batches of seat %d have the number %d", h.Seat, h.Number)
	}
	s.batches[number] = h.Root
	for _, e := range entries {
		u := utterance{h.Seat, h.Epoch, e}
		u.Digest = record.Digest{}
		if before, ok := s.said[u]; ok && before != e.Digest && !s.convicts {
			s.t.Errorf("evidence: seat %d has signed %v number %d twice", h.Seat, e.Kind, e.Number)
		}
		s.said[u] = e.Digest
	}
}

func (s *stage) hasSeen(deed string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.seen[deed]
}

func (s *stage) claim(name string) *record.Record {
	return must(record.Content{Name: name, Version: 1, Owner: record.Sole(ownerKey.Public())}.Sign(s.Genesis.ID(), nil, ownerKey))
}

func (s *stage) update(prev *record.Record) *record.Record {
	return must(prev.Next().Sign(s.Genesis.ID(), prev, ownerKey))
}

// write submits a record, and returns the one that has its slot, or nil if ctx ends first. It then looks the name up, and gives
// the checker both results.
func (s *stage) write(ctx context.Context, c *client.Client, prev, r *record.Record) *record.Record {
	s.checker.Submitted(r.Name, check.Digest(r.Digest()))
	op := &check.Op{Op: check.Write, Name: r.Name, Start: time.Since(s.began), Sent: check.Digest(r.Digest()), Outcome: check.Unknown}
	var winner *record.Record
	for ; winner == nil && ctx.Err() == nil; sleep(ctx, 50*time.Millisecond) {
		outcome, err := c.SaveAfter(ctx, prev, r)
		if lost, ok := errors.AsType[*client.LostError](err); ok {
			winner = lost.Certified.Record
		} else if err == nil {
			winner = outcome.Certified.Record
		}
	}
	if op.End = time.Since(s.began); winner != nil {
		op.Got(winner)
	}
	if s.checker.Add(op); winner == nil {
		return nil
	}
	op = &check.Op{Op: check.Lookup, Name: r.Name, Start: time.Since(s.began)}
	if result, err := c.Lookup(ctx, r.Name); err == nil {
		op.Got(result.Record)
		op.End = time.Since(s.began)
		s.checker.Add(op)
	}
	return winner
}

// save fails the test unless a record wins its slot within some time.
func (s *stage) save(within time.Duration, c *client.Client, prev, r *record.Record) *record.Record {
	ctx, cancel := context.WithTimeout(s.t.Context(), within)
	defer cancel()
	if winner := s.write(ctx, c, prev, r); winner == nil {
		s.t.Errorf("%s version %d had no outcome in %v", r.Name, r.Version, within)
	} else if winner.AsSigned().Digest() != r.AsSigned().Digest() {
		s.t.Errorf("%s version %d was stolen", r.Name, r.Version)
	} else {
		return winner
	}
	return r
}

func (s *stage) await(what string, done func() bool) {
	s.t.Helper()
	for limit := time.Now().Add(patience); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(limit) {
			s.t.Errorf("never seen: %s", what)
			return
		}
	}
}

// judge fails the test if a promise has been broken, or anyone convicted.
func (s *stage) judge() {
	if cases, _ := s.Client().Evidence(s.t.Context()); len(cases) > 0 {
		s.t.Errorf("the operators hold evidence: %v", cases)
	}
	s.checker.Finish()
	if count, examples := s.checker.Violations(); count > 0 {
		s.t.Errorf("violations: %q", examples)
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
