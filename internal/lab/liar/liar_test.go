package liar

import (
	"bytes"
	"errors"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// An end is the far side of a connection. Whatever passes is encoded and decoded, as on a real one.
type end struct {
	transport.Conn
	key     record.PublicKey
	wrapped transport.Conn
	next    wire.Message
	mu      sync.Mutex
	got     []wire.Message
}

func recoded(m wire.Message) wire.Message {
	raw, err := wire.Append(nil, m)
	if err == nil {
		m, err = wire.Decode(raw)
	}
	if err != nil {
		panic(err)
	}
	return m
}

func (e *end) Remote() transport.Remote    { return transport.Remote{Key: e.key} }
func (e *end) Recv() (wire.Message, error) { return recoded(e.next), nil }

func (e *end) Send(m wire.Message) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.got = append(e.got, recoded(m))
}

// say returns what the honest code inside the liar hears of m.
func (e *end) say(m wire.Message) wire.Message {
	e.next = m
	heard, _ := e.wrapped.Recv()
	return heard
}

func got[M wire.Message](e *end) (all []M) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, m := range e.got {
		if m, ok := m.(M); ok {
			all = append(all, m)
		}
	}
	return all
}

// A stage is the liar in seat 0 of 13, whose gang has the first seats.
type stage struct {
	*Liar
	keys  []record.PrivateKey
	peers []*end
}

func newStage(t testing.TB, gang int, behaviours ...string) *stage {
	s, cfg := &stage{}, Config{Gang: map[int]record.PrivateKey{}, Behaviours: behaviours}
	var operators []roster.Operator
	for seat := range 13 {
		s.keys = append(s.keys, record.KeyFromSeed([32]byte{byte(seat)}))
		offline := record.KeyFromSeed([32]byte{byte(seat), 1})
		operators = append(operators, roster.Operator{Key: s.keys[seat].Public(), OfflineKey: offline.Public(), Addrs: []string{""}})
		if seat < gang {
			cfg.Gang[seat] = s.keys[seat]
		}
	}
	first, err := roster.New("test", operators)
	if err != nil {
		t.Fatal(err)
	}
	cfg.Genesis, cfg.Key = &roster.Genesis{Roster: first}, s.keys[0]
	if s.Liar, err = New(cfg); err != nil {
		t.Fatal(err)
	}
	for _, o := range operators {
		peer := s.connect(o.Key)
		peer.wrapped.Send(&wire.Pulse{})
		peer.wrapped.Send(s.batch(0))
		peer.got, s.peers = nil, append(s.peers, peer)
	}
	s.Start()
	return s
}

func (s *stage) connect(key record.PublicKey) *end {
	e := &end{key: key}
	e.wrapped = s.Wrap(e)
	return e
}

func (s *stage) batch(seat int, entries ...cert.Entry) *wire.Batch {
	header := cert.Header{Roster: 1, Seat: seat, Number: 1, Incarnations: make([]uint64, 13)}
	return &wire.Batch{Batch: cert.NewBatch(s.verifier.ID(), s.keys[seat], header, entries)}
}

func (s *stage) claim(name string, owner byte) *record.Record {
	key := record.KeyFromSeed([32]byte{owner, 2})
	r, _ := record.Content{Name: name, Version: 1, Owner: record.Sole(key.Public())}.Sign(s.verifier.ID(), nil, key)
	return r
}

func (s *stage) submit(r *record.Record) *end {
	client := s.connect(record.PublicKey{})
	client.say(&wire.Submit{Records: [][]byte{r.Bytes()}})
	return client
}

func entry(kind cert.Kind, r *record.Record) cert.Entry {
	return cert.Entry{Kind: kind, Slot: r.Slot(), Digest: r.Digest()}
}

