package cert

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"math/big"
	"slices"
	"strings"

	"golang.org/x/net/idna"

	"github.com/ark-registry/ark/codec"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// vectors makes docs/vectors.json. Every verdict is written here by hand, never taken from the code under test.
func (w *world) vectors() []vector {
	return slices.Concat(
		integerVectors(), signatureVectors(), w.recordVectors(), w.claimVectors(), genesisVectors(), w.batchVectors(),
		w.bundleVectors(), w.certifiedVectors(), w.runVectors(), w.forgeryVectors(), w.checkpointVectors(), w.answerVectors(), w.rosterVectors(),
		w.historyVectors(), w.evidenceVectors(), w.fileVectors(), w.rescueVectors(),
	)
}

// A vectorList gathers vectors whose bytes are the encoding of one value.
type vectorList []vector

// add appends a vector, and returns it for any further field to be set. The value counts only if the verdict is ok.
func (list *vectorList) add(kind, name, verdict string, value uint64, encoded codec.Value) *vector {
	if verdict != ok {
		value = 0
	}
	*list = append(*list, vector{Type: kind, Name: name, Verdict: verdict, Value: value, Bytes: encode(encoded)})
	return &(*list)[len(*list)-1]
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

// Points of small order, some in spellings that RFC 8032 rejects.
var (
	identity      = unhex("01" + strings.Repeat("00", 31))
	orderEight    = unhex("26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05")
	negativeZeroX = unhex("01" + strings.Repeat("00", 30) + "80")
	unreducedY    = unhex("ee" + strings.Repeat("ff", 30) + "7f")

	otherSmallOrder = [][]byte{
		make([]byte, 32),
		unhex("c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a"),
		unhex("ec" + strings.Repeat("ff", 30) + "7f"),
		unhex("ed" + strings.Repeat("ff", 30) + "7f"),
	}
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

	add("the longest name", ok, nil, named(strings.Repeat("a", 63)+".ark"), alice)
	add("a short name with a digit and a hyphen", ok, nil, named("0-9.ark"), alice)
	add("eight keys", ok, claim, owned(1, strings.Split("abcdefgh", "")...), alice)
	add("4096 bytes of data", ok, claim, func(c *record.Content) { c.Data = make([]byte, record.MaxData) }, alice)
	asRoster := func(keys, data int) func(*record.Content) {
		return func(c *record.Content) {
			owned(1, append([]string{"alice"}, strings.Split("bcdefghijklmnopq", "")[:keys-1]...)...)(c)
			c.Name, c.Data = record.RosterName, make([]byte, data)
		}
	}
	large := add("@roster, with 16 keys and 4097 bytes of data", ok, nil, asRoster(16, record.MaxData+1), alice)
	add("@roster, with 17 keys", malformed, nil, asRoster(17, 0), alice)
	// The length of the data takes one more byte than it did.
	add("@roster, of 65537 bytes", malformed, nil, asRoster(16, len(large.Data)+record.MaxSize-len(large.Bytes())), alice)

	add("signed by the new owner", invalid, claim, owned(1, "bob"), signer{0, "bob"})
	add("not signed", invalid, claim, same)
	add("signed by 1 of the 2 needed", invalid, shared, same, alice)
	add("signed by 3 where 2 are needed", invalid, shared, same, alice, bob, carol)
	add("signed by a key that the owner lacks", invalid, claim, same, bob)
	add("a version skipped", invalid, claim, func(c *record.Content) { c.Version++ }, alice)
	add("another parent", invalid, claim, func(c *record.Content) { c.Prev[0]++ }, alice)
	add("another name than the parent's", invalid, claim, named("other.ark"), alice)
	add("a release of a released name", invalid, released, release, alice)
	add("an unsigned release of a released name", invalid, released, release)
	add("version 2, after nothing", invalid, nil, func(c *record.Content) { c.Version = 2 }, alice)
	add("version 1, after version 1", invalid, claim, func(c *record.Content) { *c = claim.Content }, alice)
	add("one good signature and one bad", invalid, shared, same, alice, signer{1, "mallory"})

	add("one key counted twice", malformed, shared, same, alice, alice)
	add("signatures out of order", malformed, shared, same, bob, alice)
	add("a signature by key 16", malformed, claim, same, signer{16, "alice"})
	add("a release with a threshold", malformed, claim, func(c *record.Content) { c.Owner, c.Data = record.Owner{Threshold: 1}, nil }, alice)
	add("a threshold of 0, and no data", malformed, claim, func(c *record.Content) { c.Owner.Threshold, c.Data = 0, nil }, alice)
	add("version 0", malformed, nil, func(c *record.Content) { c.Version = 0 }, alice)
	add("a release as version 1", malformed, nil, release, alice)
	add("a release with data", malformed, claim, owned(0), alice)
	add("a threshold of 0", malformed, claim, owned(0, "alice"), alice)
	add("a threshold above the keys", malformed, claim, owned(2, "alice"), alice)
	add("a repeated key", malformed, claim, owned(2, "bob", "bob"), alice)
	add("nine keys", malformed, claim, owned(1, strings.Split("abcdefghi", "")...), alice)
	add("4097 bytes of data", malformed, claim, func(c *record.Content) { c.Data = make([]byte, record.MaxData+1) }, alice)
	for _, point := range append(otherSmallOrder, identity, orderEight, negativeZeroX, unreducedY) {
		weak := func(c *record.Content) { c.Owner = record.Sole(record.PublicKey(point)) }
		add("an owner of small order, "+hex.EncodeToString(point), malformed, claim, weak, alice)
	}
	for _, name := range []string{"Alice.ark", "alice", "a.b.ark", ".ark", "-a.ark", "a-.ark", "a/b.ark", "ab--c.ark", "bücher.ark", "a.ark\n", "@checkpoint", strings.Repeat("a", 64) + ".ark"} {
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

// claimVectors are for operators, who apply the whole rule for names.
func (w *world) claimVectors() (vectors vectorList) {
	add := func(name, verdict string, content record.Content, signedBy string) *vector {
		raw := forge(w.id(), content, signer{0, signedBy})
		return vectors.add("claim", name, verdict, content.Version, codec.Func(func(c *codec.Codec) { c.Fixed(raw) }))
	}
	named := func(label string) record.Content {
		content := w.chain[0].Content
		content.Name = must(idna.Punycode.ToASCII(label)) + record.Suffix
		return content
	}
	add("an ordinary name", ok, named("alice"), "alice")
	add("signed by another key", invalid, named("alice"), "mallory")
	add("an accented letter", ok, named("bücher"), "alice")
	add("an ideograph", ok, named("舟"), "alice")
	add("an ideograph of the second plane", ok, named("\U00020000"), "alice")
	add("a middle dot between two l's", ok, named("col·legi"), "alice")
	add("a middle dot elsewhere", invalid, named("a·b"), "alice")
	add("an emoji", invalid, named("😀"), "alice")
	add("a mark for symbols", invalid, named("a\u20d0"), "alice")
	add("a mark for music", invalid, named("a\U0001d165"), "alice")
	add("a capital letter", invalid, named("Ü"), "alice")
	add("two directions of writing", invalid, named("aא"), "alice")

	first := must(record.Parse(forge(w.id(), named("😀"), signer{0, "alice"})))
	add("an update, of a name that older rules allowed", ok, first.Next(), "alice").Previous = first.Bytes()
	add("an update of nothing", invalid, first.Next(), "alice")
	return vectors
}

// batchVectors are for operators, who hear whole batches, single entries, and quorums of votes.
func (w *world) batchVectors() (vectors vectorList) {
	entries := []Entry{endorsement(w.chain[0]), endorsement(w.chain[1]), {Kind: Proposal, Round: MaxRound}}
	batch := func(signedBy string, entries ...Entry) *Batch {
		return NewBatch(w.id(), key(signedBy), Header{Roster: 1, Seat: 2, Number: 1, Incarnations: make([]uint64, 13)}, entries)
	}
	good, forged := batch(holder(1, 2), entries...), batch("mallory", entries...)
	miscounted := *good.Header
	miscounted.Count++
	miscounted.Signature = key(holder(1, 2)).Sign(miscounted.Message(w.id()))
	vectors.add("batch", "three entries", ok, 3, good)
	vectors.add("batch", "no entries", ok, 0, batch(holder(1, 2)))
	vectors.add("batch", "signed by another key", invalid, 0, forged)
	vectors.add("batch", "another order", invalid, 0, &Batch{Header: good.Header, Entries: []Entry{entries[1], entries[0], entries[2]}})
	vectors.add("batch", "another count", invalid, 0, &Batch{Header: &miscounted, Entries: entries})

	vectors.add("signed", "an entry with its path", ok, 2, new(good.Signed(1)))
	vectors.add("signed", "signed by another key", invalid, 0, new(forged.Signed(1)))
	vectors.add("signed", "another entry's path", invalid, 0, &Signed{entries[0], good.Signed(1).Member})

	vote := Entry{Kind: Vote, Round: 1, Slot: entries[0].Slot, Digest: entries[0].Digest}
	vectors.add("quorum", "a proof", ok, uint64(Vote), w.quorum(1, vote))
	vote.Digest = record.Digest{}
	vectors.add("quorum", "nil votes", invalid, 0, w.quorum(1, vote))
	return vectors
}

func (w *world) checkpointVectors() (vectors vectorList) {
	add := func(name, verdict string, k *CertifiedCheckpoint) *vector {
		return vectors.add("checkpoint", name, verdict, k.Number, k)
	}
	add("certified", ok, w.checkpoint(5, w.names, 1))
	add("the import", ok, w.checkpoint(0, w.start, 1))
	add("the other shard's import", ok, &CertifiedCheckpoint{Checkpoint: Checkpoint{Shard: 1}})
	add("an empty start, where there was an import", invalid, new(CertifiedCheckpoint))
	add("of a shard that does not exist", invalid, w.certify(Checkpoint{Shard: 2, Number: 5}, 2))
	add("of shard 64", malformed, &CertifiedCheckpoint{Checkpoint: Checkpoint{Shard: 64}})
	fifth := w.checkpoint(5, w.names, 1)
	add("a flag of 2, before the certificate", malformed, fifth).Bytes[len(encode(&fifth.Checkpoint))] = 2
	add("the import, with a certificate", invalid, w.certify(w.checkpoint(0, w.start, 1).Checkpoint, 0))

	operators := slices.Clone(w.genesis.Roster.Operators[:4])
	for seat := range operators {
		operators[seat].Addrs = []string{"a:1", "a:2", "a:3"}
	}
	plain := must(json.Marshal(&roster.Genesis{Roster: must(roster.NewWithRules("three shards, and no import", vectorRules, operators))}))
	add("an empty start, where there was no import", ok, &CertifiedCheckpoint{Checkpoint: Checkpoint{Shard: 2}}).Genesis = plain
	add("an import, where there was none", invalid, w.checkpoint(0, w.start, 1)).Genesis = plain
	return vectors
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
	otherName, otherVersion := endorsement(r), endorsement(r)
	otherName.Slot.Name = record.HashName(unclaimed)
	otherVersion.Slot.Version++
	add("the right digest, under another name", invalid, 0, &Certified{Record: r, Certificate: w.quorum(1, otherName)})
	add("the right digest, as another version", invalid, 0, &Certified{Record: r, Certificate: w.quorum(1, otherVersion)})
	add("a member beyond the end of its batch", invalid, 0, edited(func(q *Quorum) { q.Members[0].Index++ }))
	add("a member's path is too long", invalid, 0, edited(func(q *Quorum) { q.Members[0].Path = make([]record.Digest, 1) }))
	add("a member's path is too short", invalid, 0, edited(func(q *Quorum) { q.Members[1].Path = nil }))
	add("a name that the checkpoint lacks", invalid, 0, byPath(w.claim(unclaimed, "bob"), 5, w.names))
	stray := w.claim(elsewhere, "bob")
	misplaced := byPath(stray, 5, tree{leafOf(stray)})
	add("a name in another shard's checkpoint", invalid, 0, misplaced)
	misplaced.Checkpoint = w.certify(misplaced.Checkpoint.Checkpoint, 1)
	add("a checkpoint that names another shard than its signers", invalid, 0, misplaced)
	ragged := byPath(r, 5, tree{leafOf(r)})
	ragged.Path.Siblings = append(ragged.Path.Siblings, 0)
	add("a path with part of a sibling", invalid, 0, ragged)
	ragged.Path.Siblings = make([]byte, 256*32+1)
	add("a path of 8193 bytes", malformed, 0, ragged)

	for _, over := range []struct {
		name string
		edit func(*Quorum, *Member)
	}{
		{"kind 3", func(q *Quorum, _ *Member) { q.Kind = Proposal + 1 }},
		{"a round above the limit", func(q *Quorum, _ *Member) { q.Round = MaxRound + 1 }},
		{"17 members", func(q *Quorum, _ *Member) { q.Members = slices.Repeat(q.Members, 17) }},
		{"shard 64", func(_ *Quorum, m *Member) { m.Header.Shard = 64 }},
		{"17 incarnations", func(_ *Quorum, m *Member) { m.Header.Incarnations = make([]uint64, 17) }},
		{"a batch of 16385", func(_ *Quorum, m *Member) { m.Header.Count = MaxEntries + 1 }},
		{"entry 16384 of a batch", func(_ *Quorum, m *Member) { m.Index = MaxEntries }},
		{"a path of 33", func(_ *Quorum, m *Member) { m.Path = make([]record.Digest, 33) }},
	} {
		add(over.name, malformed, 0, edited(func(q *Quorum) {
			q.Members = q.Members[:1] // to keep the file small
			over.edit(q, &q.Members[0])
		}))
	}
	raw := encode(w.certified(r, 1))
	vectors = append(vectors, vector{Type: "certified", Name: "a malformed record", Verdict: malformed, Bytes: bytes.Replace(raw, []byte("alice"), []byte("Alice"), 1)})

	uncertified := byPath(w.chain[1], 5, w.names)
	uncertified.Checkpoint.Certificate = nil
	add("a checkpoint without a certificate", unknownRoster, 0, uncertified)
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
	add("the checkpoint's own record, with a certificate", invalid, claimed, 0, nil, show(w.chain[1], 1))
	add("a certificate and no record", invalid, unclaimed, 0, nil, func(_ *Ask, _ *Answer, it *Item) { it.Certificate = w.quorum(1, endorsement(w.chain[2])) })
	add("a record for a name that is absent", invalid, unclaimed, 0, nil, func(_ *Ask, _ *Answer, it *Item) { it.Record = w.chain[1] })
	add("a newer record with a rival's certificate", invalid, claimed, 0, nil, func(_ *Ask, _ *Answer, it *Item) {
		it.Record, it.Certificate = w.chain[2], w.quorum(1, endorsement(w.chain[1]))
	})
	add("a statement from a fourteenth seat", invalid, claimed, 0, one(func(s *Statement) { s.Seat = 13 }), nil)
	add("two items for one name", invalid, claimed, 0, nil, func(_ *Ask, a *Answer, it *Item) { a.Items = append(a.Items, *it) })

	for _, over := range []struct {
		name string
		edit func(*Answer, *Statement)
	}{
		{"ask 4096 of a question", func(a *Answer, _ *Statement) { a.Index = MaxQuestion }},
		{"a path of 33", func(a *Answer, _ *Statement) { a.Path = make([]record.Digest, 33) }},
		{"17 statements", func(a *Answer, _ *Statement) { a.Statements = slices.Repeat(a.Statements, 17) }},
		{"4097 items", func(a *Answer, _ *Statement) { a.Items = make([]Item, MaxQuestion+1) }},
		{"an item at position 4096", func(a *Answer, _ *Statement) { a.Items[0].Position = MaxQuestion }},
		{"a statement from shard 64", func(_ *Answer, s *Statement) { s.Shard = 64 }},
		{"a statement from seat 16", func(_ *Answer, s *Statement) { s.Seat = 16 }},
		{"a question of 4097 asks", func(_ *Answer, s *Statement) { s.Asks = MaxQuestion + 1 }},
		{"4097 exceptions", func(_ *Answer, s *Statement) { s.Exceptions = make([]Exception, MaxQuestion+1) }},
		{"an exception for ask 4096", func(_ *Answer, s *Statement) { s.Exceptions = []Exception{{Ask: MaxQuestion}} }},
		{"an exception at position 4096", func(_ *Answer, s *Statement) { s.Exceptions = []Exception{{Position: MaxQuestion}} }},
	} {
		add(over.name, malformed, claimed, 0, nil, func(_ *Ask, a *Answer, _ *Item) {
			a.Statements, a.Checkpoint.Certificate = a.Statements[:1], nil // to keep the file small
			over.edit(a, a.Statements[0])
		})
	}
	return vectors
}

// A draftRoster is a roster that need not be lawful.
type draftRoster struct {
	label     string
	rules     roster.Rules
	operators []roster.Operator
}

func (d *draftRoster) content() record.Content {
	content := record.Content{Name: record.RosterName, Version: 1, Owner: record.Owner{Threshold: roster.Size(len(d.operators)).Quorum()}}
	for _, o := range d.operators {
		content.Owner.Keys = append(content.Owner.Keys, o.OfflineKey)
	}
	content.Data = encode(codec.Func(func(c *codec.Codec) {
		c.String(&d.label, 255)
		for _, n := range []int{d.rules.NoticeMS, d.rules.ClaimBytes, d.rules.UpdateBytes, d.rules.BurstSeconds} {
			c.Constant(uint64(n))
		}
		codec.List(c, &d.operators, roster.MaxSeats, (*roster.Operator).Code)
	}))
	return content
}

// secondRoster is fully signed and certified, whatever the edits make of it.
func (w *world) secondRoster(edit func(*draftRoster), after ...func(*record.Content)) *Certified {
	first := w.genesis.Roster
	draft := draftRoster{first.Label, first.Rules, slices.Clone(first.Operators)}
	edit(&draft)
	next := draft.content()
	next.Version, next.Prev = 2, first.Record.Digest()
	for _, edit := range after {
		edit(&next)
	}
	return w.certified(w.signRoster(first, next), 1)
}

func (w *world) rosterVectors() (vectors vectorList) {
	add := func(name, verdict string, change *Certified) *vector {
		return vectors.add("roster", name, verdict, change.Record.Version, change)
	}
	edited, same, change := w.secondRoster, func(*draftRoster) {}, w.changes[0].Record
	a, b := key("a").Public(), key("b").Public()
	moved := edited(func(d *draftRoster) { d.operators[2].Addrs = []string{"b:1", "b:2"} })
	add("a seat changes hands", ok, w.changes[0])
	add("an operator moves", ok, moved)
	ruled := func(notice, claims, updates, burst int) *Certified {
		rules := roster.Rules{NoticeMS: notice, ClaimBytes: claims, UpdateBytes: updates, BurstSeconds: burst}
		return edited(func(d *draftRoster) { d.rules = rules })
	}
	const most = 1<<31 - 1
	add("the lowest rules", ok, ruled(0, 10_000, 10_000, 1))
	add("the highest rules", ok, ruled(5000, most, most, most))
	add("a notice of 5001 ms", invalid, ruled(5001, 10_000, 10_000, 1))
	add("9999 bytes of claims a second", invalid, ruled(0, 9999, 10_000, 1))
	add("9999 bytes of updates a second", invalid, ruled(0, 10_000, 9999, 1))
	add("no burst", invalid, ruled(0, 10_000, 10_000, 0))
	add("2147483648 bytes of claims a second", invalid, ruled(0, most+1, 10_000, 1))
	add("2147483648 bytes of updates a second", invalid, ruled(0, 10_000, most+1, 1))
	add("a burst of 2147483648 seconds", invalid, ruled(0, 10_000, 10_000, most+1))
	add("a rival of the change that is already known", invalid, moved).Follow = 1
	add("certified by the roster that it makes", unknownRoster, w.certified(change, 2))
	add("a version skipped", invalid, w.certified(w.changes[1].Record, 1))
	add("signed by 8 offline keys", invalid, w.certified(must(change.With(change.Shares[:8])), 1))
	add("signed, but not certified", invalid, &Certified{Record: change, Certificate: w.quorum(1, Entry{Vote, 0, change.Slot(), change.Digest()})})
	add("two seats at once", invalid, edited(func(d *draftRoster) { d.operators[0].Key, d.operators[1].Key = a, b }))
	add("two offline keys at once", invalid, edited(func(d *draftRoster) { d.operators[0].OfflineKey, d.operators[1].OfflineKey = a, b }))
	add("one key in two seats", invalid, edited(func(d *draftRoster) { d.operators[0].Key = d.operators[1].Key }))
	add("a key of small order", invalid, edited(func(d *draftRoster) { d.operators[0].Key = record.PublicKey(orderEight) }))
	add("another label", invalid, edited(func(d *draftRoster) { d.label = "other" }))
	add("a shard without an address", invalid, edited(func(d *draftRoster) { d.operators[5].Addrs = []string{"a:1"} }))
	add("a shard fewer", invalid, edited(func(d *draftRoster) {
		for seat := range d.operators {
			d.operators[seat].Addrs = []string{"a:1"}
		}
	}))
	add("a seat more", invalid, edited(func(d *draftRoster) { d.operators = append(d.operators, operator("extra")) }))
	add("a threshold below a quorum", invalid, edited(same, func(c *record.Content) { c.Owner.Threshold-- }))
	add("an offline key without a seat", invalid, edited(same, func(c *record.Content) { c.Owner.Keys = append(c.Owner.Keys, a) }))
	add("a trailing byte in the data", invalid, edited(same, func(c *record.Content) { c.Data = append(c.Data, 0) }))
	add("an operator's key of algorithm 2", unsupported, edited(same, func(c *record.Content) {
		c.Data[bytes.Index(c.Data, w.genesis.Roster.Operators[0].Key[:])-1] = 2
	}))
	return vectors
}

// stolen is a version after r that names Mallory as the owner, and that only she has signed.
func (w *world) stolen(r *record.Record) *record.Record {
	next := r.Next()
	next.Owner = record.Sole(key("mallory").Public())
	return must(next.Sign(w.id(), nil, key("mallory")))
}

// unsigned is a claim in Alice's name that she did not sign.
func (w *world) unsigned() *record.Record {
	return must(w.chain[0].With(w.claim(claimed, "mallory").Shares))
}

func (w *world) historyVectors() (vectors vectorList) {
	add := func(name, verdict string, records ...*record.Record) {
		vectors.add("history", name, verdict, uint64(len(records)), new(history(records)))
	}
	afterImport := func(id record.Digest) *record.Record {
		return must(w.imported.Next().Sign(id, w.imported, key("alice")))
	}
	first := w.genesis.Roster.Record
	add("a claim and two updates", ok, w.chain...)
	add("an imported claim, and its update", ok, w.imported, afterImport(w.id()))
	add("the roster", ok, first, w.changes[0].Record)
	add("an update that is signed for the enrolment id", invalid, w.imported, afterImport(w.genesis.EnrolmentID()))
	add("a claim that its owner did not sign", invalid, w.unsigned())
	add("a theft", invalid, w.chain[0], w.stolen(w.chain[0]))
	add("a version left out", invalid, w.chain[0], w.chain[2])
	add("no version 1", invalid, w.chain[1:]...)
	add("an imported claim, after another name", invalid, w.chain[0], w.imported)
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
	b := w.bundle(w.claim(unclaimed, "bob"), w.chain[0])
	byRun := w.runner(4, 8, endorsing(b, 1)).Selected(0, b, 1)
	add("a run against a plain entry", ok, true, w.say(1, 4, other), byRun)
	add("one entry, plain and by a run", invalid, true, a, byRun)
	add("one entry, said again under the next roster", invalid, true, a, w.say(2, 4, one, next))
	add("a record that the run leaves out", invalid, true, w.say(1, 4, other), w.runner(4, 8, endorsing(b, 0)).Selected(0, b, 1))
	add("two batches under one number", ok, false, a, w.say(1, 4, nextSlot))
	add("the same thing twice", invalid, true, a, w.say(1, 4, one, next))
	add("a change of mind in a later round", invalid, true, a, w.say(1, 4, later, next))
	add("a vote and an endorsement", invalid, true, a, w.say(1, 4, vote, next))
	add("two slots", invalid, true, a, w.say(1, 4, nextSlot, next))
	add("two operators", invalid, true, a, w.say(1, 5, other))
	add("two holders of one seat", invalid, true, w.say(1, 0, one), w.say(2, 0, other))
	add("two incarnations", invalid, true, a, w.say(1, 4, other, func(h *Header) { h.Incarnations[4]++ }))
	add("an entry that is not in its batch", invalid, true, a, Signed{other, a.Member})
	add("a first entry that is not in its batch", invalid, true, Signed{other, a.Member}, a)
	add("two names", invalid, true, a, w.say(1, 4, endorsement(w.claim(unclaimed, "bob")), next))
	add("one key in two seats", invalid, true, w.say(1, 0, one), w.say(7, 5, other))
	vectors[len(vectors)-1].Follow = 6
	add("a flag of 2", malformed, false, a, w.say(1, 4, nextSlot))
	vectors[len(vectors)-1].Bytes[0] = 2
	add("a flag of 2, before entries", malformed, true, a, w.say(1, 4, other, next))
	vectors[len(vectors)-1].Bytes[0] = 2
	add("framed by another key, which comes first", invalid, false, w.say(1, 5, other, func(h *Header) { h.Seat = 4 }), a)
	add("one batch twice", invalid, false, a, a)
	add("two numbers", invalid, false, a, w.say(1, 4, other, next))
	add("two shards", invalid, false, a, w.say(1, 4, other, func(h *Header) { h.Shard = 1 }))
	add("two announcements", invalid, false, w.say(1, 4, one, announce), w.say(1, 4, other, announce))
	add("framed by another key", invalid, false, a, w.say(1, 5, other, func(h *Header) { h.Seat = 4 }))
	return vectors
}
