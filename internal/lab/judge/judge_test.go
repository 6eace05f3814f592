package judge

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/lab/history"
	"github.com/ark-registry/ark/internal/lab/proof"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

const name, liar = history.SecretPrefix + "a.ark", 3

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func key(i int) record.PrivateKey { return record.KeyFromSeed([32]byte{byte(i)}) }

var alice, bob = key(100), key(101)

// A story is a history in which every promise is kept, until a test doctors it. Its operators will sign anything.
type story struct {
	genesis                *roster.Genesis
	v1, v2, rival, refused *record.Record
	events                 map[string]*history.Event
	batches                uint64 // that each honest operator has signed. The liar gives all of its batches one number.
	epoch                  uint64
}

func newStory() *story {
	var operators []roster.Operator
	for seat := range 13 {
		operators = append(operators, roster.Operator{Name: fmt.Sprint(seat), Key: key(seat).Public(), SealingKey: roster.SealingKeyOf(key(seat)),
			OfflineKey: key(50 + seat).Public(), Addrs: []string{"host:1"}})
	}
	s := &story{genesis: &roster.Genesis{Roster: must(roster.New("test", operators))}}
	s.v1 = must(record.Content{Name: name, Version: 1, Owner: record.Sole(alice.Public())}.Sign(s.genesis.ID(), nil, alice))
	s.v2, s.rival, s.refused = s.update("2"), s.update("rival"), s.update("refused")
	s.events = map[string]*history.Event{
		"absent":   read(history.Lookup, 0),
		"claim":    s.write(10, s.v1, s.v1),
		"read 1":   read(history.Lookup, 20, s.v1),
		"calm":     {Kind: history.Calm, Start: 10, End: 25, Name: name},
		"refused":  {Kind: history.Write, Start: 26, End: 27, Name: name, Sent: s.refused.Bytes(), Outcome: history.Refused},
		"update":   s.write(30, s.v2, s.v2),
		"rival":    s.write(31, s.rival, s.v2),
		"read 2":   read(history.Lookup, 40, s.v2),
		"outage":   {Kind: history.Outage, Start: 50, End: 70},
		"stale":    read(history.Stale, 50, s.v1),
		"replay":   s.write(60, s.v2, s.v2),
		"versions": read(history.Versions, 80, s.v1, s.v2),
		"evidence": {Kind: history.Evidence, Accused: []int{liar}},
		"end": {Kind: history.Converged, Operators: []history.Operator{
			{Seat: 0, State: "live", Checkpoint: 7, Digest: "a"}, {Seat: 1, State: "live", Checkpoint: 7, Digest: "a"}, {Seat: liar}}},
	}
	return s
}

func (s *story) update(data string) *record.Record {
	next := s.v1.Next()
	next.Data = []byte(data)
	return must(next.Sign(s.genesis.ID(), s.v1, alice))
}

func (s *story) certify(r *record.Record, kind cert.Kind, seats ...int) []byte {
	q := &cert.Quorum{Entry: cert.FastPathEntry(r)}
	if kind != cert.KindFastPath {
		winners := cert.NewWinners([]*record.Record{s.refused, r})
		q.Entry, q.Place = cert.Entry{Kind: kind, Number: s.batches, Digest: winners.Digest()}, winners.Place(1)
	}
	s.batches++
	for _, seat := range seats {
		header := cert.Header{Roster: 1, Epoch: s.epoch, Seat: seat, Number: s.batches}
		if seat == liar {
			header.Number = 1
		}
		q.Members = append(q.Members, cert.NewBatch(s.genesis.ID(), key(seat), header, []cert.Entry{{}, q.Entry, {}}).Signed(1).Member)
	}
	return must((&cert.Certified{Record: r, Certificate: q}).MarshalBinary())
}

var nine = []int{0, 1, 2, 3, 4, 5, 6, 7, 8}

func (s *story) write(at time.Duration, sent, got *record.Record) *history.Event {
	e := read(history.Write, at, got)
	e.Sent, e.Proof, e.Outcome = sent.Bytes(), s.certify(got, cert.KindWinners, nine...), history.Lost
	if got.Version > 1 {
		e.Proof = s.certify(got, cert.KindFastPath, nine...)
	}
	if sent == got {
		e.Outcome = history.Saved
	}
	return e
}

func (s *story) claim(at time.Duration, sent, got *record.Record) *history.Event {
	e := s.write(at, sent, got)
	e.ByClaim = true
	return e
}