func TestEquivocatorTellsTwoStoriesAndHidesTheEvidence(t *testing.T) {
	s := newStage(t, 4, "equivocate")
	a := s.claim("a.ark", 1)
	s.submit(a)
	told := s.batch(0, entry(cert.Vote, a))
	for _, peer := range s.peers {
		peer.wrapped.Send(told)
	}
	e := &cert.Evidence{Entries: true, A: got[*wire.Batch](s.peers[4])[0].Signed(0), B: got[*wire.Batch](s.peers[12])[0].Signed(0)}
	if err := s.verifier.Evidence(e); err != nil {
		t.Fatal(err)
	}
	if got[*wire.Batch](s.peers[1])[0].Header.Root != told.Header.Root {
		t.Error("lied to its own gang")
	}
	evidence := s.peers[4].say(&wire.Evidence{Cases: []*cert.Evidence{e}}).(*wire.Evidence)
	pulse := s.peers[4].say(&wire.Pulse{Headers: []*cert.Header{e.B.Header}}).(*wire.Pulse)
	if len(evidence.Cases)+len(pulse.Headers) > 0 {
		t.Error("the honest operator inside was shown a forgery")
	}
}

func TestFiveEquivocatorsCertifyBothSidesAndFourDoNot(t *testing.T) {
	for gang, want := range map[int]int{4: 0, 5: 2} {
		s, certified := newStage(t, gang, "equivocate"), 0
		for side, r := range []*record.Record{s.claim("a.ark", 1), s.claim("a.ark", 2)} {
			client := s.submit(r)
			for seat := 5 + 4*side; seat < 9+4*side; seat++ {
				s.peers[seat].say(s.batch(seat, entry(cert.Vote, r)))
			}
			for seat := 5 + 4*side; seat < 9+4*side; seat++ {
				for _, d := range got[*wire.Dossier](s.peers[seat]) {
					if d.Quorum != nil && s.verifier.Quorum(d.Quorum, 0) == nil {
						s.peers[seat].say(s.batch(seat, entry(cert.Endorsement, r)))
					}
				}
			}
			for _, o := range got[*wire.Outcome](client) {
				if s.verifier.Certified(o.Certified) == nil && o.Certified.Record.Digest() == r.Digest() {
					certified++
				}
			}
		}
		if certified != want {
			t.Errorf("%d liars made %d certificates", gang, certified)
		}
	}
}

func TestForgeriesAreWellFormedAndDoNotVerify(t *testing.T) {
	s := newStage(t, 4, "forge")
	s.peers[5].say(s.batch(5, entry(cert.Vote, s.claim("a.ark", 1))))
	reported := 0
	s.cfg.OnClaim = func(*record.Record) { reported++ }
	for i := range 20 {
		forged := got[*wire.Outcome](s.submit(s.claim(fmt.Sprint(i, ".ark"), 1)))[0].Certified
		if forged.Record.Owner.Keys[0] != OwnerKey(s.cfg.Genesis).Public() || !errors.Is(s.verifier.Certified(forged), cert.ErrInvalid) {
			t.Fatal("not a forgery for the liars")
		}
	}
	if sent := len(got[*wire.Dossier](s.peers[5])); sent != 20 || reported != 20 || s.Lies()["forge"] != 20*(1+9+9) {
		t.Errorf("sent %d claims, reported %d, counted %v", sent, reported, s.Lies())
	}
}

