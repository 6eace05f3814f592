package cert

import (
	"bytes"
	"encoding/hex"
	"math/big"
	"slices"
	"strings"

	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// vectors makes docs/vectors.json. Every verdict is written here by hand, never taken from the code under test.
func (w *world) vectors() []vector {
	return slices.Concat(integerVectors(), signatureVectors(), w.recordVectors(), w.certifiedVectors(), w.answerVectors(), w.rosterVectors(), w.evidenceVectors())
}

func unhex(s string) []byte { return must(hex.DecodeString(s)) }

func integerVectors() (vectors []vector) {
	add := func(name, verdict, raw string, value uint64) {
		vectors = append(vectors, vector{Type: "integer", Name: name, Verdict: verdict, Value: value, Bytes: unhex(raw)})
	}
	add("zero", ok, "00", 0)
	add("two bytes", ok, "ac02", 300)
	add("the largest", ok, "ffffffffffffff0f", 1<<53-1)
	add("one more than the largest", malformed, "8080808080808010", 0)
	add("beyond 64 bits", malformed, "ffffffffffffffffffff01", 0)
	add("zero, not minimal", malformed, "8000", 0)
	add("one, not minimal", malformed, "818000", 0)
	add("cut short", malformed, "80", 0)
	add("a trailing byte", malformed, "0100", 0)
	return vectors
}

// Points of small order, the last two in spellings that RFC 8032 rejects.
var (
	identity      = unhex("01" + strings.Repeat("00", 31))
	orderEight    = unhex("26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05")
	negativeZeroX = unhex("01" + strings.Repeat("00", 30) + "80")
	unreducedY    = unhex("ee" + strings.Repeat("ff", 30) + "7f")
)

func signatureVectors() (vectors []vector) {
	message, zero := []byte("ark"), make([]byte, 32)
	add := func(name, verdict string, key, r, s []byte) {
		vectors = append(vectors, vector{Type: "signature", Name: name, Verdict: verdict, Key: key, Message: message, Bytes: slices.Concat(r, s)})
	}
	alice, bob, sig := key("alice").Public(), key("bob").Public(), key("alice").Sign(message)
	add("ordinary", ok, alice[:], sig[:32], sig[32:])
	add("another key", invalid, bob[:], sig[:32], sig[32:])
	add("S plus the group's order", invalid, alice[:], sig[:32], plusOrder(sig[32:]))
	add("a key that is not on the curve", invalid, unhex("02"+strings.Repeat("00", 31)), identity, zero)
	add("R is not on the curve", invalid, identity, unhex("02"+strings.Repeat("00", 31)), zero)
	add("ZIP-215: holds only with the cofactor", ok, identity, orderEight, zero)
	add("ZIP-215: a key of order 8", ok, orderEight, identity, zero)
	add("ZIP-215: R has an unreduced y", ok, identity, unreducedY, zero)
	add("ZIP-215: R has x = -0", ok, identity, negativeZeroX, zero)
	add("ZIP-215: the key has an unreduced y", ok, unreducedY, identity, zero)
	add("ZIP-215: the key has x = -0", ok, negativeZeroX, identity, zero)
	return vectors
}

func plusOrder(scalar []byte) []byte {
	order, _ := new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)
	b := slices.Clone(scalar)
	slices.Reverse(b)
	order.Add(order, new(big.Int).SetBytes(b)).FillBytes(b)
	slices.Reverse(b)
	return b
}

// forge encodes a record without any of the checks in Sign. Each signer signs as the key with its index.
func forge(registry record.Digest, content record.Content, signers ...signer) []byte {
	raw := append(codec.Append(nil, &content), byte(len(signers)))
	for _, s := range signers {
		raw = codec.Append(raw, &record.Share{Key: s.index, Signature: key(s.name).Sign(content.Message(registry))})
	}
	return raw
}

type signer struct {
	index int
	name  string
}

