package cert

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/ark-registry/ark/codec"
	"github.com/ark-registry/ark/internal/merkle"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

const (
	// MaxEntries bounds the leaves of a batch, and the entries that it says, those that its runs select included.
	MaxEntries = 1 << 14
	// MaxRound bounds a slot's rounds. Timers grow with the round, so it is never reached.
	MaxRound = 1 << 20

	maxPath = 32
)

// Each kind of leaf starts with a tag of its own, so that none can be read as another.
const (
	entryTag = iota
	runTag
	bundleTag
)

// A Kind is one of the three things that an operator can say about a slot.
type Kind uint8

// An operator says each at most once in a round.
const (
	Vote        Kind = iota // a quorum of these is a proof
	Endorsement             // a quorum of these is a certificate
	Proposal                // the coordinator's suggestion, from round 4 on, or with the zero digest any operator's pass
)

func (k Kind) String() string {
	if k > Proposal {
		return fmt.Sprintf("kind %d", uint8(k))
	}
	return [...]string{"vote", "endorsement", "proposal"}[k]
}

// An Entry is one thing said about one slot. A vote for the zero digest is a nil vote.
type Entry struct {
	Kind   Kind
	Round  uint32
	Slot   record.Slot
	Digest record.Digest
}

// Code is the binary layout.
func (e *Entry) Code(c *codec.Codec) {
	codec.Uint(c, &e.Kind, Proposal)
	codec.Uint(c, &e.Round, MaxRound)
	e.Slot.Code(c)
	e.Digest.Code(c)
}

// leaf hashes the layout of Code, spelled out so that it does not allocate.
func (e *Entry) leaf() record.Digest {
	var buf [96]byte
	b := binary.AppendUvarint(append(buf[:0], merkle.LeafPrefix, entryTag, byte(e.Kind)), uint64(e.Round))
	b = binary.AppendUvarint(append(b, e.Slot.Name[:]...), e.Slot.Version)
	return sha256.Sum256(append(b, e.Digest[:]...))
}

// A Header is the signed part of a batch.
type Header struct {
	Shard  int
	Roster uint64 // version
	Seat   int
	Number uint64 // counts the batches of one incarnation; 0 only announces the incarnation
	// Incarnations holds the newest that the signer knows for each seat, its own included.
	Incarnations []uint64
	Count        int // of leaves
	Root         record.Digest
	Signature    record.Signature
}

func (h *Header) signed(c *codec.Codec) {
	codec.Uint(c, &h.Shard, roster.MaxShards-1)
	c.Uint64(&h.Roster)
	codec.Uint(c, &h.Seat, roster.MaxSeats-1)
	c.Uint64(&h.Number)
	codec.List(c, &h.Incarnations, roster.MaxSeats, func(n *uint64, c *codec.Codec) { c.Uint64(n) })
	codec.Uint(c, &h.Count, MaxEntries)
	h.Root.Code(c)
}

// Code is the binary layout.
func (h *Header) Code(c *codec.Codec) {
	h.signed(c)
	c.Fixed(h.Signature[:])
	if h.Seat >= len(h.Incarnations) {
		c.Fail(fmt.Errorf("no incarnation for seat %d", h.Seat))
	}
}

// Message returns the bytes that the operator signs.
func (h *Header) Message(registry record.Digest) []byte {
	return codec.Append(record.Tagged("ark/batch", registry, 160), codec.Func(h.signed))
}

// Incarnation is the signer's own. It grows each time the operator loses its memory.
func (h *Header) Incarnation() uint64 { return h.Incarnations[h.Seat] }

// Compare orders the headers of one key in time.
func (h *Header) Compare(other *Header) int {
	return cmp.Or(cmp.Compare(h.Incarnation(), other.Incarnation()), cmp.Compare(h.Number, other.Number))
}

// Outdates reports whether h's signer knew that other's signer has since lost its memory.
func (h *Header) Outdates(other *Header) bool {
	return h.Incarnations[other.Seat] > other.Incarnation()
}