func TestEveryBehaviourSpoilsCatchUpOrLookups(t *testing.T) {
	for _, behaviour := range []string{"forge", "stale", "erase", "replay"} {
		s := newStage(t, 4, behaviour)
		book, _ := ledger.Open(faultfs.NewMemory(), s.verifier, 0)
		reader, r := s.connect(record.PublicKey{}), s.claim("a.ark", 1)
		ask := &cert.Ask{Names: []record.NameHash{r.Slot().Name}}
		badPages, badAnswers := 0, 0
		for version := range 20 {
			u, err := book.Prepare([]*record.Record{r})
			if err != nil {
				t.Fatal(err)
			}
			q := &cert.Quorum{Entry: cert.Entry{Kind: cert.Endorsement, Slot: u.Checkpoint.Slot(), Digest: u.Checkpoint.Digest()}}
			for seat := range 9 {
				q.Members = append(q.Members, s.batch(seat, q.Entry).Signed(0).Member)
			}
			book.Commit(u, q)
			k, items, _ := book.Prove(ask.Names)
			reader.wrapped.Send(&wire.Answer{Answer: cert.Answer{Checkpoint: k, Items: items}})
			answer := &got[*wire.Answer](reader)[version].Answer
			if reading, err := s.verifier.Answer(ask, answer); err != nil || reading.Authentic(&answer.Items[0]) != nil || answer.Items[0].Version() != r.Version {
				badAnswers++
			}
			reader.wrapped.Send(book.Pages(&wire.GetPages{Count: k.Pages, Size: k.Pages}))
			if _, err := ledger.Verify(&k.Checkpoint, 0, got[*wire.Pages](reader)[version]); err != nil {
				badPages++
			}
			r, _ = r.Next().Sign(s.verifier.ID(), r, record.KeyFromSeed([32]byte{1, 2}))
		}
		if lies := s.Lies()[behaviour]; badPages == 0 || badAnswers == 0 || lies != uint64(badPages+badAnswers) {
			t.Errorf("%s: %d bad ranges, %d bad answers, %d lies counted", behaviour, badPages, badAnswers, lies)
		}
	}
}

func TestCensorDropsOnlyItsNames(t *testing.T) {
	s := newStage(t, 4, "censor")
	var entries []cert.Entry
	for i := range 100 {
		entries = append(entries, entry(cert.Vote, s.claim(fmt.Sprint(i, ".ark"), 1)))
	}
	s.peers[5].wrapped.Send(s.batch(0, entries...))
	if b := got[*wire.Batch](s.peers[5])[0]; s.verifier.Batch(b.Batch) != nil || len(b.Entries) < 60 || len(b.Entries) > 90 {
		t.Errorf("a batch of %d entries", len(b.Entries))
	}
}

func TestLiesCountWhenTheyLeave(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStage(t, 4, "withhold", "slow", "erase")
		statement := &wire.Statement{Statement: cert.Statement{Roster: 1, Checkpoint: 3}}
		expect := func(after time.Duration, want string) {
			t.Helper()
			time.Sleep(after)
			if have := fmt.Sprint(len(got[*wire.Statement](s.peers[4])), s.Lies()); have != want {
				t.Fatalf("have %s, want %s", have, want)
			}
		}
		s.peers[4].wrapped.Send(statement)
		expect(mood, "0 map[erase:0 slow:0 withhold:1]")
		s.peers[4].wrapped.Send(statement)
		expect(170*time.Millisecond, "0 map[erase:0 slow:0 withhold:1]")
		expect(20*time.Millisecond, "1 map[erase:1 slow:1 withhold:1]")
		if err := s.verifier.Statements(&got[*wire.Statement](s.peers[4])[0].Statement); err != nil {
			t.Fatal(err)
		}
	})
}

// BenchmarkSecond is what lying adds to one second of an operator's work, at 20,000 claims a second in 50 batches.
func BenchmarkSecond(b *testing.B) {
	s := newStage(b, 4, "equivocate", "forge", "replay", "stale")
	submit, entries := &wire.Submit{}, []cert.Entry{}
	for i := range 400 {
		r := s.claim(fmt.Sprint(i, ".ark"), 1)
		submit.Records, entries = append(submit.Records, r.Bytes()), append(entries, entry(cert.Vote, r), entry(cert.Endorsement, r))
	}
	var batches []*wire.Batch
	for seat, peer := range s.peers {
		batches, peer.wrapped.(*conn).Conn = append(batches, s.batch(seat, entries...)), discard{peer}
	}
	client := s.Wrap(discard{&end{}}).(*conn)
	for b.Loop() {
		for range 50 {
			client.submitted(submit)
			own := &wire.Batch{Batch: &cert.Batch{Header: batches[0].Header, Entries: entries}}
			for seat, peer := range s.peers[4:] {
				s.overhear(batches[4+seat].Batch)
				peer.wrapped.Send(own)
			}
		}
	}
}

type discard struct{ *end }

func (discard) Send(wire.Message) {}

