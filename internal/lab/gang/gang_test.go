package gang

import (
	"context"
	"errors"
	"fmt"
	"net"
	"runtime"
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
)

// These tests check that each aim acts, that it leaves no evidence, and that the registry stays safe. They do not check that
// an attack succeeds: a better protocol must be able to beat it.

const (
	liarSeat   = 3
	victimName = "victim.ark"
	patience   = 2 * time.Minute
)

var ownerKey, friendKey = record.KeyFromSeed([32]byte{1, 9}), record.KeyFromSeed([32]byte{2, 9})

// A stage is four real operators under the default limits, a member of the gang, and a witness of all that reaches the honest.
type stage struct {
	*inproc.Cluster
	t       *testing.T
	member  *Member
	checker *check.Checker
	began   time.Time
	mob     atomic.Int64 // open connections

	mu      sync.Mutex
	seen    map[string]bool // as the witness describes what it has seen
	said    map[utterance]record.Digest
	batches map[[2]uint64]record.Signature // by incarnation and number
}

// An utterance is something that a seat may say only once.
type utterance struct {
	kind        cert.Kind
	round       uint32
	slot        record.Slot
	incarnation uint64
}

func newStage(t *testing.T, seated bool, aim string) *stage {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux answers at every loopback address")
	}
	s := &stage{t: t, began: time.Now(), seen: map[string]bool{}, said: map[utterance]record.Digest{}, batches: map[[2]uint64]record.Signature{}}
	limits := admit.Default()
	s.Cluster = inproc.Start(t, inproc.Options{Limits: &limits, Wrap: func(c *inproc.Cluster, server inproc.Server) func(transport.Conn) transport.Conn {
		if s.member == nil { // before any operator runs
			s.recruit(c, seated, aim)
		}
		if server.Seat == liarSeat && seated {
			return s.member.Wrap
		}
		return func(conn transport.Conn) transport.Conn { return witness{conn, s, seated} }
	}})
	s.checker = check.New(check.Config{Registry: s.Genesis.ID()})
	return s
}

func (s *stage) recruit(c *inproc.Cluster, seated bool, aim string) {
	cfg := Config{Config: liar.Config{Genesis: c.Genesis, Seat: -1, Behaviours: []string{aim}}, Victims: []string{victimName}}
	if seated {
		cfg.Seat, cfg.Key = liarSeat, c.Keys[liarSeat]
	}
	cfg.OnClaim = func(r *record.Record) { s.checker.Submitted(r.Name, check.Digest(r.Digest())) }
	cfg.Friend = func(name string) *record.Record {
		if !strings.HasPrefix(name, "race-") {
			return nil
		}
		return s.claim(name, friendKey)
	}
	for i := range byte(2) {
		cfg.Mob = append(cfg.Mob, s.dialFrom(net.IPv4(127, 9, i, 1)))
	}
	var err error
	if s.member, err = New(cfg); err != nil {
		s.t.Fatal(err)
	}
}

func (s *stage) dialFrom(ip net.IP) transport.DialFunc {
	return func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: ip}}).DialContext(ctx, "tcp", addr)
		if err != nil {
			return nil, err
		}
		s.mob.Add(1)
		return counted{conn, sync.OnceFunc(func() { s.mob.Add(-1) })}, nil
	}
}

type counted struct {
	net.Conn
	closed func()
}

func (c counted) Close() error {
	c.closed()
	return c.Conn.Close()
}

// A witness stands on an honest operator's connection.
type witness struct {
	transport.Conn
	stage   *stage
	hasLiar bool
}

func (w witness) Recv() (wire.Message, error) {
	m, err := w.Conn.Recv()
	s := w.stage
	s.mu.Lock()
	defer s.mu.Unlock()
	if strings.HasPrefix(w.Remote().Addr.String(), "127.9.") {
		s.noteRecords("mob", m)
	} else if w.hasLiar && w.Remote().Key == s.member.cfg.Key.Public() {
		s.noteRecords("seat", m)
		s.noteEntries(m)
	}
	return m, err
}