// A Batch is everything that an operator says under one fsync and one signature. Its leaves are the plain entries, and then
// the runs. It must not be modified.
type Batch struct {
	Header  *Header
	Entries []Entry
	Runs    []Run

	build sync.Once
	tree  merkle.Tree
}

// NewBatch completes header with the count and root of entries and runs, and signs it.
func NewBatch(registry record.Digest, key record.PrivateKey, header Header, entries []Entry, runs ...Run) *Batch {
	b := &Batch{Header: &header, Entries: entries, Runs: runs}
	b.build.Do(b.buildTree)
	header.Count, header.Root = len(entries)+len(runs), b.tree.Root()
	header.Signature = key.Sign(header.Message(registry))
	return b
}

func (b *Batch) buildTree() {
	leaves := make([]record.Digest, 0, len(b.Entries)+len(b.Runs))
	for i := range b.Entries {
		leaves = append(leaves, b.Entries[i].leaf())
	}
	for i := range b.Runs {
		leaves = append(leaves, b.Runs[i].leaf())
	}
	b.tree = merkle.New(leaves)
}

// Said counts the entries that the batch says: the plain ones, and those that its runs select.
func (b *Batch) Said() int {
	said := len(b.Entries)
	for i := range b.Runs {
		said += b.Runs[i].Selected.Len()
	}
	return said
}

// Signed extracts one plain entry with all that is needed to verify it alone.
func (b *Batch) Signed(index int) Signed {
	b.build.Do(b.buildTree)
	return Signed{b.Entries[index], Member{Header: b.Header, Index: index, Path: b.tree.Path(index)}}
}

// Selected extracts what one run says about the record at an index of its bundle, with all that is needed to verify it alone.
func (b *Batch) Selected(run int, bundle *Bundle, index int) Signed {
	return Signed{b.Runs[run].Entry(bundle.Records[index]), b.RunMember(run, bundle.Place(index))}
}

// RunMember shows that one run is about the record at a place.
func (b *Batch) RunMember(run int, place *Place) Member {
	b.build.Do(b.buildTree)
	leaf := len(b.Entries) + run
	return Member{Header: b.Header, Index: leaf, Path: b.tree.Path(leaf), Place: place, Selected: b.Runs[run].Selected}
}

// Code is the binary layout.
func (b *Batch) Code(c *codec.Codec) {
	codec.Pointer(&b.Header, c)
	codec.List(c, &b.Entries, MaxEntries, (*Entry).Code)
	codec.List(c, &b.Runs, MaxEntries, (*Run).Code)
	if c.Reading() && b.Said() > MaxEntries {
		c.Fail(errors.New("a batch says too many entries"))
	}
}

// A Member shows that one operator said some entry: a header, and the path to its root from the entry, or from a run that
// selects the entry.
type Member struct {
	Header *Header
	Index  int
	Path   []record.Digest

	Place    *Place    // of the entry's record in the run's bundle; nil for a plain entry
	Selected Selection // by that run
}

// The forms in which a member is encoded. Most members of a quorum refer to the same place in the same bundle, so only the
// first of them spells it out.
const (
	plainForm uint8 = iota
	newPlaceForm
	samePlaceForm // as the last member that had one
)

// Code is the binary layout.
func (m *Member) Code(c *codec.Codec) { m.codeAfter(c, nil) }

// codeAfter is the layout of a member that comes after one with the place last, which may be nil.
func (m *Member) codeAfter(c *codec.Codec, last *Place) {
	codec.Pointer(&m.Header, c)
	codec.Uint(c, &m.Index, MaxEntries-1)
	codec.List(c, &m.Path, maxPath, (*record.Digest).Code)
	form := plainForm
	if m.Place != nil {
		form = newPlaceForm
		if m.Place.equal(last) {
			form = samePlaceForm
		}
	}
	codec.Uint(c, &form, samePlaceForm)
	switch {
	case form == plainForm:
		return
	case form == newPlaceForm:
		codec.Pointer(&m.Place, c)
		if c.Reading() && m.Place.equal(last) {
			c.Fail(errors.New("a member repeats the place before"))
		}
	case last == nil:
		c.Fail(errors.New("a member has the place before, and there is none"))
		return
	case c.Reading():
		m.Place = last
	}
	m.Selected.code(c, m.Place.Count)
}

