package cert

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"sync"

	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/merkle"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

const (
	// MaxEntries bounds a batch.
	MaxEntries = 1 << 14
	// MaxRound bounds a slot's rounds. Timers grow with the round, so it is never reached.
	MaxRound = 1 << 20

	maxPath = 32
)

// A Kind is one of the three things that an operator can say about a slot.
type Kind uint8

// An operator says each at most once in a round.
const (
	Vote        Kind = iota // a quorum of these is a proof
	Endorsement             // a quorum of these is a certificate
	Proposal                // the coordinator's suggestion, from round 2 on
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

// leaf hashes the layout of Code, spelled out because it runs half a million times a second and must not allocate.
func (e *Entry) leaf() record.Digest {
	var buf [96]byte
	b := binary.AppendUvarint(append(buf[:0], merkle.LeafPrefix, byte(e.Kind)), uint64(e.Round))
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
	// Suspects are those that the signer finds silent, late or lying. It serves progress only.
	Suspects  roster.Set
	Count     int // of entries
	Root      record.Digest
	Signature record.Signature
}

func (h *Header) signed(c *codec.Codec) {
	codec.Uint(c, &h.Shard, roster.MaxShards-1)
	c.Uint64(&h.Roster)
	codec.Uint(c, &h.Seat, roster.MaxSeats-1)
	c.Uint64(&h.Number)
	codec.List(c, &h.Incarnations, roster.MaxSeats, func(n *uint64, c *codec.Codec) { c.Uint64(n) })
	codec.Uint(c, &h.Suspects, math.MaxUint16)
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

// A Batch is everything that an operator says under one fsync and one signature. It must not be modified.
type Batch struct {
	Header  *Header
	Entries []Entry

	build sync.Once
	tree  merkle.Tree
}

// NewBatch completes header with the count and root of entries, and signs it.
func NewBatch(registry record.Digest, key record.PrivateKey, header Header, entries []Entry) *Batch {
	b := &Batch{Header: &header, Entries: entries}
	b.build.Do(b.buildTree)
	header.Count, header.Root = len(entries), b.tree.Root()
	header.Signature = key.Sign(header.Message(registry))
	return b
}

func (b *Batch) buildTree() {
	leaves := make([]record.Digest, len(b.Entries))
	for i := range b.Entries {
		leaves[i] = b.Entries[i].leaf()
	}
	b.tree = merkle.New(leaves)
}

// Signed extracts one entry with all that is needed to verify it alone.
func (b *Batch) Signed(index int) Signed {
	b.build.Do(b.buildTree)
	return Signed{b.Entries[index], Member{b.Header, index, b.tree.Path(index)}}
}

// Code is the binary layout.
func (b *Batch) Code(c *codec.Codec) {
	codec.Pointer(&b.Header, c)
	codec.List(c, &b.Entries, MaxEntries, (*Entry).Code)
}

// A Member shows that one operator said some entry: a header, and the entry's path to its root.
type Member struct {
	Header *Header
	Index  int
	Path   []record.Digest
}

// Code is the binary layout.
func (m *Member) Code(c *codec.Codec) {
	codec.Pointer(&m.Header, c)
	m.CodePath(c)
}

// CodePath is the layout without the header, for lists that share one.
func (m *Member) CodePath(c *codec.Codec) {
	codec.Uint(c, &m.Index, MaxEntries-1)
	codec.List(c, &m.Path, maxPath, (*record.Digest).Code)
}

func (m *Member) holds(leaf record.Digest) bool {
	return merkle.Check(m.Header.Root, leaf, m.Index, m.Header.Count, m.Path)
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
func (s *Signed) InBatch() bool { return s.holds(s.leaf()) }

// Header checks an operator's signature on a batch. Headers that passed are remembered, so each costs one verification.
func (v *Verifier) Header(h *Header) error {
	if err := h.complete(); err != nil {
		return err
	}
	if len(h.Incarnations) != int(v.Size()) {
		return fmt.Errorf("%w: a header must list %d incarnations", ErrInvalid, v.Size())
	}
	if err := v.signature(h.Roster, h.Seat, h.Message(v.ID()), &h.Signature); err != nil {
		return err
	}
	if v.Retired(h) {
		return ErrRetired
	}
	return nil
}

// Retired reports whether the key that signed a verified header has since left the roster. It is also true of a
// header whose roster or seat is not known, so that such a header is never counted.
func (v *Verifier) Retired(h *Header) bool {
	key := v.Key(h)
	return key == record.PublicKey{} || key != v.Roster().Operators[h.Seat].Key
}

// Batch checks that the header is signed and covers exactly these entries.
func (v *Verifier) Batch(b *Batch) error {
	if err := b.Header.complete(); err != nil {
		return err
	}
	if b.build.Do(b.buildTree); len(b.Entries) != b.Header.Count || b.tree.Root() != b.Header.Root {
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