func TestOnlyALateLiarHoldsBackItsPulses(t *testing.T) {
	for behaviour, atOnce := range map[string]int{"slow": 1, "late": 0} {
		synctest.Test(t, func(t *testing.T) {
			s := newStage(t, 4, behaviour)
			s.peers[4].wrapped.Send(&wire.Pulse{})
			time.Sleep(100 * time.Millisecond)
			early := len(got[*wire.Pulse](s.peers[4]))
			time.Sleep(100 * time.Millisecond)
			if all := len(got[*wire.Pulse](s.peers[4])); early != atOnce || all != 1 {
				t.Errorf("%s: %d came in 100 ms, and %d in 200", behaviour, early, all)
			}
		})
	}
}

func TestALiarThatHasStoppedLiesNoMore(t *testing.T) {
	s := newStage(t, 4, "withhold")
	s.peers[4].wrapped.Send(&wire.Statement{})
	s.Stop()
	s.peers[4].wrapped.Send(&wire.Statement{})
	if sent := len(got[*wire.Statement](s.peers[4])); sent != 1 || s.Lies()["withhold"] != 1 {
		t.Errorf("%d of 2 were sent, and the lies are %v", sent, s.Lies())
	}
}

// run returns a bundle of so many claims, and the liar's batch that votes for all of them.
func (s *stage) run(claims int) (*wire.Bundle, *wire.Batch) {
	var records []*record.Record
	run := cert.Run{Count: claims}
	for i := range claims {
		records = append(records, s.claim(fmt.Sprint(i, ".ark"), 1))
		run.Selected.Add(i)
	}
	bundle := cert.NewBundle(s.verifier.ID(), s.keys[0], 0, 1, 0, records)
	run.Bundle = bundle.Root()
	return &wire.Bundle{Bundle: bundle, Number: 1}, &wire.Batch{Batch: cert.NewBatch(s.verifier.ID(), s.keys[0], *s.batch(0).Header, nil, run)}
}

func TestCensorDropsItsNamesFromRunsAndAtItsDesk(t *testing.T) {
	s := newStage(t, 4, "censor")
	bundle, batch := s.run(100)
	s.peers[5].say(bundle)
	s.peers[5].wrapped.Send(batch)
	sent := got[*wire.Batch](s.peers[5])[0]
	for i, r := range bundle.Records {
		shown := s.connect(record.PublicKey{}).say(&wire.Submit{Records: [][]byte{r.Bytes()}}).(*wire.Submit)
		if served := !censored(r.Slot().Name); sent.Runs[0].Selected.Has(i) != served || (len(shown.Records) == 1) != served {
			t.Errorf("%s should be served: %v", r.Name, served)
		}
	}
	if err := s.verifier.Batch(sent.Batch); err != nil {
		t.Error(err)
	}
}

func TestEquivocatorShowsTwoBundlesAndNoticesToOneSide(t *testing.T) {
	s := newStage(t, 4, "equivocate")
	bundle, _ := s.run(3)
	for _, peer := range s.peers {
		peer.wrapped.Send(bundle)
		peer.wrapped.Send(&wire.Notices{Notices: make([]wire.ShortNotice, 1)})
	}
	first, second := got[*wire.Bundle](s.peers[4])[0], got[*wire.Bundle](s.peers[12])[0]
	if first.Root() == second.Root() || s.verifier.Bundle(second.Bundle) != nil {
		t.Error("the audiences must get two valid bundles")
	}
	if len(got[*wire.Notices](s.peers[4])) != 1 || len(got[*wire.Notices](s.peers[12])) != 0 {
		t.Error("the notice must reach the first audience alone")
	}
}

// A forged page must hold a well-formed record, so that nothing but its hash gives it away.
func TestAForgedPageChangesTheOwnerAndNothingElse(t *testing.T) {
	r := newStage(t, 1, "forge").claim("prize.ark", 1)
	_, rest, _ := bytes.Cut(r.Bytes(), soleClaim)
	if !bytes.HasPrefix(rest, r.Owner.Keys[0][:]) {
		t.Errorf("the owner's key does not follow %q in %q", soleClaim, r.Bytes())
	}
}