func (w *world) recordVectors() (vectors []vector) {
	alice, bob, carol := signer{0, "alice"}, signer{1, "bob"}, signer{2, "carol"}
	add := func(name, verdict string, previous *record.Record, edit func(*record.Content), signers ...signer) *record.Record {
		vec, content := vector{Type: "record", Name: name, Verdict: verdict}, w.chain[0].Content
		if previous != nil {
			vec.Previous, content = previous.Bytes(), previous.Next()
		}
		edit(&content)
		if vec.Bytes = forge(w.id(), content, signers...); verdict == ok {
			vec.Value = content.Version
		}
		vectors = append(vectors, vec)
		r, _ := record.Parse(vec.Bytes)
		return r
	}
	same := func(*record.Content) {}
	named := func(name string) func(*record.Content) { return func(c *record.Content) { c.Name = name } }
	owned := func(threshold int, names ...string) func(*record.Content) {
		return func(c *record.Content) {
			c.Owner = record.Owner{Threshold: threshold}
			for _, name := range names {
				c.Owner.Keys = append(c.Owner.Keys, key(name).Public())
			}
		}
	}
	release := func(c *record.Content) { c.Owner, c.Data = record.Owner{}, nil }

	claim := add("a claim", ok, nil, same, alice)
	add("an international name", ok, nil, named("xn--bcher-kva.ark"), alice)
	add("an update", ok, claim, same, alice)
	shared := add("a transfer to 2 of 3", ok, claim, owned(2, "alice", "bob", "carol"), alice)
	add("signed by 2 of 3", ok, shared, same, alice, carol)
	released := add("a release", ok, claim, release, alice)
	add("a claim after a release", ok, released, owned(1, "bob"), signer{0, "bob"})

	add("signed by the new owner", invalid, claim, owned(1, "bob"), signer{0, "bob"})
	add("not signed", invalid, claim, same)
	add("signed by 1 of the 2 needed", invalid, shared, same, alice)
	add("signed by 3 where 2 are needed", invalid, shared, same, alice, bob, carol)
	add("signed by a key that the owner lacks", invalid, claim, same, bob)
	add("a version skipped", invalid, claim, func(c *record.Content) { c.Version++ }, alice)
	add("another parent", invalid, claim, func(c *record.Content) { c.Prev[0]++ }, alice)
	add("another name than the parent's", invalid, claim, named("other.ark"), alice)
	add("a release of a released name", invalid, released, release, alice)

	add("one key counted twice", malformed, shared, same, alice, alice)
	add("signatures out of order", malformed, shared, same, bob, alice)
	add("version 0", malformed, nil, func(c *record.Content) { c.Version = 0 }, alice)
	add("a release as version 1", malformed, nil, release, alice)
	add("a release with data", malformed, claim, owned(0), alice)
	add("a threshold of 0", malformed, claim, owned(0, "alice"), alice)
	add("a threshold above the keys", malformed, claim, owned(2, "alice"), alice)
	add("a repeated key", malformed, claim, owned(2, "bob", "bob"), alice)
	add("nine keys", malformed, claim, owned(1, strings.Split("abcdefghi", "")...), alice)
	add("4097 bytes of data", malformed, claim, func(c *record.Content) { c.Data = make([]byte, record.MaxData+1) }, alice)
	for _, point := range [][]byte{identity, orderEight, negativeZeroX, unreducedY} {
		weak := func(c *record.Content) { c.Owner = record.Sole(record.PublicKey(point)) }
		add("an owner of small order, "+hex.EncodeToString(point), malformed, claim, weak, alice)
	}
	for _, name := range []string{"Alice.ark", "alice", "a.b.ark", "-a.ark", "ab--c.ark", "bücher.ark", "a.ark\n", "@checkpoint", strings.Repeat("a", 64) + ".ark"} {
		add("the name "+name, malformed, nil, named(name), alice)
	}
	padded := bytes.Replace(claim.Bytes(), []byte(".ark\x01"), []byte(".ark\x81\x00"), 1)
	two := func(at int) []byte { return slices.Replace(slices.Clone(claim.Bytes()), at, at+1, 2) }
	return append(vectors,
		vector{Type: "record", Name: "format 2", Verdict: unsupported, Bytes: two(0)},
		vector{Type: "record", Name: "a key of algorithm 2", Verdict: unsupported, Bytes: two(bytes.Index(claim.Bytes(), claim.Owner.Keys[0][:]) - 1)},
		vector{Type: "record", Name: "a signature of algorithm 2", Verdict: unsupported, Bytes: two(len(claim.Bytes()) - 65)},
		vector{Type: "record", Name: "signed for another registry", Verdict: invalid, Bytes: forge(record.Digest{1}, claim.Content, alice)},
		vector{Type: "record", Name: "a version that is not minimal", Verdict: malformed, Bytes: padded},
		vector{Type: "record", Name: "a trailing byte", Verdict: malformed, Bytes: append(slices.Clone(claim.Bytes()), 0)})
}