func read(kind history.Kind, at time.Duration, got ...*record.Record) *history.Event {
	e := &history.Event{Kind: kind, Start: at, End: at + 5, Name: name, Outcome: history.Answered, Fresh: kind != history.Stale}
	for _, r := range got {
		e.Got = append(e.Got, r.Bytes())
	}
	return e
}

// append3 certifies a third version that no client sent.
func (s *story) append3(signer record.PrivateKey, doctor func(*record.Content)) {
	next := s.v2.Next()
	doctor(&next)
	v3 := must(next.With([]record.OwnerSignature{{Signature: signer.Sign(next.Message(s.genesis.ID()))}}))
	s.events["versions"] = read(history.Versions, 80, s.v1, s.v2, v3)
}

func (s *story) send3() {
	s.events["3"] = &history.Event{Kind: history.Write, Start: 75, End: 76, Name: name, Sent: s.events["versions"].Got[2], Outcome: history.Unknown}
}

func (s *story) verdict() Verdict {
	h := &history.History{Header: history.Header{Liars: []int{liar}, Genesis: must(json.Marshal(s.genesis))}}
	for _, label := range slices.Sorted(maps.Keys(s.events)) {
		h.Events = append(h.Events, *s.events[label])
	}
	return must(Check(h))
}

func TestATrueHistoryPasses(t *testing.T) {
	s := newStory()
	s.append3(alice, func(*record.Content) {})
	s.send3()
	v := s.verdict()
	for _, p := range Promises {
		if v.Checked[p] == 0 || v.Broken[p] != nil {
			t.Errorf("%s: checked %d times, broken %q", p, v.Checked[p], v.Broken[p])
		}
	}
}

func TestBatchesAreNumberedAfreshInEachEpoch(t *testing.T) {
	s := newStory()
	s.epoch, s.batches = 5, 0
	s.events["replay"].Proof = s.certify(s.v2, cert.KindFastPath, nine...)
	if broken := s.verdict().Broken; len(broken) > 0 {
		t.Fatalf("broken are %q", broken)
	}
}

