package wide

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

const (
	storyName = secretPrefix + "a.ark"
	storyLiar = 3
)

func key(i int) record.PrivateKey { return record.KeyFromSeed([32]byte{byte(i)}) }

var alice, bob = key(100), key(101)

// A story is a recording in which every promise is kept, until a test falsifies it. Alice claims a name and changes it twice, the
// second time by a dynamic update. She releases it, and Bob claims it. The operators will sign anything.
type story struct {
	genesis *roster.Genesis
	v       []*record.Record // by version
	rival   *record.Record   // of version 2
	events  map[string]*event
	batches uint64
}

func newStory() *story {
	var operators []roster.Operator
	for seat := range seats {
		operators = append(operators, roster.Operator{Name: fmt.Sprint(seat), Key: key(seat).Public(), SealingKey: roster.SealingKeyOf(key(seat)),
			OfflineKey: key(50 + seat).Public(), Addrs: []string{"host:1"}})
	}
	s := &story{genesis: &roster.Genesis{Roster: get(roster.New("test", operators))}, v: []*record.Record{nil}}
	s.v = append(s.v, s.next(0, &alice, "token-1"))
	s.v = append(s.v, s.next(1, &alice, "token-2"))
	s.v = append(s.v, s.next(2, &alice, "token-3"))
	s.v = append(s.v, s.next(3, nil, ""))
	s.v = append(s.v, s.next(4, &bob, "token-5"))
	s.rival = s.next(1, &alice, "token-20")
	s.events = map[string]*event{
		"absent":  s.read(0, viaGo, 0),
		"claim":   s.write(10, s.v[1], s.v[1]),
		"served":  {Kind: kindServed, Start: seconds(19), End: seconds(49)},
		"refused": at(20, event{Kind: kindWrite, Via: viaGo, Sent: s.next(1, &alice, "token-21").Bytes(), Outcome: refused}),
		"thief":   at(20, event{Kind: kindWrite, Via: viaGo, Sent: s.next(1, &bob, "token-22").Bytes(), Outcome: refused, Wrong: "a thief's"}),
		"set":     s.write(30, s.v[2], s.v[2]),
		"rival":   s.write(30, s.rival, s.v[2]),

		"claim again": at(40, event{Kind: kindWrite, Via: viaGo, Call: "Claim", Token: "token-23", Outcome: lost, Got: raw(s.v[2]), Proof: s.certify(s.v[2])}),

		"history": at(40, event{Kind: kindRead, Via: viaGo, Call: callHistory, Earlier: raw(s.v[1]), Got: raw(s.v[2]), Outcome: answered}),

		"outage":      {Kind: kindOutage, Start: seconds(50), End: seconds(70)},
		"stale":       at(52, event{Kind: kindStale, Via: viaGo, Got: raw(s.v[1]), Outcome: answered}),
		"servfail":    at(60, event{Kind: kindRead, Via: viaCached, Outcome: refused}),
		"replay":      s.write(60, s.v[2], s.v[2]),
		"update":      at(80, event{Kind: kindWrite, Via: viaUpdate, Token: "token-3", Outcome: saved}),
		"cached":      s.read(82, viaCached, 2),
		"transfer":    at(85, event{Kind: kindStale, Via: viaTransfer, Token: "token-1", Outcome: answered}),
		"old disks":   {Kind: kindOldDisks, Start: seconds(90), End: seconds(95)},
		"caught up":   at(91, event{Kind: kindStale, Via: viaHTTP, Got: raw(s.v[3]), Outcome: answered}),
		"release":     s.write(100, s.v[4], s.v[4]),
		"bob's claim": at(110, event{Kind: kindWrite, Via: viaCLI, Call: "claim", Token: "token-5", Outcome: saved}),
		"check":       {Kind: kindCheck, Promise: auditPasses, Outcome: held},
		"final":       at(200, event{Kind: kindFinal, Got: raw(s.v[1:]...), Outcome: answered}),
	}
	for _, way := range []via{viaGo, viaCLI, viaHTTP, viaRDAP, viaDNS, viaCached} {
		s.events["read by "+string(way)] = s.read(40, way, 2)
	}
	return s
}

func seconds(n int) time.Duration { return time.Duration(n) * time.Second }

// at places a request about the story's name, which takes a second.
func at(second int, e event) *event {
	e.Name, e.Start, e.End = storyName, seconds(second), seconds(second+1)
	return &e
}

func raw(records ...*record.Record) (encoded [][]byte) {
	for _, r := range records {
		encoded = append(encoded, r.Bytes())
	}
	return encoded
}

// next returns a rightly signed successor of some version. With no owner it is a release.
func (s *story) next(after int, owner *record.PrivateKey, token string) *record.Record {
	next := record.Content{Name: storyName, Version: 1}
	if after > 0 {
		next = s.v[after].Next()
	}
	if next.Owner, next.Data = (record.Owner{}), nil; owner != nil {
		next.Owner, next.Data = record.Sole(owner.Public()), dataOf(token)
	}
	return get(next.Sign(s.genesis.ID(), s.v[after], alice, bob))
}

func (s *story) certify(r *record.Record) []byte { return s.certifyBy(r, 0, 1, 2, 3, 4, 5, 6, 7, 8) }

func (s *story) certifyBy(r *record.Record, signers ...int) []byte {
	return s.signAll(r, &cert.Quorum{Entry: cert.FastPathEntry(r)}, signers...)
}

func (s *story) signAll(r *record.Record, q *cert.Quorum, signers ...int) []byte {
	s.batches++
	for _, seat := range signers {
		header := cert.Header{Roster: 1, Seat: seat, Number: s.batches}
		q.Members = append(q.Members, cert.NewBatch(s.genesis.ID(), key(seat), header, []cert.Entry{q.Entry}).Signed(0).Member)
	}
	return get((&cert.Certified{Record: r, Certificate: q}).MarshalBinary())
}

func (s *story) write(second int, sent, got *record.Record) *event {
	e := at(second, event{Kind: kindWrite, Via: viaGo, Limit: writeLimit, Sent: sent.Bytes(), Got: raw(got), Proof: s.certify(got), Known: 1, Outcome: saved})
	if sent != got {
		e.Outcome = lost
	}
	return e
}

// read shows a version as that way of reading does.
func (s *story) read(second int, way via, version int) *event {
	e := at(second, event{Kind: kindRead, Via: way, Limit: lookupLimit, Outcome: answered})
	switch r := s.v[version]; {
	case r == nil:
	case way == viaDNS || way == viaCached:
		e.Token = tokenOf(r)
	case way == viaRDAP || way == viaCLI || way == viaList:
		digest := r.Digest()
		e.Digest = fmt.Sprintf("%x", digest[:])
	default:
		e.Got = raw(r)
	}
	return e
}

func (s *story) drop(names ...string) {
	for _, name := range names {
		delete(s.events, name)
	}
}

// loseTheEnd has the name end at version 3, though its release was saved, and puts a rescue after that.
func (s *story) loseTheEnd(givenUp map[string]uint64) {
	s.drop("bob's claim")
	s.events["rescue"] = &event{Kind: kindRescue, Start: seconds(120), End: seconds(130), GivenUp: givenUp}
	s.events["after the rescue"], s.events["final"].Got = s.read(140, viaGo, 3), raw(s.v[1:4]...)
}

func (s *story) recording() []event {
	events := []event{{Kind: kindRun, Genesis: get(json.Marshal(s.genesis)), Liars: []int{storyLiar}}}
	for _, name := range slices.Sorted(maps.Keys(s.events)) {
		events = append(events, *s.events[name])
	}
	return events
}