func (w *world) certifiedVectors() (vectors []vector) {
	add := func(name, verdict string, follow int, c *Certified) {
		vec := vector{Type: "certified", Name: name, Verdict: verdict, Follow: follow, Bytes: encode(c)}
		if verdict == ok {
			vec.Value = c.Record.Version
		}
		vectors = append(vectors, vec)
	}
	r, rival := w.chain[0], w.claim(claimed, "mallory")
	edited := func(edit func(*Quorum)) *Certified {
		c := w.certified(r, 1)
		edit(c.Certificate)
		return c
	}
	last := func(s Signed) *Certified { return edited(func(q *Quorum) { q.Members[8] = s.Member }) }
	byPath := func(r *record.Record, number uint64, names tree, later ...*record.Record) *Certified {
		return &Certified{Record: r, Later: later, Checkpoint: w.checkpoint(number, names, 1), Path: names.path(r.Slot().Name)}
	}
	wiped := func(h *Header) { h.Incarnations[3] = 1 }

	add("a certificate", ok, 0, w.certified(r, 1))
	add("in the other shard", ok, 0, w.certified(w.claim(elsewhere, "bob"), 1))
	add("with a member that has recovered", ok, 0, w.certified(r, 1, wiped))
	add("under an earlier roster, by keys that are all still seated", ok, 1, edited(func(q *Quorum) {
		q.Members = append(q.Members[1:], w.say(1, 9, q.Entry).Member)
	}))
	add("under a later roster", ok, 1, w.certified(r, 2))
	add("a path to a checkpoint", ok, 0, byPath(w.chain[1], 5, w.names))
	add("an old version, by its hash links", ok, 0, byPath(r, 5, w.names, w.chain[1]))
	add("an imported name", ok, 0, byPath(w.imported, 0, w.start))

	add("under a roster not yet followed", unknownRoster, 0, w.certified(r, 2))
	add("with a key that has since been retired", retired, 1, w.certified(r, 1))
	add("a path to a checkpoint with a retired key", retired, 1, byPath(w.chain[1], 5, w.names))
	add("a rival under a checkpoint with a retired key", invalid, 1, byPath(rival, 5, w.names))
	add("a quorum of 8", invalid, 0, edited(func(q *Quorum) { q.Members = q.Members[:8] }))
	add("a quorum of 10", invalid, 0, edited(func(q *Quorum) { q.Members = append(q.Members, w.say(1, 9, q.Entry).Member) }))
	add("a repeated seat", invalid, 0, last(w.say(1, 7, endorsement(r), func(h *Header) { h.Number++ })))
	add("seats out of order", invalid, 0, edited(func(q *Quorum) { slices.Reverse(q.Members) }))
	add("a seat signed for by another's key", invalid, 0, last(w.say(1, 7, endorsement(r), func(h *Header) { h.Seat = 8 })))
	add("a fourteenth seat", invalid, 0, last(w.say(1, 13, endorsement(r), func(h *Header) { h.Incarnations = make([]uint64, 14) })))
	add("too few incarnations", invalid, 0, last(w.say(1, 8, endorsement(r), func(h *Header) { h.Incarnations = h.Incarnations[:9] })))
	add("no incarnation of its own", malformed, 0, last(w.say(1, 8, endorsement(r), func(h *Header) { h.Incarnations = nil })))
	add("an outdated incarnation, known to a later seat", invalid, 0, last(w.say(1, 8, endorsement(r), wiped)))
	add("an outdated incarnation, known to an earlier seat", invalid, 0, edited(func(q *Quorum) { q.Members[0] = w.say(1, 0, q.Entry, wiped).Member }))
	add("mixed rosters", invalid, 1, last(w.say(2, 8, endorsement(r))))
	add("roster 0", invalid, 0, w.certified(r, 0))
	add("mixed rounds", invalid, 0, last(w.say(1, 8, Entry{Endorsement, 1, r.Slot(), r.Digest()})))
	add("signed in the wrong shard", invalid, 0, w.certified(r, 1, func(h *Header) { h.Shard = 1 }))
	add("a proof passed off as a certificate", invalid, 0, &Certified{Record: r, Certificate: w.quorum(1, Entry{Vote, 0, r.Slot(), r.Digest()})})
	add("a rival's certificate", invalid, 0, &Certified{Record: rival, Certificate: w.quorum(1, endorsement(r))})
	add("a rival under the winner's path", invalid, 0, byPath(rival, 5, w.names))
	add("a rival linked to the winner's successor", invalid, 0, byPath(rival, 5, w.names, w.chain[1]))
	add("an invented import", invalid, 0, byPath(rival, 0, tree{leafOf(rival)}))
	uncertified := byPath(w.chain[1], 5, w.names)
	uncertified.Checkpoint.Certificate = nil
	add("a checkpoint without a certificate", invalid, 0, uncertified)
	return vectors
}