func (s *stage) noteRecords(sender string, m wire.Message) {
	var records []*record.Record
	switch m := m.(type) {
	case *wire.Dossier:
		records = m.Records
	case *wire.Submit:
		for _, raw := range m.Records {
			if r, err := record.Parse(raw); err == nil {
				records = append(records, r)
			}
		}
	}
	for _, r := range records {
		kind, _, _ := strings.Cut(strings.TrimSuffix(r.Name, record.Suffix), "-")
		switch {
		case r.Owner.Equal(record.Sole(friendKey.Public())):
			s.seen[sender+" sends the friend's "+kind] = true
		case !r.Owner.Equal(record.Sole(ownerKey.Public())):
			s.seen[sender+" sends its own "+kind] = true
		}
	}
}

// noteEntries holds all that the liar signs against all that it has signed before, which no single operator does.
func (s *stage) noteEntries(m wire.Message) {
	note := func(h *cert.Header, entries ...cert.Entry) {
		if h.Seat != liarSeat {
			return
		}
		number := [2]uint64{h.Incarnation(), h.Number}
		if before, ok := s.batches[number]; ok && h.Number > 0 && before != h.Signature {
			s.t.Errorf("evidence: two batches have the number %d", h.Number)
		}
		s.batches[number] = h.Signature
		s.seen["complains"] = s.seen["complains"] || h.Suspects != 0 && h.Suspects == s.member.outcasts()
		s.seen["repeats itself"] = s.seen["repeats itself"] || len(entries) == cert.MaxEntries && entries[0] == entries[1]
		for _, e := range entries {
			u := utterance{e.Kind, e.Round, e.Slot, h.Incarnation()}
			if before, ok := s.said[u]; ok && before != e.Digest {
				s.t.Errorf("evidence: two %vs for %v in round %d", e.Kind, e.Slot, e.Round)
			}
			s.said[u] = e.Digest
			s.seen["is far ahead"] = s.seen["is far ahead"] || e.Round == farRound
		}
	}
	switch m := m.(type) {
	case *wire.Batch:
		note(m.Header, m.Entries...)
	case *wire.Dossier:
		for _, e := range slices.Concat(m.Entries, m.Grounds) {
			note(e.Header, e.Entry)
		}
		for _, q := range m.Quorums {
			for _, member := range q.Members {
				note(member.Header, q.Entry)
			}
		}
	}
}

func (s *stage) claim(name string, key record.PrivateKey) *record.Record {
	r, err := record.Content{Name: name, Version: 1, Owner: record.Sole(key.Public())}.Sign(s.Genesis.ID(), nil, key)
	if err != nil {
		s.t.Fatal(err)
	}
	return r
}

// write submits a record and then looks its name up, and gives the checker whatever comes back before ctx ends.
func (s *stage) write(ctx context.Context, c *client.Client, r *record.Record) {
	s.checker.Submitted(r.Name, check.Digest(r.Digest()))
	op := &check.Op{Op: check.Write, Name: r.Name, Start: time.Since(s.began), Sent: check.Digest(r.Digest()), Outcome: check.Unknown}
	if outcome, _ := c.Submit(ctx, r); outcome != nil {
		op.Got(outcome.Certified.Record)
	}
	op.End = time.Since(s.began)
	s.checker.Add(op)

	op = &check.Op{Op: check.Lookup, Name: r.Name, Start: time.Since(s.began), Outcome: check.Absent}
	result, err := c.Lookup(ctx, r.Name)
	if err != nil {
		return
	}
	if result.Record != nil {
		op.Got(result.Record)
	}
	op.End = time.Since(s.began)
	s.checker.Add(op)
}

