package cert

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
	"sync"

	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/merkle"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

const (
	// MaxEntries bounds the entries of a batch.
	MaxEntries = 1 << 12

	maxPath = 32
)

// The leaves of a batch and those of a list of winners or of losses start with different tags, so that none can be read as another.
const (
	entryTag = iota
	winnerTag
	lossTag
)

// A Kind says what an entry is about, and so what its other fields mean.
type Kind uint8

// A reader meets only the first three kinds, and a claimant also meets KindLosses. The other kinds run the log, and
// reach a reader only inside evidence.
const (
	// KindFastPath endorses one update ahead of the log. Name and Number are its slot, and Digest is the record's.
	KindFastPath Kind = iota
	// KindWinners endorses every record of a list. Number is the height of the block that they won in, Round says which of
	// that block's lists it is, and Digest is the list's.
	KindWinners
	// KindCheckpoint endorses the checkpoint of that Number and Digest.
	KindCheckpoint
	// KindReport signs the operator's report of that Number and Digest.
	KindReport
	// KindPrepare is the first vote for a block. Number is its height, Round its view, and Digest the block's.
	KindPrepare
	// KindCommit is the second vote for a block, with the same fields.
	KindCommit
	// KindComplaint asks for the end of the view in Round. Number is the era in which the complaint counts.
	KindComplaint
	// KindLeave says that the operator has left all views before the one in Round. Digest stands for its lock.
	KindLeave
	// KindLosses vouches for a list of Losses. Number is the height of their block, and Digest the list's. Round says
	// which of the block's lists it is, and which of its claims the operator leaves out.
	KindLosses
)

func (k Kind) String() string {
	if k > KindLosses {
		return fmt.Sprintf("kind %d", uint8(k))
	}
	return [...]string{"early endorsement", "list of winners", "checkpoint", "report", "prepare", "commit", "complaint", "leave", "list of losses"}[k]
}

// An Entry is one thing that an operator signs, such as a vote or an endorsement. Within a life, an honest operator
// never signs two entries that differ only in their digests. Lists of losses are the exception, because it does not
// store them.
type Entry struct {
	Kind   Kind
	Name   record.NameHash // zero, and not encoded, unless the kind is KindFastPath
	Number uint64
	Round  uint64
	Digest record.Digest
}

// FastPathEntry returns the entry that endorses an update ahead of the log.
func FastPathEntry(r *record.Record) Entry {
	return Entry{Kind: KindFastPath, Name: r.Slot().Name, Number: r.Version, Digest: r.Digest()}
}

// Code reads or writes the binary layout.
func (e *Entry) Code(c *codec.Codec) { e.code(c, KindLosses) }

// codeAlone is Code for an entry outside its batch, where KindLosses is not allowed. A list of losses is neither a
// certificate nor evidence.
func (e *Entry) codeAlone(c *codec.Codec) { e.code(c, KindLeave) }

func (e *Entry) code(c *codec.Codec, last Kind) {
	codec.Uint(c, &e.Kind, last)
	if e.Kind == KindFastPath {
		e.Name.Code(c)
	}
	c.Uint64(&e.Number)
	c.Uint64(&e.Round)
	e.Digest.Code(c)
}

// Contradicts reports whether the two entries say different things about one subject.
func (e Entry) Contradicts(other Entry) bool {
	return e.Kind == other.Kind && e.Number == other.Number && e.Round == other.Round && e.Digest != other.Digest &&
		(e.Kind != KindFastPath || e.Name == other.Name) && e.Kind != KindLosses
}

// Hash returns the entry's leaf in the tree of a batch.
func (e *Entry) Hash() record.Digest {
	return sha256.Sum256(codec.Append(append(make([]byte, 0, 96), merkle.LeafPrefix, entryTag), e))
}

// A Header is the signed part of a batch.
type Header struct {
	Shard  int
	Roster uint64 // version
	// Epoch is the number of the checkpoint at which the epoch began. All the members of a quorum must have the same
	// Epoch. So what an operator signed before it lost its seat cannot be combined with what the others sign
	// afterwards.
	Epoch     uint64
	Seat      int
	Number    uint64 // counts the operator's batches in one Life of this epoch, from 1 above its Start
	Count     int    // of entries
	Root      record.Digest
	Signature record.Signature
}

func (h *Header) signed(c *codec.Codec) {
	codec.Uint(c, &h.Shard, roster.MaxShards-1)
	c.Uint64(&h.Roster)
	c.Uint64(&h.Epoch)
	codec.Uint(c, &h.Seat, roster.MaxSeats-1)
	c.Uint64(&h.Number)
	codec.Uint(c, &h.Count, MaxEntries)
	h.Root.Code(c)
}

// Code reads or writes the binary layout.
func (h *Header) Code(c *codec.Codec) {
	h.signed(c)
	c.Fixed(h.Signature[:])
}

