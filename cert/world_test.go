package cert

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/merkle"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// A world is a registry of 13 operators and 2 shards in which the test holds every key. It is deterministic.
type world struct {
	genesis *roster.Genesis
	changes []*Certified // change i makes roster i+2: the first six give seat i to a new operator, and the last two are rescues

	imported *record.Record   // in checkpoint 0
	chain    []*record.Record // a claim and two updates; the checkpoint holds the second of the three
	start    tree
	names    tree
}

const shards = 2

// The names all fall in shard 0, but for elsewhere.
var (
	claimed   = nameIn(0, "alice")
	unclaimed = nameIn(0, "nobody")
	elsewhere = nameIn(1, "bob")
)

func nameIn(shard int, stem string) string {
	name := stem + record.Suffix
	for i := 2; record.HashName(name).Shard(shards) != shard; i++ {
		name = fmt.Sprint(stem, i, record.Suffix)
	}
	return name
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func key(label string) record.PrivateKey { return record.KeyFromSeed(sha256.Sum256([]byte(label))) }

// holder names the operator in a seat, under a version of the roster.
func holder(version uint64, seat int) string {
	version = min(version, 7)
	if seat == 5 && version == 7 {
		return holder(1, 0) // who left in the first change, and comes back in another seat
	}
	if uint64(seat)+2 <= version {
		return fmt.Sprint("newcomer ", seat)
	}
	return fmt.Sprint("operator ", seat)
}

func operator(name string) roster.Operator {
	return roster.Operator{
		Name: name, Country: "AQ", Addrs: []string{"a:1", "a:2"},
		Key: key(name).Public(), SealingKey: roster.SealingKeyOf(key(name)), OfflineKey: key(name + " offline").Public(),
	}
}

func newWorld() *world {
	var operators []roster.Operator
	for seat := range 13 {
		operators = append(operators, operator(holder(1, seat)))
	}
	w := &world{genesis: &roster.Genesis{Roster: must(roster.NewWithRules("test vectors", vectorRules, operators)), Mirrors: []string{"m:1"}}}

	// The claim to be imported is signed while the genesis file has no import yet, and so for the enrolment id.
	w.imported = w.claim(nameIn(0, "imported"), "alice")
	w.start = tree{leafOf(w.imported)}
	w.genesis.Imported = []record.Digest{w.checkpoint(0, w.start, 1).Digest(), (&Checkpoint{Shard: 1}).Digest()}

	w.chain = []*record.Record{w.claim(claimed, "alice")}
	for i := range 2 {
		next := w.chain[i].Next()
		next.Data = fmt.Appendf(nil, "@ A 192.0.2.%d\n", i+2)
		w.chain = append(w.chain, must(next.Sign(w.id(), w.chain[i], key("alice"))))
	}
	w.names = tree{leafOf(w.imported), leafOf(w.chain[1])}
	for _, stem := range []string{"carol", "dave", "erin", "frank"} {
		w.names = append(w.names, leafOf(w.claim(nameIn(0, stem), stem)))
	}

	current := w.genesis.Roster
	for seat := range 6 {
		rec := w.signRoster(current, must(current.Replace(seat, operator(holder(current.Version()+1, seat)))))
		w.changes = append(w.changes, w.certified(rec, current.Version()))
		current = must(roster.Parse(rec))
	}
	for range 2 {
		next := must(current.Rescue(current.Operators))
		w.changes = append(w.changes, w.rescue(current, next.Record))
		current = next
	}
	return w
}

func (w *world) id() record.Digest { return w.genesis.ID() }

// verifier has followed that many changes to the roster.
func (w *world) verifier(changes int) *Verifier {
	v := NewOperatorVerifier(w.genesis)
	return must(v, v.Follow(w.changes[:changes]...))
}

func (w *world) claim(name, owner string) *record.Record {
	content := record.Content{Name: name, Version: 1, Owner: record.Sole(key(owner).Public()), Data: []byte("@ A 192.0.2.1\n")}
	return must(content.Sign(w.id(), nil, key(owner)))
}

func (w *world) signRoster(current *roster.Roster, next record.Content) *record.Record {
	var keys []record.PrivateKey
	for _, o := range current.Operators {
		keys = append(keys, key(o.Name+" offline"))
	}
	return must(next.Sign(w.id(), current.Record, keys...))
}

func leafOf(r *record.Record) Leaf { return Leaf{r.Slot(), r.Digest()} }

// say has an operator sign entry in shard 0, in a batch whose size depends on the seat. Edits apply before the signature.
func (w *world) say(version uint64, seat int, entry Entry, edits ...func(*Header)) Signed {
	header := Header{Roster: version, Epoch: epochOf(version), Seat: seat, Number: 7}
	for _, edit := range edits {
		edit(&header)
	}
	entries := make([]Entry, 1+seat%3)
	entries[seat/3%len(entries)] = entry
	return NewBatch(w.id(), key(holder(version, seat)), header, entries).Signed(slices.Index(entries, entry))
}

// quorum is of seats 0 to 8.
func (w *world) quorum(version uint64, entry Entry, edits ...func(*Header)) *Quorum {
	q := &Quorum{Entry: entry}
	for seat := range 9 {
		q.Members = append(q.Members, w.say(version, seat, entry, edits...).Member)
	}
	return q
}

// certificate is of the kind that r would usually get: of the fast path for an owner's update, and otherwise the executor's.
func (w *world) certificate(r *record.Record, version uint64, edits ...func(*Header)) *Quorum {
	edits = slices.Insert(edits, 0, func(h *Header) { h.Shard = r.Slot().Name.Shard(shards) })
	if r.Version > 1 && r.Name != record.RosterName {
		return w.quorum(version, FastPathEntry(r), edits...)
	}
	list := listOf(w.imported, r)
	q := w.quorum(version, endorsing(list), edits...)
	q.Place = list.Place(1)
	return q
}

func (w *world) certified(r *record.Record, version uint64, edits ...func(*Header)) *Certified {
	return &Certified{Record: r, Certificate: w.certificate(r, version, edits...)}
}

// checkpoint is of shard 0.
func (w *world) checkpoint(number uint64, names tree, version uint64) *CertifiedCheckpoint {
	k := &CertifiedCheckpoint{Checkpoint: Checkpoint{Number: number, Names: uint64(len(names)), Root: names.hash(0), Pages: number + 1}}
	if number > 0 {
		k.Fold = record.Sum([]byte("the state of the fold"))
		k.Certificate = w.quorum(version, k.Entry())
	}
	return k
}

// someTime is the first moment of 2030.
const someTime = 1_893_456_000_000

// timed returns a checkpoint of shard 0 with someTime added, and certified again.
func (w *world) timed(k *CertifiedCheckpoint) *CertifiedCheckpoint {
	bare := k.Checkpoint
	bare.Time = someTime
	return w.certify(bare, 0)
}

// withZeroTime respells a checkpoint that has no time, within an encoding, as one whose time is 0.
func withZeroTime(encoded []byte, k *Checkpoint) []byte {
	respelt := append(encode(k), 0)
	respelt[0] += timedFlag
	return bytes.Replace(encoded, encode(k), respelt, 1)
}

// certify has the operators of a shard certify any checkpoint.
func (w *world) certify(k Checkpoint, shard int) *CertifiedCheckpoint {
	return &CertifiedCheckpoint{k, w.quorum(1, k.Entry(), func(h *Header) { h.Shard = shard })}
}

// lookup asks for name, as the last of the three asks of a question. Nine operators say that checkpoint 5 is complete.
func (w *world) lookup(name string, version uint64, edits ...func(*Statement)) (*Ask, *Answer) {
	hash := record.HashName(name)
	ask := Ask{Nonce: [16]byte([]byte("sixteen by chance")), Names: []record.NameHash{hash}}
	question := (&Question{Asks: []ShortAsk{{Nonce: [16]byte{1}}, {Nonce: [16]byte{2}}, ask.Short()}}).Tree()
	a := &Answer{Index: 2, Path: question.Path(2), Checkpoint: w.checkpoint(5, w.names, version), Items: []Item{{Path: w.names.path(hash)}}}
	if name == claimed {
		a.Items[0].Record = w.chain[1]
	}
	for seat := 4; seat < 13; seat++ {
		s := &Statement{Roster: version, Seat: seat, Asks: 3, Question: question.Root(), Checkpoint: 5}
		for _, edit := range edits {
			edit(s)
		}
		s.Signature = key(holder(s.Roster, seat)).Sign(s.Message(w.id()))
		a.Statements = append(a.Statements, s)
	}
	return &ask, a
}

// A tree is the tree of names, computed straight from its definition.
type tree []Leaf

func bit(name record.NameHash, depth int) int { return int(name[depth/8] >> (7 - depth%8) & 1) }

func (t tree) split(depth int) (halves [2]tree) {
	for _, leaf := range t {
		side := bit(leaf.Slot.Name, depth)
		halves[side] = append(halves[side], leaf)
	}
	return halves
}

func (t tree) hash(depth int) record.Digest {
	switch len(t) {
	case 0:
		return record.Digest{}
	case 1:
		return t[0].Hash()
	}
	halves := t.split(depth)
	left, right := halves[0].hash(depth+1), halves[1].hash(depth+1)
	return merkle.Parent(&left, &right)
}

func (t tree) path(name record.NameHash) (p Path) {
	for depth := 0; len(t) > 1; depth++ {
		halves, side := t.split(depth), bit(name, depth)
		sibling := halves[1-side].hash(depth + 1)
		p.Siblings, t = append(p.Siblings, sibling[:]...), halves[side]
	}
	if len(t) == 1 {
		p.End = &t[0]
	}
	return p
}

// encode writes a value even if it is over its limits.
func encode(v codec.Value) []byte { return codec.Append(nil, v) }

// vectorRules are spelt out, so that the published vectors do not change with the defaults.
var vectorRules = roster.Rules{ClaimBytes: 2_500_000, UpdateBytes: 500_000, RejoinCheckpoints: 30, Unicode: "15.0.0"}