// offerLoad updates the victim, and claims names alone and in races, until ctx ends.
func (s *stage) offerLoad(ctx context.Context, victim *record.Record, writers *sync.WaitGroup) {
	a, b := s.Client(), s.Client()
	update, err := victim.Next().Sign(s.Genesis.ID(), victim, ownerKey)
	if err != nil {
		s.t.Fatal(err)
	}
	writers.Go(func() {
		for i := 0; ctx.Err() == nil; i++ {
			if i == 5 {
				writers.Go(func() { s.write(ctx, a, update) })
			}
			race := fmt.Sprintf("race-%d.ark", i)
			writers.Go(func() { s.write(ctx, a, s.claim(fmt.Sprintf("lone-%d.ark", i), ownerKey)) })
			writers.Go(func() { s.write(ctx, a, s.claim(race, ownerKey)) })
			writers.Go(func() { s.write(ctx, b, s.claim(race, friendKey)) })
			time.Sleep(50 * time.Millisecond)
		}
	})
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

func (s *stage) hasSeen(deed string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.seen[deed]
}

func TestEachAimActsAndLeavesNoEvidence(t *testing.T) {
	const clogs, stuffs = "mob sends its own junk", "mob sends its own xn"
	for _, tc := range []struct {
		aim    string
		seated bool
		deeds  []string
	}{
		{"delay", true, []string{"complains", "is far ahead", "seat sends its own bait"}},
		{"freeze", true, []string{clogs, "seat sends its own junk", "seat sends its own victim", "seat sends its own @roster", "mob sends its own victim"}},
		{"exhaust", true, []string{clogs, stuffs, "seat sends its own hoard", "repeats itself"}},
		{"steal", true, []string{clogs, stuffs, "complains", "seat sends its own lone"}},
		{"rig", true, []string{clogs, stuffs, "complains", "seat sends the friend's race"}},
		{"delay", false, []string{clogs, stuffs}},
		{"freeze", false, []string{clogs, "mob sends its own victim", "mob sends its own @roster"}},
		{"exhaust", false, []string{clogs, stuffs}},
	} {
		t.Run(fmt.Sprintf("%s, with a seat: %v", tc.aim, tc.seated), func(t *testing.T) {
			s := newStage(t, tc.seated, tc.aim)
			victim, observer := s.claim(victimName, ownerKey), s.Client()
			s.write(t.Context(), observer, victim)
			if lies := s.member.Lies()[tc.aim]; lies > 0 || s.mob.Load() > 0 {
				t.Errorf("%d lies and %d connections of the mob before the start", lies, s.mob.Load())
			}

			// The load runs across the start and the stop, where the seat changes its speaker.
			load, endLoad := context.WithCancel(t.Context())
			var writers sync.WaitGroup
			s.offerLoad(load, victim, &writers)
			time.Sleep(120 * time.Millisecond)
			s.member.Start(t.Context())
			time.Sleep(500 * time.Millisecond)
			for _, deed := range tc.deeds {
				s.await(deed, func() bool { return s.hasSeen(deed) })
			}
			s.member.Stop()
			s.await("the mob hanging up", func() bool { return s.mob.Load() == 0 })
			time.Sleep(500 * time.Millisecond)
			endLoad()
			writers.Wait()

			if s.member.Lies()[tc.aim] == 0 {
				t.Error("no lie was counted")
			}
			if cases, _ := observer.Evidence(t.Context()); len(cases) > 0 {
				t.Errorf("the operators hold evidence: %v", cases)
			}
			s.checker.Finish()
			if count, examples := s.checker.Violations(); count > 0 {
				t.Errorf("violations: %q", examples)
			}
		})
	}
}

// The honest code inside may have voted just before the attack, and goes on voting after it.
func TestASlotHasOneSpeaker(t *testing.T) {
	v := newVoice(nil)
	vote := func(name string, digest byte) cert.Entry {
		return cert.Entry{Slot: record.Slot{Name: record.HashName(name), Version: 1}, Digest: record.Digest{digest}}
	}
	early, taken, left := vote("early.ark", 1), vote("taken.ark", 1), vote("left.ark", 1)
	lie := &part{aim: &aim{}, lines: func(round uint32) []cert.Entry { return []cert.Entry{vote("taken.ark", 2)}[:1-min(round, 1)] }}
	v.relay(&cert.Batch{Entries: []cert.Entry{early}})
	v.started = true
	if v.take(early.Slot, lie) || !v.take(taken.Slot, lie) {
		t.Fatal("the gang must get a slot exactly if the seat has not spoken in it")
	}
	v.advance(taken.Slot, 0)
	v.relay(&cert.Batch{Entries: []cert.Entry{taken, left}})
	if said, want := v.drain(), []cert.Entry{vote("taken.ark", 2), left}; !slices.Equal(said, want) {
		t.Errorf("said %v, want %v", said, want)
	}
}

// A refusal for a bad signature would make the sender a suspect, who can open few slots. A valid claim would be registered.
func TestOpenersAreRefusedForTheirNamesAlone(t *testing.T) {
	s := newStage(t, false, "exhaust")
	for i := range 1000 {
		r := s.member.misnamed(fmt.Sprintf(badNames, 97*i))
		if err := r.Verify(s.Genesis.ID(), nil); !errors.Is(err, record.ErrBadName) {
			t.Fatalf("%s: %v", r.Name, err)
		}
	}
}

// A recording is a connection from an operator, on which a test says what comes next.
type recording struct {
	transport.Conn
	key  record.PublicKey
	next wire.Message
}

func (r *recording) Remote() transport.Remote    { return transport.Remote{Key: r.key} }
func (r *recording) Recv() (wire.Message, error) { return r.next, nil }

// With a frozen update in hand, the honest code inside would add its own endorsement to the others', and have a certificate.
// If that is for the roster, it tells everyone.
func TestAFrozenUpdateIsKeptFromTheCodeInsideUntilItIsCertified(t *testing.T) {
	s := newStage(t, false, "freeze")
	member, err := New(Config{
		Config:  liar.Config{Genesis: s.Genesis, Seat: liarSeat, Key: s.Keys[liarSeat], Behaviours: []string{"freeze"}},
		Victims: []string{victimName},
	})
	if err != nil {
		t.Fatal(err)
	}
	member.attacking.Store(true)
	hear := func(seat int, m wire.Message) wire.Message {
		heard, _ := member.Wrap(&recording{key: s.Keys[seat].Public(), next: m}).Recv()
		return heard
	}
	update := member.light(victimName, 2, 0)
	if shown := hear(0, &wire.Submit{Records: [][]byte{update.Bytes()}}).(*wire.Submit); len(shown.Records) > 0 {
		t.Error("it was shown the client's record")
	}
	for seat, want := range []int{0, 0, 1} {
		endorsement := cert.Entry{Kind: cert.Endorsement, Slot: update.Slot(), Digest: update.Digest()}
		hear(seat, &wire.Batch{Batch: &cert.Batch{Header: &cert.Header{Seat: seat}, Entries: []cert.Entry{endorsement}}})
		if shown := hear(0, &wire.Dossier{Slot: update.Slot(), Records: []*record.Record{update}}).(*wire.Dossier); len(shown.Records) != want {
			t.Errorf("after %d honest endorsements it was shown %d records", seat+1, len(shown.Records))
		}
	}
}

func TestTargets(t *testing.T) {
	s := newStage(t, true, "exhaust")
	if targets := s.member.targets(); targets.Len() != 1 || targets.Has(liarSeat) {
		t.Errorf("a liar of four goes for the seats %04b", targets)
	}
	s = newStage(t, false, "exhaust")
	if targets := s.member.targets(); targets.Len() != 4 {
		t.Errorf("a mob alone goes for the seats %04b", targets)
	}
}