func TestDoctoredHistoriesFail(t *testing.T) {
	for _, c := range []struct {
		breaks Promise
		what   string
		doctor func(*story)
	}{
		{Certified, "8 endorsements", func(s *story) { s.events["claim"].Proof = s.certify(s.v1, cert.KindWinners, nine[1:]...) }},
		{Certified, "one seat twice", func(s *story) { s.events["claim"].Proof = s.certify(s.v1, cert.KindWinners, 0, 0, 1, 2, 3, 4, 5, 6, 7) }},
		{Certified, "votes", func(s *story) { s.events["claim"].Proof = s.certify(s.v1, cert.KindCommit, nine...) }},
		{Certified, "another slot's", func(s *story) { s.events["claim"].Proof = s.events["update"].Proof }},
		{Certified, "a loser told it won", func(s *story) { s.events["rival"].Outcome = history.Saved }},
		{Durable, "a rollback", func(s *story) { s.events["versions"] = read(history.Versions, 80, s.v1) }},
		{Durable, "a rewrite", func(s *story) { s.events["versions"] = read(history.Versions, 80, s.v1, s.rival) }},
		{Durable, "unreadable", func(s *story) { s.events["versions"].Outcome = history.Refused }},
		{OneRecord, "two winners", func(s *story) { s.events["rival"] = s.write(31, s.rival, s.rival) }},
		{OneRecord, "a forged stale read", func(s *story) { s.events["stale"] = read(history.Stale, 50, s.rival) }},
		{OwnerSigned, "a theft", func(s *story) { s.append3(bob, func(*record.Content) {}); s.send3() }},
		{OwnerSigned, "a broken link", func(s *story) { s.append3(alice, func(c *record.Content) { c.Prev = s.rival.Digest() }); s.send3() }},
		{OwnerSigned, "never sent", func(s *story) { s.append3(alice, func(*record.Content) {}) }},
		{Secret, "a stranger's claim", func(s *story) {
			ours := must(record.Content{Name: name, Version: 1, Owner: record.Sole(bob.Public())}.Sign(s.genesis.ID(), nil, bob))
			s.events["claim"] = s.write(10, ours, s.v1)
		}},
		{Fresh, "an old version", func(s *story) { s.events["read 2"] = read(history.Lookup, 40, s.v1) }},
		{Fresh, "no such name", func(s *story) { s.events["read 1"] = read(history.Lookup, 20) }},
		{Fresh, "unproven", func(s *story) { s.events["read 1"].Fresh = false }},
		{Linearizable, "an old version", func(s *story) { s.events["read 2"] = read(history.Lookup, 40, s.v1) }},
		{Linearizable, "read before it was sent", func(s *story) { s.events["read 1"] = read(history.Lookup, 20, s.v2) }},
		{Refusal, "refused but certified", func(s *story) {
			s.append3(alice, func(*record.Content) {})
			s.send3()
			s.events["3"].Outcome = history.Refused
		}},
		{Refusal, "a strange error", func(s *story) { s.events["refused"].Outcome = history.Undocumented }},
		{Quorum, "a fresh answer", func(s *story) { s.events["x"] = read(history.Lookup, 55, s.v2) }},
		{Quorum, "a write", func(s *story) { s.events["outage"].Start, s.events["outage"].End = 29, 38 }},
		{StaleReads, "called fresh", func(s *story) { s.events["stale"].Fresh = true }},
		{StaleReads, "none", func(s *story) { delete(s.events, "stale") }},
		{Progress, "no write", func(s *story) { s.events["calm"].Start = 15 }},
		{Progress, "one client starved", func(s *story) { s.events["calm"].Error = "gave up" }},
		{Progress, "no lookup", func(s *story) { delete(s.events, "read 1") }},
		{Progress, "no recovery", func(s *story) { s.events["end"].Operators[1].State = "recovering" }},
		{Innocent, "evidence", func(s *story) { s.events["evidence"].Accused = []int{liar, 4} }},
		{Innocent, "a conviction", func(s *story) { s.events["end"].Operators[0].Convicted = []int{1} }},
		{Innocent, "a batch's number used again", func(s *story) {
			s.batches = 0
			s.events["replay"].Proof = s.certify(s.v2, cert.KindFastPath, nine...)
		}},
		{Innocent, "two early endorsements", func(s *story) { s.events["rival"] = s.write(31, s.rival, s.rival) }},
		{EqualRoots, "a fork", func(s *story) { s.events["end"].Operators[1].Digest = "b" }},
		{EqualRoots, "a laggard", func(s *story) { s.events["end"].Operators[1].Checkpoint = 6 }},
		{EqualRoots, "cut short", func(s *story) { delete(s.events, "end") }},
		{NoCrash, "an exit", func(s *story) { s.events["x"] = &history.Event{Kind: history.Crash} }},
	} {
		s := newStory()
		c.doctor(s)
		if v := s.verdict(); v.Broken[c.breaks] == nil {
			t.Errorf("%s: %s went unnoticed; broken are %q", c.breaks, c.what, v.Broken)
		}
	}
}

// replace adds a change of roster that gives a seat to a new key.
func (s *story) replace(seat int) {
	present := s.genesis.Roster
	newcomer := present.Operators[seat]
	newcomer.Key, newcomer.SealingKey = key(40).Public(), roster.SealingKeyOf(key(40))
	var offline []record.PrivateKey
	for _, seat := range nine {
		offline = append(offline, key(50+seat))
	}
	change := must(must(present.Replace(seat, newcomer)).Sign(s.genesis.ID(), present.Record, offline...))
	s.events["roster"] = &history.Event{Kind: history.Roster, Proof: s.certify(change, cert.KindWinners, nine...)}
}

// The story's certificates are by seats 0 to 8, under the first roster.
func TestARetiredKeyCountsOnlyForAClientThatHadNotHeardOfTheChange(t *testing.T) {
	for _, c := range []struct {
		what     string
		replaced int
		known    uint64
		valid    bool
	}{
		{"a signer has left, and the client knew", 8, 2, false},
		{"a signer has left, and the client did not know", 8, 1, true},
		{"another operator has left, and the client knew", 9, 2, false},
		{"another operator has left, and the client did not know", 9, 1, true},
		{"the client knew of a change that the history lacks", 9, 3, false},
	} {
		s := newStory()
		s.replace(c.replaced)
		s.events["update"].KnownRoster = c.known
		if broken := s.verdict().Broken[Certified]; (broken == nil) != c.valid {
			t.Errorf("%s: broken are %q", c.what, broken)
		}
	}
}

