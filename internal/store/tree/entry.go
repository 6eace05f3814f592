package tree

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"
	"sort"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/merkle"
	"github.com/ark-registry/ark/record"
)

// An Entry is a name's leaf, with the place in the ledger's pages where its record is stored. Later records have higher
// places, and no place is 0.
type Entry struct {
	cert.Leaf
	Place uint64
}

const entrySize = 32 + 32 + 8 + 8

// A packed is an Entry as an image holds it: the name, the digest, and then the version and the place, little-endian.
type packed [entrySize]byte

func (p *packed) name() *record.NameHash { return (*record.NameHash)(p[:32]) }
func (p *packed) place() uint64          { return binary.LittleEndian.Uint64(p[72:]) }

func (p *packed) set(e *Entry) {
	*p.name(), *(*record.Digest)(p[32:]) = e.Slot.Name, e.Digest
	binary.LittleEndian.PutUint64(p[64:], e.Slot.Version)
	binary.LittleEndian.PutUint64(p[72:], e.Place)
}

func (p *packed) entry() Entry {
	slot := record.Slot{Name: *p.name(), Version: binary.LittleEndian.Uint64(p[64:])}
	return Entry{cert.Leaf{Slot: slot, Digest: record.Digest(p[32:])}, p.place()}
}

func compare(a, b *record.NameHash) int { return bytes.Compare(a[:], b[:]) }

func bySlot(a, b Entry) int { return a.Slot.Compare(b.Slot) }

func bit(name *record.NameHash, depth int) int {
	return int(name[uint(depth)/8] >> (7 - uint(depth)%8) & 1)
}

// A branch identifies a subtree: all the names that begin with the same bits.
type branch struct {
	first record.NameHash // its other bits are zero
	depth int
}

func branchOf(name record.NameHash, depth int) branch {
	if depth < 8*len(name) {
		name[depth/8] &^= 0xff >> (depth % 8)
		clear(name[depth/8+1:])
	}
	return branch{name, depth}
}

func (b branch) child(side int) branch {
	b.first[b.depth/8] |= byte(side) << (7 - b.depth%8)
	b.depth++
	return b
}

func (b *branch) holds(name *record.NameHash) bool {
	for at := 0; 8*at < b.depth; at += 8 {
		if differ := binary.BigEndian.Uint64(name[at:]) ^ binary.BigEndian.Uint64(b.first[at:]); differ != 0 {
			return 8*at+bits.LeadingZeros64(differ) >= b.depth
		}
	}
	return true
}

// hashEntries returns the hash of the subtree that holds exactly these entries, which must be sorted by name. It is the
// plain definition, with which the faster code must agree.
func hashEntries(entries []Entry, depth int) record.Digest {
	switch len(entries) {
	case 0:
		return record.Digest{}
	case 1:
		return entries[0].Hash()
	}
	sides := halves(entries, depth)
	left, right := hashEntries(sides[0], depth+1), hashEntries(sides[1], depth+1)
	return merkle.Parent(&left, &right)
}

// halves divides the sorted entries of one subtree between its children.
func halves(entries []Entry, depth int) [2][]Entry {
	n := len(entries)
	if n > largeBucket {
		n = sort.Search(n, func(i int) bool { return bit(&entries[i].Slot.Name, depth) == 1 })
	} else { // A short list is scanned, since a binary search mispredicts half of its branches.
		for i := range entries {
			n -= bit(&entries[i].Slot.Name, depth)
		}
	}
	return [2][]Entry{entries[:n], entries[n:]}
}

// merge appends two sorted lists to buf as one. Where both have a name, the newer list's entry is taken.
func merge(buf, older, newer []Entry) []Entry {
	for len(older) > 0 && len(newer) > 0 {
		switch order := compare(&older[0].Slot.Name, &newer[0].Slot.Name); {
		case order < 0:
			buf, older = append(buf, older[0]), older[1:]
		case order > 0:
			buf, newer = append(buf, newer[0]), newer[1:]
		default:
			older = older[1:]
		}
	}
	return append(append(buf, older...), newer...)
}

// newest sorts entries by name, and keeps the highest version of each.
func newest(entries []Entry) []Entry {
	slices.SortFunc(entries, bySlot)
	kept := entries[:0]
	for i := range entries {
		if i+1 == len(entries) || entries[i].Slot.Name != entries[i+1].Slot.Name {
			kept = append(kept, entries[i])
		}
	}
	return kept
}