func (w *world) answerVectors() (vectors []vector) {
	// Each case edits the statements before they are signed, and the answer after.
	add := func(name, verdict, asked string, follow int, before func(*Statement), after func(*Ask, *Answer, *Item)) {
		if before == nil {
			before = func(*Statement) {}
		}
		ask, a := w.lookup(asked, uint64(follow+1), before)
		if after != nil {
			after(ask, a, &a.Items[0])
		}
		vec := vector{Type: "answer", Name: name, Verdict: verdict, Follow: follow, Ask: encode(ask), Bytes: encode(a)}
		if verdict == ok {
			vec.Value = a.Items[0].Version()
		}
		vectors = append(vectors, vec)
	}
	one := func(edit func(*Statement)) func(*Statement) {
		return func(s *Statement) {
			if s.Seat == 12 {
				edit(s)
			}
		}
	}
	except := func(list ...Exception) func(*Statement) { return one(func(s *Statement) { s.Exceptions = list }) }
	show := func(r *record.Record, version uint64) func(*Ask, *Answer, *Item) {
		return func(_ *Ask, _ *Answer, it *Item) { it.Record, it.Certificate = r, w.quorum(version, endorsement(r)) }
	}
	from := func(names tree, number, version uint64) func(*Ask, *Answer, *Item) {
		return func(ask *Ask, a *Answer, it *Item) {
			a.Checkpoint, *it = w.checkpoint(number, names, version), Item{Path: names.path(ask.Names[0])}
		}
	}
	ending := func(atLeaf bool) string {
		name := unclaimed
		for (w.names.path(record.HashName(name)).End != nil) != atLeaf {
			name = nameIn(0, "x"+strings.TrimSuffix(name, record.Suffix))
		}
		return name
	}

	add("present", ok, claimed, 0, nil, nil)
	add("absent: the path ends at another name", ok, ending(true), 0, nil, nil)
	add("absent: the path ends at nothing", ok, ending(false), 0, nil, nil)
	add("an exception that is met", ok, claimed, 0, except(Exception{2, 0, 3}), show(w.chain[2], 1))
	add("claimed since the checkpoint", ok, unclaimed, 0, except(Exception{2, 0, 1}), show(w.claim(unclaimed, "bob"), 1))
	add("exceptions for other names", ok, claimed, 0, except(Exception{0, 0, 9}, Exception{2, 1, 9}), nil)
	add("a statement about an older checkpoint", ok, claimed, 0, one(func(s *Statement) { s.Checkpoint-- }), nil)
	add("after a roster change", ok, claimed, 1, nil, nil)

	add("8 statements", notFresh, claimed, 0, nil, func(_ *Ask, a *Answer, _ *Item) { a.Statements = a.Statements[1:] })
	add("no statements", notFresh, claimed, 0, nil, func(_ *Ask, a *Answer, _ *Item) { a.Statements = nil })
	add("a repeated statement", notFresh, claimed, 0, nil, func(_ *Ask, a *Answer, _ *Item) { a.Statements[0] = a.Statements[1] })
	add("an exception that is not met", notFresh, claimed, 0, except(Exception{2, 0, 3}), nil)
	add("absent, but for an exception", notFresh, unclaimed, 0, except(Exception{2, 0, 1}), nil)
	add("a statement about a newer checkpoint", notFresh, claimed, 0, one(func(s *Statement) { s.Checkpoint++ }), nil)
	add("absent from an old checkpoint", notFresh, claimed, 0, nil, from(w.start, 0, 1))
	add("statements under a replaced roster", notFresh, claimed, 1, func(s *Statement) { s.Roster = 1 }, nil)

	add("a checkpoint invented by 5 retired keys and 4 liars", retired, claimed, 5, nil, from(nil, 6, 1))
	add("a version invented by 5 retired keys and 4 liars", retired, claimed, 5, nil, show(w.chain[2], 1))
	add("statements under a roster not yet followed", unknownRoster, claimed, 0, func(s *Statement) { s.Roster = 2 }, nil)
	add("statements under mixed rosters", invalid, claimed, 1, one(func(s *Statement) { s.Roster = 1 }), nil)
	add("another nonce", invalid, claimed, 0, nil, func(ask *Ask, _ *Answer, _ *Item) { ask.Nonce[0]++ })
	add("another place in the question", invalid, claimed, 0, nil, func(_ *Ask, a *Answer, _ *Item) { a.Index = 1 })
	add("a position that was not asked", invalid, claimed, 0, nil, func(_ *Ask, _ *Answer, it *Item) { it.Position = 1 })
	add("a statement from another shard", invalid, claimed, 0, one(func(s *Statement) { s.Shard = 1 }), nil)
	add("absent from the wrong shard", invalid, elsewhere, 0, nil, nil)
	add("an exception removed", invalid, claimed, 0, except(Exception{2, 0, 3}), func(_ *Ask, a *Answer, _ *Item) { a.Statements[8].Exceptions = nil })
	add("exceptions out of order", invalid, claimed, 0, except(Exception{2, 0, 1}, Exception{2, 0, 3}), nil)
	add("forged absence: the record left out", invalid, claimed, 0, nil, func(_ *Ask, _ *Answer, it *Item) { it.Record = nil })
	add("forged absence: the leaf left out", invalid, claimed, 0, nil, func(_ *Ask, _ *Answer, it *Item) { it.Record, it.Path.End = nil, nil })
	add("forged absence: another name's path", invalid, claimed, 0, nil, func(_ *Ask, _ *Answer, it *Item) { *it = Item{Path: w.names.path(w.imported.Slot().Name)} })
	add("forged absence: another root", invalid, claimed, 0, nil, func(_ *Ask, a *Answer, it *Item) { a.Checkpoint.Root, *it = record.Digest{}, Item{} })
	add("a newer record without a certificate", invalid, claimed, 0, nil, func(_ *Ask, _ *Answer, it *Item) { it.Record = w.chain[2] })
	add("an older record with its certificate", invalid, claimed, 0, nil, show(w.chain[0], 1))
	add("another name's record with its certificate", invalid, unclaimed, 0, nil, show(w.chain[2], 1))
	return vectors
}

