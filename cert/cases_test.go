package cert

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"math/big"
	"slices"
	"strings"

	"golang.org/x/net/idna"

	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// vectors makes docs/vectors.json. Every verdict is written here by hand, never taken from the code under test.
func (w *world) vectors() []vector {
	return slices.Concat(
		integerVectors(), signatureVectors(), w.recordVectors(), w.format2Vectors(), w.claimVectors(), genesisVectors(), w.batchVectors(),
		w.certifiedVectors(), w.winnerVectors(), w.forgeryVectors(), w.checkpointVectors(), w.answerVectors(), w.rosterVectors(),
		w.historyVectors(), w.evidenceVectors(), w.fileVectors(), w.rescueVectors(), w.retiredKeyVectors(), w.lossVectors(),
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
		raw = codec.Append(raw, &record.OwnerSignature{Key: s.index, Signature: key(s.name).Sign(content.Message(registry))})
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
			vec.Previous, content = previous.Bytes(), record.After(previous.Name, previous, record.Format1)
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
		vector{Type: "record", Name: "format 3", Verdict: unsupported, Bytes: append([]byte{3}, claim.Bytes()[1:]...)},
		vector{Type: "record", Name: "format 0", Verdict: unsupported, Bytes: append([]byte{0}, claim.Bytes()[1:]...)},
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

	release := w.chain[0].Next()
	release.Owner, release.Data = record.Owner{}, nil
	released := must(release.Sign(w.id(), w.chain[0], key("alice")))
	again := record.After(released.Name, released, record.Format1)
	again.Owner = record.Sole(key("bob").Public())
	add("a released name", ok, again, "bob").Previous = released.Bytes()
	add("a released name, signed by its last owner", invalid, again, "alice").Previous = released.Bytes()
	inFormat2 := record.After(released.Name, released, record.Format2)
	inFormat2.Owner, inFormat2.Request = again.Owner, record.RequestID{1}
	add("a released name, in format 2", ok, inFormat2, "bob").Previous = released.Bytes()
	inFormat2.Tenure = record.Format1Tenure()
	add("a released name, with a tenure", invalid, inFormat2, "bob").Previous = released.Bytes()
	shared := named("alice")
	shared.Owner = record.Owner{Threshold: 2, Keys: []record.PublicKey{key("alice").Public(), key("bob").Public()}}
	add("signed by 1 of the 2 keys that it names", invalid, shared, "alice")
	return vectors
}

// batchVectors are for operators, who hear whole batches, single entries, and the quorums that run the log.
func (w *world) batchVectors() (vectors vectorList) {
	entries := []Entry{FastPathEntry(w.chain[1]), FastPathEntry(w.chain[2]), {Kind: KindLeave, Round: 1<<53 - 1}}
	batch := func(signedBy string, entries ...Entry) *Batch {
		return NewBatch(w.id(), key(signedBy), Header{Roster: 1, Seat: 2, Number: 1}, entries)
	}
	good, forged := batch(holder(1, 2), entries...), batch("mallory", entries...)
	miscounted := *good.Header
	miscounted.Count++
	miscounted.Signature = key(holder(1, 2)).Sign(miscounted.Message(w.id()))
	vectors.add("batch", "three entries", ok, 3, good)
	vectors.add("batch", "no entries", ok, 0, batch(holder(1, 2)))
	vectors.add("batch", "an entry of each kind", ok, 8, batch(holder(1, 2), w.entries()...))
	vectors.add("batch", "an entry of kind 9", malformed, 0, batch(holder(1, 2), Entry{Kind: KindLosses + 1}))
	vectors.add("batch", "signed by another key", invalid, 0, forged)
	vectors.add("batch", "another order", invalid, 0, &Batch{Header: good.Header, Entries: []Entry{entries[1], entries[0], entries[2]}})
	vectors.add("batch", "another count", invalid, 0, &Batch{Header: &miscounted, Entries: entries})

	vectors.add("signed", "an entry with its path", ok, 2, new(good.Signed(1)))
	vectors.add("signed", "signed by another key", invalid, 0, new(forged.Signed(1)))
	vectors.add("signed", "another entry's path", invalid, 0, &Signed{entries[0], good.Signed(1).Member})

	for _, entry := range w.entries() {
		if entry.Kind != KindWinners { // which comes with a place, and so only as some record's certificate
			vectors.add("quorum", "of the kind "+entry.Kind.String(), ok, uint64(entry.Kind), w.quorum(1, entry))
		}
	}
	prepare := w.entries()[KindPrepare]
	relabelled := w.quorum(1, prepare)
	relabelled.Kind = KindCommit
	vectors.add("quorum", "prepares, passed off as commits", invalid, 0, relabelled)
	vectors.add("quorum", "prepares of two epochs", invalid, 0, w.quorum(1, prepare, func(h *Header) { h.Epoch += uint64(h.Seat / 5) }))
	return vectors
}

// entries returns one entry of each kind, in order.
func (w *world) entries() []Entry {
	digest := func(of string) record.Digest { return record.Sum([]byte(of)) }
	return []Entry{
		FastPathEntry(w.chain[1]),
		endorsing(listOf(w.chain[0])),
		w.checkpoint(5, w.names, 1).Entry(),
		{Kind: KindReport, Number: 900, Digest: digest("a report")},
		{Kind: KindPrepare, Number: 300, Round: 2, Digest: digest("a block")},
		{Kind: KindCommit, Number: 300, Round: 2, Digest: digest("a block")},
		{Kind: KindComplaint, Number: 1, Round: 2},
		{Kind: KindLeave, Round: 3, Digest: digest("a lock")},
	}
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
	add("a head of 128", malformed, &CertifiedCheckpoint{Checkpoint: Checkpoint{Shard: 64, Time: someTime}})
	fifth := w.checkpoint(5, w.names, 1)
	timed := w.timed(fifth)
	add("with a time", ok, timed)
	add("with a time, in the other shard", ok, w.certify(Checkpoint{Shard: 1, Number: 5, Time: 1}, 1))
	add("a time that was not signed", invalid, &CertifiedCheckpoint{timed.Checkpoint, fifth.Certificate})
	add("the signed time left out", invalid, &CertifiedCheckpoint{fifth.Checkpoint, timed.Certificate})
	add("an empty start, with a time", invalid, &CertifiedCheckpoint{Checkpoint: Checkpoint{Shard: 1, Time: someTime}})
	zero := add("a time of 0", malformed, fifth)
	zero.Bytes = withZeroTime(zero.Bytes, &fifth.Checkpoint)
	add("a flag of 2, before the certificate", malformed, fifth).Bytes[len(encode(&fifth.Checkpoint))] = 2
	said := func(edit func(*Entry)) *CertifiedCheckpoint {
		entry := fifth.Entry()
		edit(&entry)
		return &CertifiedCheckpoint{fifth.Checkpoint, w.quorum(1, entry)}
	}
	add("its digest, under another number", invalid, said(func(e *Entry) { e.Number++ }))
	add("its digest, in round 1", invalid, said(func(e *Entry) { e.Round++ }))
	add("its digest, in commits", invalid, said(func(e *Entry) { e.Kind = KindCommit }))
	otherFold := *fifth
	otherFold.Fold[0]++
	add("another fold than the one that is certified", invalid, &otherFold)
	add("signed by some in the epoch that it ends, and by some in the next", invalid, &CertifiedCheckpoint{fifth.Checkpoint, w.quorum(1, fifth.Entry(), func(h *Header) {
		h.Epoch += uint64(h.Seat / 5 * 2)
	})})
	add("an empty start, with a fold", invalid, &CertifiedCheckpoint{Checkpoint: Checkpoint{Shard: 1, Fold: fifth.Fold}})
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
	entry, update := w.certificate(r, 1).Entry, w.chain[1]
	fastPath := func(edit func(*Entry)) *Certified {
		entry := FastPathEntry(update)
		edit(&entry)
		return &Certified{Record: update, Certificate: w.quorum(1, entry)}
	}
	epoch := func(number uint64) func(*Header) { return func(h *Header) { h.Epoch = number } }

	add("a certificate of the fold", ok, 0, w.certified(r, 1))
	add("an early certificate", ok, 0, w.certified(update, 1))
	add("in the other shard", ok, 0, w.certified(w.claim(elsewhere, "bob"), 1))
	add("of the first epoch", ok, 0, w.certified(r, 1, epoch(0)))
	add("of the last epoch that can be encoded", ok, 0, w.certified(update, 1, epoch(1<<53-1)))
	add("under an earlier roster, by keys that are all still seated", retired, 1, edited(func(q *Quorum) {
		q.Members = append(q.Members[1:], w.say(1, 9, q.Entry).Member)
	}))
	add("under a later roster", ok, 1, w.certified(r, 2))
	add("a path to a checkpoint", ok, 0, byPath(w.chain[1], 5, w.names))
	add("an old version, by its hash links", ok, 0, byPath(r, 5, w.names, w.chain[1]))
	add("an imported name", ok, 0, byPath(w.imported, 0, w.start))

	add("under a roster not yet followed", unknownRoster, 0, w.certified(r, 2))
	add("with a key that has since been retired", retired, 1, w.certified(r, 1))
	dated := byPath(w.chain[1], 5, w.names)
	dated.Checkpoint = w.timed(dated.Checkpoint)
	add("a path to a checkpoint with a time", ok, 0, dated)
	dated = byPath(w.chain[1], 5, w.names)
	add("a path to a checkpoint with a time of 0", malformed, 0, dated)
	zero := &vectors[len(vectors)-1]
	zero.Bytes = withZeroTime(zero.Bytes, &dated.Checkpoint.Checkpoint)
	add("a path to a checkpoint with a retired key", retired, 1, byPath(w.chain[1], 5, w.names))
	add("a rival under a checkpoint with a retired key", invalid, 1, byPath(rival, 5, w.names))
	add("a quorum of 8", invalid, 0, edited(func(q *Quorum) { q.Members = q.Members[:8] }))
	add("a quorum of 10", invalid, 0, edited(func(q *Quorum) { q.Members = append(q.Members, w.say(1, 9, q.Entry).Member) }))
	add("a repeated seat", invalid, 0, last(w.say(1, 7, entry, func(h *Header) { h.Number++ })))
	add("seats out of order", invalid, 0, edited(func(q *Quorum) { slices.Reverse(q.Members) }))
	add("a seat signed for by another's key", invalid, 0, last(w.say(1, 7, entry, func(h *Header) { h.Seat = 8 })))
	add("a fourteenth seat", invalid, 0, last(w.say(1, 13, entry)))
	add("the last member is of a later epoch", invalid, 0, last(w.say(1, 8, entry, epoch(4))))
	add("the last member is of an earlier epoch", invalid, 0, last(w.say(1, 8, entry, epoch(2))))
	add("the first member is of another epoch", invalid, 0, edited(func(q *Quorum) { q.Members[0] = w.say(1, 0, entry, epoch(4)).Member }))
	add("mixed epochs, and a retired key", invalid, 1, last(w.say(1, 8, entry, epoch(4))))
	relabelled := w.say(1, 8, entry, epoch(2))
	relabelled.Header.Epoch = 3
	add("a member of an earlier epoch, relabelled", invalid, 0, last(relabelled))
	add("mixed rosters", invalid, 1, last(w.say(2, 8, entry)))
	add("roster 0", invalid, 0, w.certified(r, 0))
	add("signed in the wrong shard", invalid, 0, w.certified(r, 1, func(h *Header) { h.Shard = 1 }))
	for kind := KindCheckpoint; kind <= KindLeave; kind++ {
		add("a record's digest, in entries of the kind "+kind.String(), invalid, 0, fastPath(func(e *Entry) { e.Kind = kind }))
	}
	add("an early certificate of round 1", invalid, 0, fastPath(func(e *Entry) { e.Round = 1 }))
	add("a rival's early certificate", invalid, 0, &Certified{Record: w.stolen(r), Certificate: w.certificate(update, 1)})
	add("a rival's certificate", invalid, 0, &Certified{Record: rival, Certificate: w.certificate(r, 1)})
	add("a rival under the winner's path", invalid, 0, byPath(rival, 5, w.names))
	add("a rival linked to the winner's successor", invalid, 0, byPath(rival, 5, w.names, w.chain[1]))
	add("an invented import", invalid, 0, byPath(rival, 0, tree{leafOf(rival)}))
	add("the right digest, under another name", invalid, 0, fastPath(func(e *Entry) { e.Name = record.HashName(unclaimed) }))
	add("the right digest, as another version", invalid, 0, fastPath(func(e *Entry) { e.Number++ }))
	add("a member beyond the end of its batch", invalid, 0, edited(func(q *Quorum) { q.Members[0].Index++ }))
	add("a member's path is too long", invalid, 0, edited(func(q *Quorum) { q.Members[0].Path = make([]record.Digest, 1) }))
	add("a member's path is too short", invalid, 0, edited(func(q *Quorum) { q.Members[1].Path = nil }))
	add("a name that the checkpoint lacks", invalid, 0, byPath(w.claim(unclaimed, "bob"), 5, w.names))
	add("a rival of the record that the checkpoint holds", invalid, 0, byPath(rival, 5, tree{leafOf(r)}))
	renumbered := leafOf(r)
	renumbered.Slot.Version++
	add("a checkpoint that has the right digest, as another version", invalid, 0, byPath(r, 5, tree{renumbered}))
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
		{"kind 8", func(q *Quorum, _ *Member) { q.Kind = KindLeave + 1 }},
		{"an epoch of 2 to the 53", func(_ *Quorum, m *Member) { m.Header.Epoch = 1 << 53 }},
		{"17 members", func(q *Quorum, _ *Member) { q.Members = slices.Repeat(q.Members, 17) }},
		{"shard 64", func(_ *Quorum, m *Member) { m.Header.Shard = 64 }},
		{"seat 16", func(_ *Quorum, m *Member) { m.Header.Seat = 16 }},
		{"a batch of 4097", func(_ *Quorum, m *Member) { m.Header.Count = MaxEntries + 1 }},
		{"entry 4096 of a batch", func(_ *Quorum, m *Member) { m.Index = MaxEntries }},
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
		return func(_ *Ask, _ *Answer, it *Item) { it.Record, it.Certificate = r, w.certificate(r, version) }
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

	// holders gives some seats' statements their Holders. spare adds a statement of seat 3, which has those given.
	holders := func(bySeat map[int]Holders) func(*Statement) {
		return func(s *Statement) { s.SetHolders(new(bySeat[s.Seat])) }
	}
	spare := func(h Holders) func(*Ask, *Answer, *Item) {
		return func(_ *Ask, a *Answer, _ *Item) {
			s := *a.Statements[0]
			s.Seat, s.Exceptions = 3, nil
			s.SetHolders(&h)
			s.Signature = key(holder(s.Roster, s.Seat)).Sign(s.Message(w.id()))
			a.Statements = append(a.Statements, &s)
		}
	}
	add("a rejoin that only its own seat knows of", ok, claimed, 0, holders(map[int]Holders{4: {4: 3}}), nil)
	add("a rejoin whose grant a peer has yet to see", ok, claimed, 0, holders(map[int]Holders{4: {4: 3}, 5: {4: 2}}), nil)
	add("a rejoin of a seat that says nothing", ok, claimed, 0, holders(map[int]Holders{5: {0: 2}}), nil)
	add("a statement of a process that has been replaced", notFresh, claimed, 0, holders(map[int]Holders{5: {4: 2}}), nil)
	add("a statement of a process that has been replaced in its turn", notFresh, claimed, 0, holders(map[int]Holders{4: {4: 2}, 12: {4: 3}}), nil)
	add("a tenth statement, which says that all others are void", ok, claimed, 0, nil, spare(Holders{4: 9, 9, 9, 9, 9, 9, 9, 9, 9}))
	add("a tenth statement, in place of one that is void", ok, claimed, 0, holders(map[int]Holders{5: {4: 2}, 6: {4: 2}}), spare(Holders{4: 2}))
	add("a tenth statement, and two that are void", notFresh, claimed, 0, holders(map[int]Holders{5: {4: 2}}), spare(Holders{12: 2}))
	add("two statements of one seat, from before and after its rejoin", ok, claimed, 0, nil, func(_ *Ask, a *Answer, _ *Item) {
		again := *a.Statements[0]
		again.SetHolders(&Holders{4: 2})
		again.Signature = key(holder(again.Roster, again.Seat)).Sign(again.Message(w.id()))
		a.Statements = append(a.Statements, &again)
	})
	add("a holder of seat 16", ok, claimed, 0, except(Exception{3, 16, 2}), nil)
	add("holders under another ask's number", ok, claimed, 0, except(Exception{4, 4, 2}), nil)

	// twin asks for a name whose hash first differs in the given byte, and shows it absent.
	twin := func(at int) func(*Ask, *Answer, *Item) {
		return func(ask *Ask, _ *Answer, it *Item) {
			ask.Names[0][at]++
			*it = Item{Path: w.names.path(ask.Names[0])}
		}
	}
	add("another name with the same prefix", ok, claimed, 0, nil, twin(len(Prefix{})))
	add("another name with the same prefix, and an exception", notFresh, claimed, 0, except(Exception{2, 0, 3}), twin(len(Prefix{})))
	add("another name with the same prefix, and the first one's record", invalid, claimed, 0, nil, func(ask *Ask, _ *Answer, _ *Item) { ask.Names[0][len(Prefix{})]++ })
	add("another name with nearly the same prefix", invalid, claimed, 0, nil, twin(len(Prefix{})-1))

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
	add("a checkpoint that has the record's digest, under another name", invalid, unclaimed, 0, nil, func(ask *Ask, a *Answer, it *Item) {
		renamed := leafOf(w.chain[1])
		renamed.Slot.Name = ask.Names[0]
		from(tree{renamed}, 5, 1)(ask, a, it)
		it.Record = w.chain[1]
	})
	add("a newer record without a certificate", invalid, claimed, 0, nil, func(_ *Ask, _ *Answer, it *Item) { it.Record = w.chain[2] })
	add("an older record with its certificate", invalid, claimed, 0, nil, show(w.chain[0], 1))
	add("another name's record with its certificate", invalid, unclaimed, 0, nil, show(w.chain[2], 1))
	add("the checkpoint's own record, with a certificate", invalid, claimed, 0, nil, show(w.chain[1], 1))
	add("a certificate and no record", invalid, unclaimed, 0, nil, func(_ *Ask, _ *Answer, it *Item) { it.Certificate = w.certificate(w.chain[2], 1) })
	add("a record for a name that is absent", invalid, unclaimed, 0, nil, func(_ *Ask, _ *Answer, it *Item) { it.Record = w.chain[1] })
	add("a newer record with a rival's certificate", invalid, claimed, 0, nil, func(_ *Ask, _ *Answer, it *Item) {
		it.Record, it.Certificate = w.chain[2], w.certificate(w.chain[1], 1)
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
	label      string
	rules      roster.Rules
	operators  []roster.Operator
	extensions record.Extensions
}

func (d *draftRoster) content() record.Content {
	content := record.Content{Name: record.RosterName, Version: 1, Owner: record.Owner{Threshold: roster.Size(len(d.operators)).Quorum()}}
	for _, o := range d.operators {
		content.Owner.Keys = append(content.Owner.Keys, o.OfflineKey)
	}
	content.Data = encode(codec.Func(func(c *codec.Codec) {
		c.String(&d.label, 255)
		for _, n := range []int{d.rules.ClaimBytes, d.rules.UpdateBytes, d.rules.RejoinCheckpoints} {
			c.Constant(uint64(n))
		}
		c.String(&d.rules.Unicode, 255)
		codec.List(c, &d.operators, roster.MaxSeats, (*roster.Operator).Code)
		hasRevision := d.rules.Revision != 0 || d.extensions != nil
		hasOpening := d.rules.Opening != roster.Opening{} || hasRevision
		if hasOpening || slices.ContainsFunc(d.operators, func(o roster.Operator) bool { return o.Relays != nil }) {
			for _, o := range d.operators {
				codec.List(c, &o.Relays, 255, func(addr *string, c *codec.Codec) { c.String(addr, 1000) })
			}
		}
		if o := d.rules.Opening; hasOpening {
			for _, n := range []int64{o.OpensAt, o.DrawUntil, int64(o.DrawCheckpoints), int64(o.ClaimsPerDay), int64(o.ClaimsBurst)} {
				c.Constant(uint64(n))
			}
		}
		if hasRevision {
			c.Constant(uint64(d.rules.Revision))
			codeAnyExtensions(c, d.extensions)
		}
	}))
	return content
}

// secondRoster is fully signed and certified, whatever the edits make of it.
func (w *world) secondRoster(edit func(*draftRoster), after ...func(*record.Content)) *Certified {
	first := w.genesis.Roster
	draft := draftRoster{label: first.Label, rules: vectorRules, operators: slices.Clone(first.Operators)}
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
	relayed := func(relays int, after ...func(*record.Content)) *Certified {
		return edited(func(d *draftRoster) { d.operators[2].Relays = slices.Repeat([]string{"r:1"}, relays) }, after...)
	}
	add("a seat gets 8 relays", ok, relayed(8))
	add("a seat gets 9 relays", invalid, relayed(9))
	add("an empty list of relays for every seat", ok, relayed(0))
	add("no list of relays for the last seat", invalid, relayed(1, func(c *record.Content) { c.Data = c.Data[:len(c.Data)-1] }))
	ruled := func(claims, updates, rejoin int, unicode string) *Certified {
		rules := roster.Rules{ClaimBytes: claims, UpdateBytes: updates, RejoinCheckpoints: rejoin, Unicode: unicode}
		return edited(func(d *draftRoster) { d.rules = rules })
	}
	const most = 1<<31 - 1
	add("the lowest rules", ok, ruled(10_000, 10_000, 1, "1"))
	add("the highest rules", ok, ruled(most, most, most, strings.Repeat("9", 16)))
	add("9999 bytes of claims a second", invalid, ruled(9999, 10_000, 1, "1"))
	add("9999 bytes of updates a second", invalid, ruled(10_000, 9999, 1, "1"))
	add("no checkpoints between rejoins", invalid, ruled(10_000, 10_000, 0, "1"))
	add("no version of Unicode", invalid, ruled(10_000, 10_000, 1, ""))
	add("2147483648 bytes of claims a second", invalid, ruled(most+1, 10_000, 1, "1"))
	add("2147483648 bytes of updates a second", invalid, ruled(10_000, most+1, 1, "1"))
	add("2147483648 checkpoints between rejoins", invalid, ruled(10_000, 10_000, most+1, "1"))
	add("a version of Unicode of 17 bytes", invalid, ruled(10_000, 10_000, 1, strings.Repeat("9", 17)))
	for _, c := range openingCases() {
		add(c.name, c.verdict, edited(func(d *draftRoster) { d.rules.Opening = c.rules }))
	}
	for _, c := range extensionCases(invalid) {
		add(c.name, c.verdict, edited(func(d *draftRoster) { d.rules.Revision, d.extensions = 3, c.list }))
	}
	add("revision 2", ok, ruled(10_000, 10_000, 1, "15.0.0+2"))
	add("only +2 for a version of Unicode", ok, ruled(10_000, 10_000, 1, "+2"))
	add("revision 2 as a field", invalid, edited(func(d *draftRoster) { d.rules.Revision = 2 }))
	add("revision 3", ok, edited(func(d *draftRoster) { d.rules.Revision = 3 }))
	add("a revision that is yet to come", ok, edited(func(d *draftRoster) { d.rules.Revision = 99 }))
	add("revision 2147483648", invalid, edited(func(d *draftRoster) { d.rules.Revision = most + 1 }))
	add("revision 3, and half an opening", invalid, edited(func(d *draftRoster) { d.rules.Revision, d.rules.ClaimsBurst = 3, 1 }))
	ending := func(tail ...byte) *Certified {
		return relayed(0, func(c *record.Content) { c.Data = append(c.Data, tail...) })
	}
	add("an opening that is all zeros", invalid, ending(0, 0, 0, 0, 0))
	add("an opening that is cut short", invalid, ending(0, 0, 0, 1))
	add("a revision with no list of extensions", invalid, ending(0, 0, 0, 0, 0, 3))
	add("a byte after the extensions", invalid, ending(0, 0, 0, 0, 0, 3, 0, 0))
	add("a byte after the opening", invalid, ending(0, 0, 0, 1, 1, 0))

	sealing := func(k roster.SealingKey) *Certified {
		return edited(func(d *draftRoster) { d.operators[3].SealingKey = k })
	}
	another, neighbour := roster.SealingKeyOf(key("a")), w.genesis.Roster.Operators[2].SealingKey
	add("another sealing key", ok, sealing(another))
	add("a sealing key with its top bit set", ok, sealing(withTopBit(another)))
	add("a sealing key on the twist", ok, sealing(roster.SealingKey{2}))
	add("one sealing key in two seats", invalid, sealing(neighbour))
	add("another seat's sealing key, with its top bit set", invalid, sealing(withTopBit(neighbour)))
	add("another seat's sealing key, plus the point of order 2", invalid, sealing(inverse(neighbour)))
	add("two sealing keys at once", invalid, edited(func(d *draftRoster) {
		d.operators[0].SealingKey, d.operators[1].SealingKey = another, roster.SealingKeyOf(key("b"))
	}))
	add("a seat changes hands, and another's sealing key with it", invalid, edited(func(d *draftRoster) {
		d.operators[0], d.operators[1].SealingKey = operator("b"), another
	}))
	add("a rival of the change that is already known", invalid, moved).Follow = 1
	add("certified by the roster that it makes", unknownRoster, w.certified(change, 2))
	add("a version skipped", invalid, w.certified(w.changes[1].Record, 1))
	add("certified through a later version", invalid, &Certified{Record: change, Later: []*record.Record{w.changes[1].Record}, Certificate: w.certificate(w.changes[1].Record, 1)})
	add("signed by 8 offline keys", invalid, w.certified(must(change.With(change.Shares[:8])), 1))
	add("signed, but not certified", invalid, &Certified{Record: change, Certificate: w.quorum(1, Entry{Kind: KindCommit, Number: 2, Digest: change.Digest()})})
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

func withTopBit(k roster.SealingKey) roster.SealingKey {
	k[31] |= 0x80
	return k
}

// inverse returns 1/u, which is the point u plus the point of order 2. The secret of either opens what is wrapped for the other.
func inverse(u roster.SealingKey) roster.SealingKey {
	prime := new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))
	slices.Reverse(u[:])
	new(big.Int).ModInverse(new(big.Int).SetBytes(u[:]), prime).FillBytes(u[:])
	slices.Reverse(u[:])
	return u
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
			vec.Value, vec.Follow = uint64(a.Header.Seat), 0
		}
		vectors = append(vectors, vec)
	}
	one, other, nextSlot := FastPathEntry(w.chain[1]), FastPathEntry(w.stolen(w.chain[0])), FastPathEntry(w.chain[2])
	next, nextEpoch := func(h *Header) { h.Number++ }, func(h *Header) { h.Epoch++ }
	a := w.say(1, 4, one)

	for _, entry := range w.entries() {
		rival := entry
		rival.Digest = other.Digest
		add("two digests, in entries of the kind "+entry.Kind.String(), ok, true, w.say(1, 4, entry), w.say(1, 4, rival, next))
		verdict := ok
		if entry.Kind == KindPrepare || entry.Kind == KindLeave {
			verdict = invalid
		}
		nextLife := func(h *Header) { h.Number += Life(1).Start() }
		add("the same in two lives, of the kind "+entry.Kind.String(), verdict, true, w.say(1, 4, entry), w.say(1, 4, rival, nextLife))
		lastOfLife := func(h *Header) { h.Number = Life(1).Start() - 1 }
		add("the same at both ends of a life, of the kind "+entry.Kind.String(), ok, true, w.say(1, 4, entry), w.say(1, 4, rival, lastOfLife))
	}
	both := NewBatch(w.id(), key(holder(1, 4)), *a.Header, []Entry{one, other})
	add("two rivals in one batch", ok, true, both.Signed(0), both.Signed(1))
	add("by a key that has since been retired", retired, true, w.say(1, 0, one), w.say(1, 0, other, next))
	add("two batches under one number", ok, false, a, w.say(1, 4, nextSlot))
	recounted := *a.Header
	recounted.Count++
	recounted.Signature = key(holder(1, 4)).Sign(recounted.Message(w.id()))
	add("one root under one number, with two counts", ok, false, a, Signed{Member: Member{Header: &recounted}})

	prepare := w.entries()[KindPrepare]
	changed := func(name string, edit func(*Entry)) {
		rival := prepare
		rival.Digest[0]++
		edit(&rival)
		add(name, invalid, true, w.say(1, 4, prepare), w.say(1, 4, rival, next))
	}
	changed("another block in a later view", func(e *Entry) { e.Round++ })
	changed("another block at the next height", func(e *Entry) { e.Number++ })
	changed("a prepare for one block, and a commit for another", func(e *Entry) { e.Kind = KindCommit })
	add("an early endorsement, and the fold's of a rival", invalid, true, a, w.say(1, 4, endorsing(listOf(w.stolen(w.chain[0]))), next))
	add("the same thing twice", invalid, true, a, w.say(1, 4, one, next))
	add("two slots", invalid, true, a, w.say(1, 4, nextSlot, next))
	add("one key, under two rosters", invalid, true, a, w.say(2, 4, other, next))
	add("under a roster not yet followed", unknownRoster, true, w.say(3, 4, one), w.say(3, 4, other, next))
	add("two operators", invalid, true, a, w.say(1, 5, other))
	add("two holders of one seat", invalid, true, w.say(1, 0, one), w.say(2, 0, other))
	add("rivals in two epochs", invalid, true, a, w.say(1, 4, other, nextEpoch))
	add("one number in two epochs", invalid, false, a, w.say(1, 4, other, nextEpoch))
	add("an entry that is not in its batch", invalid, true, a, Signed{other, a.Member})
	add("a first entry that is not in its batch", invalid, true, Signed{other, a.Member}, a)
	otherName := other
	otherName.Name = record.HashName(unclaimed)
	add("two names", invalid, true, a, w.say(1, 4, otherName, next))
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
	add("framed by another key", invalid, false, a, w.say(1, 5, other, func(h *Header) { h.Seat = 4 }))
	return vectors
}
