package liar

import (
	"bytes"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/ballot"
	"github.com/ark-registry/ark/internal/core/limits"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
	"github.com/ark-registry/ark/seal"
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

// A stage is one liar of 13 operators, usually in seat 0, whose gang has the first seats.
type stage struct {
	*Liar
	keys  []record.PrivateKey
	peers []*end
}

func newStage(t testing.TB, gang int, behaviours ...string) *stage {
	return newStageAt(t, 0, gang, behaviours...)
}

func newStageAt(t testing.TB, own, gang int, behaviours ...string) *stage {
	s, cfg := &stage{}, Config{Seat: own, Gang: map[int]record.PrivateKey{}, Behaviours: behaviours}
	var operators []roster.Operator
	for seat := range 13 {
		s.keys = append(s.keys, record.KeyFromSeed([32]byte{byte(seat)}))
		offline := record.KeyFromSeed([32]byte{byte(seat), 1})
		operators = append(operators, roster.Operator{
			Key: s.keys[seat].Public(), SealingKey: roster.SealingKeyOf(s.keys[seat]), OfflineKey: offline.Public(), Addrs: []string{""},
		})
		if seat < gang {
			cfg.Gang[seat] = s.keys[seat]
		}
	}
	first, err := roster.New("test", operators)
	if err != nil {
		t.Fatal(err)
	}
	cfg.Genesis, cfg.Key = &roster.Genesis{Roster: first}, s.keys[own]
	if s.Liar, err = New(cfg); err != nil {
		t.Fatal(err)
	}
	for _, o := range operators {
		peer := s.connect(o.Key)
		peer.wrapped.Send(&wire.Heartbeat{})
		peer.wrapped.Send(s.batch(own, cert.Entry{}))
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
	header := cert.Header{Roster: 1, Seat: seat, Number: 1}
	return wire.NewBatch(s.verifier.ID(), s.keys[seat], header, entries)
}

func (s *stage) claim(name string, owner byte) *record.Record {
	key := record.KeyFromSeed([32]byte{owner, 2})
	r, _ := record.Content{Name: name, Version: 1, Owner: record.Sole(key.Public())}.Sign(s.verifier.ID(), nil, key)
	return r
}

// broadcast has the honest code inside send a message to every peer. Seats 4 and 12 are in different audiences.
func (s *stage) broadcast(m wire.Message) {
	for _, peer := range s.peers {
		peer.wrapped.Send(m)
	}
}

// report returns the liar's true report, with a receipt for a bundle of three items of which two are good.
func (s *stage) report() *wire.Report {
	r := &wire.Report{Receipts: []wire.Receipt{{Bundle: wire.BundleKey{Count: 3}, Good: wire.All(2)}}}
	r.Member = s.batch(0, r.Entry()).Signed(0).Member
	return r
}

func TestEquivocatorTellsTwoStoriesAndHidesTheEvidence(t *testing.T) {
	s := newStage(t, 4, "equivocate")
	told := s.batch(0, cert.Entry{Kind: cert.KindPrepare, Number: 1})
	s.broadcast(told)
	e := &cert.Evidence{Entries: true, A: got[*wire.Batch](s.peers[4])[0].Signed(0), B: got[*wire.Batch](s.peers[12])[0].Signed(0)}
	if err := s.verifier.Evidence(e); err != nil {
		t.Fatal(err)
	}
	if got[*wire.Batch](s.peers[1])[0].Header.Root != told.Header.Root {
		t.Error("lied to its own gang")
	}
	evidence := s.peers[4].say(&wire.Evidence{Cases: []*cert.Evidence{e}}).(*wire.Evidence)
	heartbeat := s.peers[4].say(&wire.Heartbeat{Headers: []*cert.Header{e.B.Header}}).(*wire.Heartbeat)
	if len(evidence.Cases)+len(heartbeat.Headers) > 0 {
		t.Error("the honest operator inside was shown a forgery")
	}
}

func TestEquivocatorShowsTwoOfEachThatAnOperatorWouldTake(t *testing.T) {
	s := newStage(t, 4, "equivocate")
	s.broadcast(&wire.Reports{Reports: []*wire.Report{s.report()}})
	s.broadcast(&wire.Proposal{Block: &wire.Block{Height: 1, Reports: []*wire.Report{s.report()}}})
	s.broadcast(&wire.Bundle{Updates: []*record.Record{s.claim("a.ark", 1)}})
	s.broadcast(&wire.Shares{Column: make([]byte, seal.ShareSize)})
	var digests [2][]record.Digest
	for audience, peer := range []*end{s.peers[4], s.peers[12]} {
		report, block := got[*wire.Reports](peer)[0].Reports[0], got[*wire.Proposal](peer)[0].Block
		for _, r := range []*wire.Report{report, block.Reports[0]} {
			if err := s.verifier.Signed(&cert.Signed{Entry: r.Entry(), Member: r.Member}); err != nil {
				t.Error(err)
			}
		}
		digests[audience] = []record.Digest{report.Entry().Digest, block.Digest(), got[*wire.Bundle](peer)[0].Key().ID, record.Sum(got[*wire.Shares](peer)[0].Column)}
	}
	for i, what := range []string{"report", "block", "bundle", "shares"} {
		if digests[0][i] == digests[1][i] {
			t.Errorf("both audiences got the same %s", what)
		}
	}
}

// Each audience votes for a block of its own, and the gang adds its votes to both.
func TestFiveEquivocatorsCertifyBothSidesAndFourDoNot(t *testing.T) {
	for size, want := range map[int]int{4: 1, 5: 2} {
		var gang []*stage
		for seat := range size {
			gang = append(gang, newStageAt(t, seat, size, "equivocate"))
		}
		quorums := 0
		for side, audience := range gang[0].audiences() {
			e := cert.Entry{Kind: cert.KindCommit, Number: 1, Digest: record.Digest{byte(side)}}
			var votes []cert.Signed
			var last int
			for last = range audience.Seats() {
				votes = append(votes, gang[0].batch(last, e).Signed(0))
			}
			for _, s := range gang {
				s.peers[last].say(s.batch(last, e))
				votes = append(votes, got[*wire.Batch](s.peers[last])[0].Signed(0))
			}
			if q := ballot.Assemble(votes, e, 13); q != nil && gang[0].verifier.Quorum(q, 0) == nil {
				quorums++
			}
		}
		if quorums != want {
			t.Errorf("%d liars made %d quorums", size, quorums)
		}
	}
}

func TestFiveEquivocatorsNeitherComplainNorHearAMajorityDoSo(t *testing.T) {
	complaint, prepare := cert.Entry{Kind: cert.KindComplaint}, cert.Entry{Kind: cert.KindPrepare, Number: 1}
	for size, muted := range map[int]bool{4: false, 5: true} {
		s := newStage(t, size, "equivocate")
		s.broadcast(s.batch(0, complaint, prepare))
		for _, seat := range []int{1, 5} {
			said := got[*wire.Batch](s.peers[seat])[0].Entries
			if slices.Contains(said, complaint) == muted || !slices.Contains(said, prepare) {
				t.Errorf("one of %d liars told seat %d %v", size, seat, said)
			}
		}
		if heard := s.peers[12].wrapped.(*Conn).hear(s.batch(12, complaint)); (heard == nil) != muted {
			t.Errorf("one of %d liars heard %v from the second audience", size, heard)
		}
	}
}

func TestForgeriesAreWellFormedAndDoNotVerify(t *testing.T) {
	s := newStage(t, 4, "forge")
	s.peers[5].say(s.batch(5, cert.FastPathEntry(s.claim("a.ark", 1))))
	for i := range 20 {
		r, client := s.claim(fmt.Sprint(i, ".ark"), 1), s.connect(record.PublicKey{})
		client.wrapped.Send(&wire.Outcome{Slot: r.Slot(), Certified: &cert.Certified{Record: r}})
		forged := got[*wire.Outcome](client)[0].Certified
		if forged.Record.Owner.Keys[0] != OwnerKey(s.cfg.Genesis).Public() || !errors.Is(s.verifier.Certified(forged), cert.ErrInvalid) {
			t.Fatal("not a forgery for the liars")
		}
	}
	if s.Lies()["forge"] != 20 {
		t.Errorf("counted %v", s.Lies())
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
			q := &cert.Quorum{Entry: u.Checkpoint.Entry()}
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
	s, dropped := newStage(t, 4, "censor"), 0
	for i := range 100 {
		r := s.claim(fmt.Sprint(i, ".ark"), 1)
		shown := s.connect(record.PublicKey{}).say(&wire.Submit{Updates: [][]byte{r.Bytes()}}).(*wire.Submit)
		if served := !censored(r.Slot().Name); (len(shown.Updates) == 1) != served {
			t.Errorf("%s should be served: %v", r.Name, served)
		}
		dropped += 1 - len(shown.Updates)
	}
	if dropped < 10 || dropped > 40 {
		t.Errorf("%d of 100 were dropped", dropped)
	}
}

func TestACensorThatLeadsLeavesNoQuorumOfReports(t *testing.T) {
	s, all := newStage(t, 4, "censor"), new(wire.Reports)
	for seat := range 13 {
		r := new(wire.Report)
		r.Member = s.batch(seat, r.Entry()).Signed(0).Member
		all.Reports = append(all.Reports, r)
	}
	heard := func() int { return len(s.peers[12].say(all).(*wire.Reports).Reports) }
	following := heard()
	s.broadcast(&wire.Proposal{Block: &wire.Block{Height: 1}})
	if leading := heard(); following != 13 || leading != 8 {
		t.Errorf("it hears %d seats, and %d when it leads", following, leading)
	}
}

func TestARestartedLiarStandsByItsReports(t *testing.T) {
	s, path := newStage(t, 4), filepath.Join(t.TempDir(), "diary")
	// Each life would retell a report in its own way. The first is honest, and the diary begins a new generation in the last.
	const each = generation/2 - 10
	var sent []*wire.Report
	for life := range 3 {
		cfg := s.cfg
		cfg.Diary = path
		l, err := New(cfg)
		if err != nil {
			t.Fatal(err)
		}
		l.Learn(Trick{Retell: func([]wire.Receipt) []wire.Receipt { return []wire.Receipt{{Bundle: wire.BundleKey{Count: 1 + life}}} }})
		if life > 0 {
			l.Start()
		}
		for number := range (life + 1) * each {
			r := &wire.Report{Number: uint64(number)}
			r.Member = s.batch(0, r.Entry()).Signed(0).Member
			told := l.retell(r)
			if number == len(sent) {
				sent = append(sent, told)
			}
			if told.Entry() != sent[number].Entry() || (told == r) != (number < each) {
				t.Fatalf("in life %d, report %d is %+v, and was first %+v", life, number, told, sent[number])
			}
		}
	}
	if kept, err := (&diary{path: path}).read(); err != nil || len(kept) != len(sent) {
		t.Errorf("the diary has %d reports of %d: %v", len(kept), len(sent), err)
	}
}

// A leader that held its votes back behind its blocks would be late by twice as much, and be deposed.
func TestASlowLeaderHoldsItsBlocksLongestAndLessThanAnOperatorWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStage(t, 4, "slow")
		s.broadcast(&wire.Proposal{Block: &wire.Block{Height: 1}})
		s.broadcast(s.batch(0, cert.Entry{Kind: cert.KindPrepare}))
		for _, want := range []string{"0 1", "1 1"} {
			time.Sleep(limits.Default().Patience/2 - time.Millisecond)
			if have := fmt.Sprint(len(got[*wire.Proposal](s.peers[4])), len(got[*wire.Batch](s.peers[4]))); have != want {
				t.Errorf("blocks and batches: have %s, want %s", have, want)
			}
		}
	})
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

func TestOnlyALateLiarHoldsBackItsHeartbeats(t *testing.T) {
	for behaviour, atOnce := range map[string]int{"slow": 1, "late": 0} {
		synctest.Test(t, func(t *testing.T) {
			s := newStage(t, 4, behaviour)
			s.peers[4].wrapped.Send(&wire.Heartbeat{})
			time.Sleep(100 * time.Millisecond)
			early := len(got[*wire.Heartbeat](s.peers[4]))
			time.Sleep(100 * time.Millisecond)
			if all := len(got[*wire.Heartbeat](s.peers[4])); early != atOnce || all != 1 {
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

// A forged page must hold a well-formed record, so that nothing but its hash gives it away.
func TestAForgedPageChangesTheOwnerAndNothingElse(t *testing.T) {
	r := newStage(t, 1, "forge").claim("prize.ark", 1)
	_, rest, _ := bytes.Cut(r.Bytes(), soleClaim)
	if !bytes.HasPrefix(rest, r.Owner.Keys[0][:]) {
		t.Errorf("the owner's key does not follow %q in %q", soleClaim, r.Bytes())
	}
}