func (w *world) rosterVectors() (vectors []vector) {
	add := func(name, verdict string, change *Certified) {
		vec := vector{Type: "roster", Name: name, Verdict: verdict, Bytes: encode(change)}
		if verdict == ok {
			vec.Value = change.Record.Version
		}
		vectors = append(vectors, vec)
	}
	first := w.genesis.Roster
	// edited is fully signed and certified: only its contents are wrong.
	edited := func(edit func(label *string, operators []roster.Operator)) *Certified {
		label, operators := first.Label, slices.Clone(first.Operators)
		edit(&label, operators)
		next := first.Record.Next()
		next.Data = encode(codec.Func(func(c *codec.Codec) {
			c.String(&label, 255)
			codec.List(c, &operators, roster.MaxSeats, (*roster.Operator).Code)
		}))
		return w.certified(w.signRoster(first, next), 1)
	}
	change := w.changes[0].Record
	add("a seat changes hands", ok, w.changes[0])
	add("an operator moves", ok, edited(func(_ *string, o []roster.Operator) { o[2].Addrs = []string{"b:1", "b:2"} }))
	add("certified by the roster that it makes", unknownRoster, w.certified(change, 2))
	add("a version skipped", invalid, w.certified(w.changes[1].Record, 1))
	add("signed by 8 offline keys", invalid, w.certified(must(change.With(change.Shares[:8])), 1))
	add("signed, but not certified", invalid, &Certified{Record: change, Certificate: w.quorum(1, Entry{Vote, 0, change.Slot(), change.Digest()})})
	add("two seats at once", invalid, edited(func(_ *string, o []roster.Operator) { o[0].Key, o[1].Key = key("a").Public(), key("b").Public() }))
	add("one key in two seats", invalid, edited(func(_ *string, o []roster.Operator) { o[0].Key = o[1].Key }))
	add("a key of small order", invalid, edited(func(_ *string, o []roster.Operator) { o[0].Key = record.PublicKey(orderEight) }))
	add("another label", invalid, edited(func(label *string, _ []roster.Operator) { *label = "other" }))
	add("a shard without an address", invalid, edited(func(_ *string, o []roster.Operator) { o[5].Addrs = o[5].Addrs[:1] }))
	return vectors
}

