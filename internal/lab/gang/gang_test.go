package gang

import (
	"context"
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
	shelf   liar.Shelf
	unread  map[record.Digest][]*wire.Batch // the liar's batches, by the bundles that they run on and that are yet to be seen
	batches map[[2]uint64]record.Signature  // by incarnation and number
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
	s.unread = map[record.Digest][]*wire.Batch{}
	limits, rules := admit.Default(), inproc.QuickRules()
	rules.ClaimBytes, rules.NoticeMS = 100_000, 400 // the moves spend whole budgets, and time themselves by the notice
	s.Cluster = inproc.Start(t, inproc.Options{Limits: &limits, Rules: &rules, Wrap: func(c *inproc.Cluster, server inproc.Server) func(transport.Conn) transport.Conn {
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
	if b, ok := m.(*wire.Bundle); ok {
		s.shelf.Put(b.Bundle)
		overtook := s.unread[b.Root()]
		delete(s.unread, b.Root())
		for _, batch := range overtook {
			s.noteEntries(batch)
		}
	}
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
	case *wire.Bundle:
		records = m.Records
	case *wire.Notices:
		s.seen[sender+" gives notice"] = s.seen[sender+" gives notice"] || len(m.Notices) > 0
		s.seen[sender+" flags"] = s.seen[sender+" flags"] || len(m.Flags) > wire.MaxSubmit
	case *wire.Notify:
		s.seen[sender+" gives notice"] = true
	case *wire.Pledges:
		s.seen[sender+" pledges"] = s.seen[sender+" pledges"] || strings.HasPrefix(m.Claims[0].Name, "strand-")
	case *wire.Watch:
		s.seen[sender+" watches"] = true
	case *wire.Ask:
		s.seen[sender+" asks"] = true
	case *wire.Statement:
		s.seen["makes exceptions"] = s.seen["makes exceptions"] || len(m.Exceptions) > 0 && m.Exceptions[0].Version > 1000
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
		case is[*wire.Bundle](m) && m.(*wire.Bundle).Number == 0:
			s.seen[sender+" bundles the owner's "+kind] = true
		}
	}
}

func is[M wire.Message](m wire.Message) bool {
	_, ok := m.(M)
	return ok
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
		s.seen["repeats itself"] = s.seen["repeats itself"] || len(entries) == cert.MaxEntries && entries[0].Slot == entries[cert.MaxBundle].Slot
		for _, e := range entries {
			u := utterance{e.Kind, e.Round, e.Slot, 1 + h.Incarnation()}
			if before, ok := s.said[u]; ok && before != e.Digest {
				s.t.Errorf("evidence: two %vs for %v in round %d", e.Kind, e.Slot, e.Round)
			}
			s.said[u] = e.Digest
			u.incarnation = 0 // stands for any
			if before, ok := s.said[u]; ok && before != e.Digest {
				s.seen["contradicts an earlier incarnation"] = true
			}
			s.said[u] = e.Digest
			s.seen["is far ahead"] = s.seen["is far ahead"] || e.Round >= farRound
		}
	}
	switch m := m.(type) {
	case *wire.Pulse:
		s.seen["answers without voting"] = s.seen["answers without voting"] || m.Checkpoint >= 1000 && m.Answered > 0
	case *wire.Batch:
		s.seen["mentions"] = s.seen["mentions"] || m.Header.Incarnation() > 1000 && len(m.Runs) > 0 && m.Said() == 0
		var entries []cert.Entry
		for e := range s.shelf.Read(m.Batch) {
			entries = append(entries, e)
		}
		note(m.Header, entries...)
		for _, run := range m.Runs {
			if s.shelf.Get(run.Bundle) == nil && !slices.Contains(s.unread[run.Bundle], m) {
				s.unread[run.Bundle] = append(s.unread[run.Bundle], m)
			}
		}
	case *wire.Dossier:
		if e := m.Credential; e != nil {
			note(e.Header, e.Entry)
		}
		if q := m.Quorum; q != nil {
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
	var open *client.Client // shows its races to every seat. The liar may never see both sides of the others
	if s.member.cfg.Seat == liarSeat && slices.Contains(s.member.cfg.Behaviours, "delay") {
		open = s.ClientWith(client.Config{Seats: len(s.Keys)})
	}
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
			if open != nil {
				for _, key := range []record.PrivateKey{ownerKey, friendKey} {
					writers.Go(func() { s.write(ctx, open, s.claim(fmt.Sprintf("open-%d.ark", i), key)) })
				}
			}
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
	const jams, lands = "mob sends its own jam", "mob sends its own land"
	const shuts, grinds, muddles = "seat sends its own shut", "repeats itself", "makes exceptions"
	for _, tc := range []struct {
		aim    string
		seated bool
		deeds  []string
	}{
		{"delay", true, []string{shuts, muddles, jams, "is far ahead", "seat flags", "seat bundles the owner's lone", "contradicts an earlier incarnation"}},
		{"freeze", true, []string{shuts, muddles, "seat sends its own victim", "seat sends its own @roster", "mob sends its own victim"}},
		{"exhaust", true, []string{grinds, muddles, jams, lands, "seat sends its own hoard", "seat gives notice", "mob watches"}},
		{"steal", true, []string{shuts, grinds, jams, "seat gives notice", "seat sends its own lone"}},
		{"rig", true, []string{grinds, "mob watches", "seat sends the friend's race"}},
		{"steal:corner", true, []string{"seat gives notice", "seat flags", "seat sends its own race"}},
		{"freeze:strand", true, []string{"seat pledges", "mob sends its own strand"}},
		{"exhaust:abet", true, []string{"seat sends its own abet"}},
		{"exhaust:bank", true, []string{"seat gives notice", "mob sends its own bank"}},
		{"exhaust:flatter", true, []string{"answers without voting", "mentions"}},
		{"delay", false, []string{jams}},
		{"freeze", false, []string{"mob sends its own victim", "mob sends its own @roster"}},
		{"exhaust", false, []string{jams, lands, "mob gives notice", "mob watches", "mob asks"}},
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
			// The seat must be of use again, since the quorum now needs it.
			afterwards, cancel := context.WithTimeout(t.Context(), patience)
			defer cancel()
			s.await("the seat rejoining", func() bool { return s.member.farewell.Load() == nil && s.AwaitLive(afterwards) == nil })
			s.Stop(1)
			s.await("a claim saved after the attack", func() bool {
				_, err := observer.Submit(afterwards, s.claim("after.ark", ownerKey))
				return err == nil
			})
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
func TestTheGangNeverSharesAnIncarnationWithTheCodeInside(t *testing.T) {
	s := newStage(t, false, "freeze")
	member, err := New(Config{Config: liar.Config{Genesis: s.Genesis, Seat: liarSeat, Key: s.Keys[liarSeat], Behaviours: []string{"delay:silence"}}})
	if err != nil {
		t.Fatal(err)
	}
	v := &member.voice
	member.Start(t.Context())
	headers := []*cert.Header{{Seat: liarSeat, Incarnations: make([]uint64, 4)}, v.sign(nil).Header, v.signAside(nil).Header, v.sign(nil).Header}
	member.Stop()
	headers = append(headers, member.farewell.Load())
	for i := 1; i < len(headers); i++ {
		if headers[i].Incarnation() <= headers[i-1].Incarnation() {
			t.Errorf("header %d is of no later incarnation than the one before", i)
		}
	}
}

func TestEveryMoveBelongsToAnAimAndCanBePlayedAlone(t *testing.T) {
	played := map[string]bool{}
	for _, a := range aims {
		for _, name := range append(movesOf(a.name), a.apart...) {
			played[name] = AimOf(a.name+":"+name) == a.name
		}
	}
	for _, known := range moves {
		if !played[known.name] {
			t.Errorf("no aim plays %s", known.name)
		}
	}
	if len(played) != len(moves) || IsAim("steal:hoard") {
		t.Error("an aim has a move that is not its own")
	}
}

func TestTargets(t *testing.T) {
	s := newStage(t, true, "exhaust")
	if targets := s.member.targets(); targets.Len() != 1 || targets.Has(liarSeat) {
		t.Errorf("a liar of four goes for the seats %04b", targets)
	}
}