// Dropping reads to spare Porcupine must never change its verdict.
func TestFewerReadsGiveTheSameVerdict(t *testing.T) {
	rng, verdicts := rand.New(rand.NewPCG(1, 1)), map[bool]int{}
	for range 5000 {
		var all []porcupine.Operation
		var requests []request
		for range 8 {
			start := rng.IntN(30)
			r := request{Event: read([]history.Kind{history.Lookup, history.Stale}[rng.IntN(2)], time.Duration(start))}
			r.End = r.Start + time.Duration(rng.IntN(8))
			if version := uint64(start+rng.IntN(15)) / 15; version > 0 {
				r.got = append(r.got, &proof.Record{Version: version})
			}
			requests, all = append(requests, r), append(all, reads([]request{r})[0])
		}
		swaps := []porcupine.Operation{{Input: swap{next: state{version: 1}}, Call: 5, Return: 99}, {Input: swap{next: state{version: 2}}, Call: 20, Return: 99}}
		want := porcupine.CheckOperations(register, append(all, swaps...))
		if got := porcupine.CheckOperations(register, append(reads(requests), swaps...)); got != want {
			t.Fatalf("%v: got %t, want %t", requests, got, want)
		}
		verdicts[want]++
	}
	if min(verdicts[true], verdicts[false]) < 100 {
		t.Errorf("too one-sided to show anything: %v", verdicts)
	}
}

func TestTheTwoCheckersCannotBeShownDifferentRecords(t *testing.T) {
	s := newStory()
	e := *s.events["read 1"]
	e.Digests = history.Digests{Version: 1, Got: s.v1.Digest().String()}
	h := &history.History{Header: history.Header{Genesis: must(json.Marshal(s.genesis))}, Events: []history.Event{e}}
	must(Check(h))
	h.Events[0].Digests.Got = s.v2.Digest().String()
	if _, err := Check(h); err == nil {
		t.Error("a lookup whose digest is not its record's was accepted")
	}
}

func TestOnlyAClaimThatHasLostMayBeShownALaterVersion(t *testing.T) {
	s := newStory()
	late := must(record.Content{Name: name, Version: 1, Owner: record.Sole(bob.Public())}.Sign(s.genesis.ID(), nil, bob))
	s.events["late"] = s.claim(45, late, s.v2)
	if v := s.verdict(); len(v.Broken) > 0 {
		t.Errorf("a loser that is shown the newest record breaks %q", v.Broken)
	}
	s.events["late"].Outcome = history.Saved
	if s.verdict().Broken[Certified] == nil {
		t.Error("a loser was told that it is saved")
	}
	s.events["late"] = s.claim(45, s.v1, s.v2)
	if s.verdict().Broken[Certified] == nil {
		t.Error("the winner was told that it has lost")
	}
}

func TestALoserIsShownOnlyWhatClaimPromises(t *testing.T) {
	const after = 90 // the story's last version has been shown
	for _, c := range []struct {
		what    string
		at      time.Duration
		byClaim bool
		key     record.PrivateKey
		data    string
		shown   int
		breaks  Promise
	}{
		{"the newest version", after, true, bob, "", 3, ""},
		{"a version that has been replaced", after, true, bob, "", 2, Fresh},
		{"a stranger's version 1 that has been replaced", after, true, bob, "", 1, Fresh},
		{"its own key's version 1 that has been replaced", after, true, alice, "other", 1, Fresh},
		{"the very owner and data that it wants", after, true, alice, "2", 3, Certified},
		{"version 1 of any age, after Submit", time.Hour, false, bob, "", 1, ""},
		{"a later version, after Submit", after, false, bob, "", 3, Certified},
	} {
		s := newStory()
		s.append3(alice, func(*record.Content) {})
		s.send3()
		sent := must(record.Content{Name: name, Version: 1, Owner: record.Sole(c.key.Public()), Data: []byte(c.data)}.Sign(s.genesis.ID(), nil, c.key))
		s.events["late"] = s.write(c.at, sent, must(record.Parse(s.events["versions"].Got[c.shown-1])))
		s.events["late"].ByClaim = c.byClaim
		if broken := s.verdict().Broken; c.breaks == "" && len(broken) > 0 || c.breaks != "" && broken[c.breaks] == nil {
			t.Errorf("a loser is shown %s: want %q broken, but the judge finds %q", c.what, c.breaks, broken)
		}
	}
}
