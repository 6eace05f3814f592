package cert

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"math/bits"
	"slices"
	"sync"

	"github.com/ark-registry/ark/codec"
	"github.com/ark-registry/ark/internal/merkle"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// MaxBundle bounds the records of a bundle.
const MaxBundle = 256

// A Bundle is how records enter the registry: a seat gathers those of its clients, signs the list and sends it to its peers.
// The signature promises nothing about any slot. It says whose budget the bundle is charged to, however it travels.
//
// A Bundle must not be modified.
type Bundle struct {
	Shard     int
	Roster    uint64 // version
	Seat      int
	Records   []*record.Record // of distinct slots
	Signature record.Signature

	build sync.Once
	tree  merkle.Tree
}

// NewBundle signs a list of records for a seat.
func NewBundle(registry record.Digest, key record.PrivateKey, shard int, version uint64, seat int, records []*record.Record) *Bundle {
	b := &Bundle{Shard: shard, Roster: version, Seat: seat, Records: records}
	b.Signature = key.Sign(b.Message(registry))
	return b
}

// Code is the binary layout.
func (b *Bundle) Code(c *codec.Codec) {
	b.signer(c)
	codec.Pointers(c, &b.Records, MaxBundle)
	c.Fixed(b.Signature[:])
}

func (b *Bundle) signer(c *codec.Codec) {
	codec.Uint(c, &b.Shard, roster.MaxShards-1)
	c.Uint64(&b.Roster)
	codec.Uint(c, &b.Seat, roster.MaxSeats-1)
}

// Message returns the bytes that the seat signs.
func (b *Bundle) Message(registry record.Digest) []byte {
	root := b.Root()
	return append(codec.Append(record.Tagged("ark/bundle", registry, 48), codec.Func(b.signer)), root[:]...)
}

// Root returns the root of the tree over the records' slots and digests. Runs name the bundle by it.
func (b *Bundle) Root() record.Digest {
	b.build.Do(b.buildTree)
	return b.tree.Root()
}

func (b *Bundle) buildTree() {
	leaves := make([]record.Digest, len(b.Records))
	for i, r := range b.Records {
		leaves[i] = bundleLeaf(r.Slot(), r.Digest())
	}
	b.tree = merkle.New(leaves)
}

func bundleLeaf(slot record.Slot, digest record.Digest) record.Digest {
	var buf [80]byte
	b := append(append(buf[:0], merkle.LeafPrefix, bundleTag), slot.Name[:]...)
	return sha256.Sum256(append(binary.AppendUvarint(b, slot.Version), digest[:]...))
}

// Place returns where the record at an index is.
func (b *Bundle) Place(index int) *Place {
	b.build.Do(b.buildTree)
	return &Place{Count: len(b.Records), Index: index, Path: b.tree.Path(index)}
}

// Bundle checks that a bundle is signed by its seat, and holds records of distinct slots of its shard. It does not look at
// the owners' signatures.
func (v *Verifier) Bundle(b *Bundle) error {
	slots := make(map[record.Slot]bool, len(b.Records))
	for _, r := range b.Records {
		if r == nil || slots[r.Slot()] || r.Slot().Name.Shard(v.Shards()) != b.Shard {
			return fmt.Errorf("%w: a bundle's records must be of distinct slots of its shard", ErrInvalid)
		}
		slots[r.Slot()] = true
	}
	if len(slots) == 0 {
		return fmt.Errorf("%w: an empty bundle", ErrInvalid)
	}
	if err := v.signatures(signedMessage{b.Roster, b.Seat, b.Message(v.ID()), &b.Signature}); err != nil {
		return err
	}
	if v.Retired(&Header{Roster: b.Roster, Seat: b.Seat}) {
		return ErrRetired
	}
	return nil
}

// A Selection picks some of a bundle's records: bit i of it stands for the record at index i.
type Selection [MaxBundle / 64]uint64

// Add picks one more.
func (s *Selection) Add(index int) { s[index/64] |= 1 << (index % 64) }

// Has reports whether the record at an index is picked.
func (s *Selection) Has(index int) bool {
	return uint(index) < MaxBundle && s[index/64]>>(index%64)&1 == 1
}

// Len counts the records picked.
func (s *Selection) Len() (n int) {
	for _, word := range s {
		n += bits.OnesCount64(word)
	}
	return n
}

// All yields the indexes picked, in order.
func (s *Selection) All() iter.Seq[int] {
	return func(yield func(int) bool) {
		for i, word := range s {
			for ; word != 0; word &= word - 1 {
				if !yield(64*i + bits.TrailingZeros64(word)) {
					return
				}
			}
		}
	}
}

// code is the layout for a bundle of count records: one bit for each, from the lowest bit of the first byte.
func (s *Selection) code(c *codec.Codec, count int) {
	var buf [MaxBundle / 8]byte
	for i, word := range s {
		binary.LittleEndian.PutUint64(buf[8*i:], word)
	}
	used := (min(max(count, 0), MaxBundle) + 7) / 8
	c.Fixed(buf[:used])
	if !c.Reading() {
		return
	}
	if count%8 != 0 && buf[used-1]>>(count%8) != 0 {
		c.Fail(errors.New("a selection goes beyond its bundle"))
	}
	for i := range s {
		s[i] = binary.LittleEndian.Uint64(buf[8*i:])
	}
}

// A Run says the same thing about several records of one bundle, in a few bytes. It means exactly the entries that it
// selects, and every rule about entries applies to each of those.
type Run struct {
	Kind   Kind
	Round  uint32
	Bundle record.Digest // its root
	// Count is the bundle's number of records. A root alone does not fix that: the last of three leaves has the same path as
	// the second of two, so without it a run that selects one record could be passed off as selecting another.
	Count    int
	Selected Selection
}

// Code is the binary layout.
func (r *Run) Code(c *codec.Codec) {
	codec.Uint(c, &r.Kind, Proposal)
	codec.Uint(c, &r.Round, MaxRound)
	r.Bundle.Code(c)
	codec.Uint(c, &r.Count, MaxBundle)
	r.Selected.code(c, r.Count)
}

// leaf hashes the layout of Code, spelled out so that it does not allocate.
func (r *Run) leaf() record.Digest {
	var buf [80]byte
	b := binary.AppendUvarint(append(buf[:0], merkle.LeafPrefix, runTag, byte(r.Kind)), uint64(r.Round))
	b = binary.AppendUvarint(append(b, r.Bundle[:]...), uint64(r.Count))
	end := len(b) + (min(max(r.Count, 0), MaxBundle)+7)/8
	for _, word := range r.Selected {
		b = binary.LittleEndian.AppendUint64(b, word)
	}
	return sha256.Sum256(b[:end])
}

// Entry spells out what the run says about one record of its bundle.
func (r *Run) Entry(about *record.Record) Entry {
	return Entry{Kind: r.Kind, Round: r.Round, Slot: about.Slot(), Digest: about.Digest()}
}

// A Place is where a record is in a bundle, with the path from its slot and digest to the bundle's root.
type Place struct {
	Count, Index int
	Path         []record.Digest
}

// Code is the binary layout.
func (p *Place) Code(c *codec.Codec) {
	codec.Uint(c, &p.Count, MaxBundle)
	codec.Uint(c, &p.Index, MaxBundle-1)
	codec.List(c, &p.Path, maxPath, (*record.Digest).Code)
}

func (p *Place) equal(other *Place) bool {
	return p == other || other != nil && p.Count == other.Count && p.Index == other.Index && slices.Equal(p.Path, other.Path)
}