// holds reports whether the member's paths lead from an entry to its header's root.
func (m *Member) holds(e *Entry) bool {
	leaf, ok := m.leaf(e)
	return ok && merkle.Check(m.Header.Root, leaf, m.Index, m.Header.Count, m.Path)
}

// leaf returns the leaf of the batch by which the member says an entry, unless it cannot be saying that.
func (m *Member) leaf(e *Entry) (record.Digest, bool) {
	p := m.Place
	if p == nil {
		return e.leaf(), true
	}
	root, ok := merkle.Climb(bundleLeaf(e.Slot, e.Digest), p.Index, p.Count, p.Path)
	run := Run{Kind: e.Kind, Round: e.Round, Bundle: root, Count: p.Count, Selected: m.Selected}
	return run.leaf(), ok && m.Selected.Has(p.Index)
}

// A Signed is one entry of one operator.
type Signed struct {
	Entry
	Member
}

// Code is the binary layout.
func (s *Signed) Code(c *codec.Codec) {
	s.Entry.Code(c)
	s.Member.Code(c)
}

// InBatch reports whether the path leads to the header's root. The header is for a Verifier to check.
func (s *Signed) InBatch() bool { return s.holds(&s.Entry) }

// Header checks an operator's signature on a batch. Headers that passed are remembered, so each costs one verification.
func (v *Verifier) Header(h *Header) error { return v.headers(h) }

// headers is Header for several at once. It reports ErrRetired only if all else is in order.
func (v *Verifier) headers(headers ...*Header) error {
	messages := make([]signedMessage, 0, roster.MaxSeats)
	for _, h := range headers {
		if err := h.complete(); err != nil {
			return err
		}
		if len(h.Incarnations) != int(v.Size()) {
			return fmt.Errorf("%w: a header must list %d incarnations", ErrInvalid, v.Size())
		}
		messages = append(messages, signedMessage{h.Roster, h.Seat, h.Message(v.ID()), &h.Signature})
	}
	if err := v.signatures(messages...); err != nil {
		return err
	}
	if slices.ContainsFunc(headers, v.Retired) {
		return cmp.Or(v.rescuedSince(headers[0].Roster), ErrRetired)
	}
	return nil
}

// Retired reports whether a verified header no longer counts: its key has left the roster, or there has been a rescue since.
func (v *Verifier) Retired(h *Header) bool { return h.Roster < v.LastRescue() || v.Unseated(h) }

// Unseated reports whether the key that signed a verified header has since left the roster. It is also true of a
// header whose roster or seat is not known, so that such a header is never counted.
func (v *Verifier) Unseated(h *Header) bool {
	key := v.Key(h)
	return key == record.PublicKey{} || key != v.Roster().Operators[h.Seat].Key
}

// Batch checks that the header is signed and covers exactly these entries.
func (v *Verifier) Batch(b *Batch) error {
	if err := b.Header.complete(); err != nil {
		return err
	}
	b.build.Do(b.buildTree)
	if len(b.Entries)+len(b.Runs) != b.Header.Count || b.tree.Root() != b.Header.Root {
		return fmt.Errorf("%w: the entries do not match the header", ErrInvalid)
	}
	return v.Header(b.Header)
}

// Signed checks that the operator really said the entry.
func (v *Verifier) Signed(s *Signed) error {
	if err := s.Header.complete(); err != nil {
		return err
	}
	if !s.InBatch() {
		return fmt.Errorf("%w: the entry is not in the batch", ErrInvalid)
	}
	return v.Header(s.Header)
}