func (w *world) evidenceVectors() (vectors []vector) {
	add := func(name, verdict string, entries bool, a, b Signed) {
		vec := vector{Type: "evidence", Name: name, Verdict: verdict, Follow: 1, Bytes: encode(&Evidence{a, b, entries})}
		if verdict == ok {
			vec.Value = uint64(a.Header.Seat)
		}
		vectors = append(vectors, vec)
	}
	one, other := endorsement(w.chain[0]), endorsement(w.claim(claimed, "mallory"))
	later, vote, nextSlot := other, other, endorsement(w.chain[1])
	later.Round, vote.Kind = 1, Vote
	next, announce := func(h *Header) { h.Number++ }, func(h *Header) { h.Number = 0 }
	a := w.say(1, 4, one)

	add("two endorsements in one round", ok, true, a, w.say(1, 4, other, next))
	add("one key, under two rosters", ok, true, a, w.say(2, 4, other, next))
	add("by a key that has since been retired", ok, true, w.say(1, 0, one), w.say(1, 0, other, next))
	add("two batches under one number", ok, false, a, w.say(1, 4, nextSlot))
	add("the same thing twice", invalid, true, a, w.say(1, 4, one, next))
	add("a change of mind in a later round", invalid, true, a, w.say(1, 4, later, next))
	add("a vote and an endorsement", invalid, true, a, w.say(1, 4, vote, next))
	add("two slots", invalid, true, a, w.say(1, 4, nextSlot, next))
	add("two operators", invalid, true, a, w.say(1, 5, other))
	add("two holders of one seat", invalid, true, w.say(1, 0, one), w.say(2, 0, other))
	add("two incarnations", invalid, true, a, w.say(1, 4, other, func(h *Header) { h.Incarnations[4]++ }))
	add("an entry that is not in its batch", invalid, true, a, Signed{other, a.Member})
	add("one batch twice", invalid, false, a, a)
	add("two numbers", invalid, false, a, w.say(1, 4, other, next))
	add("two shards", invalid, false, a, w.say(1, 4, other, func(h *Header) { h.Shard = 1 }))
	add("two announcements", invalid, false, w.say(1, 4, one, announce), w.say(1, 4, other, announce))
	add("framed by another key", invalid, false, a, w.say(1, 5, other, func(h *Header) { h.Seat = 4 }))
	return vectors
}