// Message returns the bytes that the operator signs, given the Scope of its roster.
func (h *Header) Message(scope record.Digest) []byte {
	return codec.Append(record.Tagged("ark/batch", scope, 128), codec.Func(h.signed))
}

// Compare orders the headers of one seat in time.
func (h *Header) Compare(other *Header) int {
	return cmp.Or(cmp.Compare(h.Epoch, other.Epoch), cmp.Compare(h.Number, other.Number))
}

// Contradicts reports whether two headers of one seat stand for different batches under the same number.
func (h *Header) Contradicts(other *Header) bool {
	return h.Compare(other) == 0 && (h.Count != other.Count || h.Root != other.Root)
}

// A Batch is the entries that an operator stores with one fsync and signs with one signature. It must not be modified.
type Batch struct {
	Header  *Header
	Entries []Entry

	build sync.Once
	tree  merkle.Tree
}

// NewBatch completes header with the count and root of entries, and signs it for the Scope of its roster.
func NewBatch(scope record.Digest, key record.PrivateKey, header Header, entries []Entry) *Batch {
	b := &Batch{Header: &header, Entries: entries}
	b.build.Do(b.buildTree)
	header.Count, header.Root = len(entries), b.tree.Root()
	header.Signature = key.Sign(header.Message(scope))
	return b
}

func (b *Batch) buildTree() {
	leaves := make([]record.Digest, len(b.Entries))
	for i := range b.Entries {
		leaves[i] = b.Entries[i].Hash()
	}
	b.tree = merkle.New(leaves)
}

// Signed extracts one entry with all that is needed to verify it alone.
func (b *Batch) Signed(index int) Signed {
	b.build.Do(b.buildTree)
	return Signed{b.Entries[index], Member{Header: b.Header, Index: index, Path: b.tree.Path(index)}}
}

// Code reads or writes the binary layout.
func (b *Batch) Code(c *codec.Codec) {
	codec.Pointer(&b.Header, c)
	codec.List(c, &b.Entries, MaxEntries, (*Entry).Code)
}

// A Member shows that one operator said some entry: it has a header, and the path from the entry to that header's root.
type Member struct {
	Header *Header
	Index  int
	Path   []record.Digest
}

// Code reads or writes the binary layout.
func (m *Member) Code(c *codec.Codec) {
	codec.Pointer(&m.Header, c)
	codec.Uint(c, &m.Index, MaxEntries-1)
	codec.List(c, &m.Path, maxPath, (*record.Digest).Code)
}

// holds reports whether the member's path leads from the leaf of an entry to its header's root.
func (m *Member) holds(leaf record.Digest) bool {
	return merkle.Check(m.Header.Root, leaf, m.Index, m.Header.Count, m.Path)
}

// A Signed is one entry of one operator.
type Signed struct {
	Entry
	Member
}

// Code reads or writes the binary layout.
func (s *Signed) Code(c *codec.Codec) {
	s.Entry.codeAlone(c)
	s.Member.Code(c)
}

// Header checks an operator's signature on a batch. Headers that passed are remembered, so each costs one verification.
func (v *Verifier) Header(h *Header) error { return v.headers(h) }

// headers is Header for several at once. It reports ErrRetired only if all else is in order.
func (v *Verifier) headers(headers ...*Header) error {
	messages := make([]signedMessage, 0, roster.MaxSeats)
	for _, h := range headers {
		if err := h.complete(); err != nil {
			return err
		}
		messages = append(messages, signedMessage{h.Roster, h.Seat, h.Message, &h.Signature})
	}
	if err := v.signatures(messages...); err != nil {
		return err
	}
	switch {
	case slices.ContainsFunc(headers, v.Rescued):
		return ErrRescued
	case slices.ContainsFunc(headers, v.Unseated):
		return ErrRetired
	}
	return nil
}

// hasLostAKey reports whether any key of a roster has left its seat. Nothing signed under such a roster counts, even
// without that key's signature. Together with the liars, the key can lead operators that have not heard of the change
// to sign anything.
func (v *Verifier) hasLostAKey(version uint64) bool {
	for seat := range int(v.Size()) {
		if v.Unseated(&Header{Roster: version, Seat: seat}) {
			return true
		}
	}
	return false
}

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
	if len(b.Entries) != b.Header.Count || b.tree.Root() != b.Header.Root {
		return fmt.Errorf("%w: the entries do not match the header", ErrInvalid)
	}
	return v.Header(b.Header)
}

// Signed checks that the operator really said the entry.
func (v *Verifier) Signed(s *Signed) error {
	if err := s.Header.complete(); err != nil {
		return err
	}
	if !s.holds(s.Hash()) {
		return fmt.Errorf("%w: the entry is not in the batch", ErrInvalid)
	}
	return v.Header(s.Header)
}
