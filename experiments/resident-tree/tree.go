// Package tree holds the tree of names that cert.Leaf defines, in memory. It is also the index of the ledger.
//
// It takes about 100 bytes a name, in arrays without pointers that the garbage collector need not read. Hashes are kept
// down to subtrees of a few names, called buckets, and computed below that when a path is asked for. Names are never
// removed, so nothing is ever freed or moved. The first bits of a name choose one of several parts, which share nothing
// and so can be worked on side by side.
package tree

import (
	"bytes"
	"slices"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/merkle"
	"github.com/ark-registry/ark/internal/parallel"
	"github.com/ark-registry/ark/record"
)

const (
	partBits = 4
	parts    = 1 << partBits
	// manyEntries are enough to be worth more than one core.
	manyEntries = 2048
)

// An Entry is a name's leaf, and where its record is stored.
type Entry struct {
	cert.Leaf
	Place uint64
}

// A Tree may be read from many goroutines, or changed by one. The zero Tree is empty.
type Tree struct {
	parts [parts]part
	top   top
}

// top sums up the subtrees above the parts. The root is at 1, the children of i at 2i and 2i+1, and part p at parts+p.
type top [2 * parts]summary

type summary struct {
	names uint64
	hash  record.Digest
}

// fill computes the rest from the summaries of the parts.
func (t *top) fill() {
	for i := parts - 1; i > 0; i-- {
		left, right := &t[2*i], &t[2*i+1]
		switch names := left.names + right.names; {
		case names > 1:
			t[i] = summary{names, merkle.Parent(&left.hash, &right.hash)}
		case left.names == 1:
			t[i] = *left
		default:
			t[i] = *right
		}
	}
}

func partOf(name *record.NameHash) int { return int(name[0] >> (8 - partBits)) }

func bit(name *record.NameHash, depth int) int { return int(name[depth/8] >> (7 - depth%8) & 1) }

// Root returns the root hash and the number of names.
func (t *Tree) Root() (root record.Digest, names uint64) { return t.top[1].hash, t.top[1].names }

// Get returns a name's entry, or the zero Entry.
func (t *Tree) Get(name record.NameHash) Entry { return t.parts[partOf(&name)].get(&name) }

// Path appends the siblings of name's cert.Path to buf. It also returns the entry at which the path ends, which may be
// another name's, or zero.
func (t *Tree) Path(buf []byte, name record.NameHash) ([]byte, Entry) {
	at := 1
	for depth := 0; at < parts && t.top[at].names > 1; depth++ {
		at = 2*at + bit(&name, depth)
		buf = append(buf, t.top[at^1].hash[:]...)
	}
	for at < parts { // at most one name is left, in whichever part
		at *= 2
		if t.top[at].names == 0 {
			at++
		}
	}
	return t.parts[at-parts].path(buf, &name)
}

// Load adds entries, or replaces those of the same names, in the order given. It hashes nothing, so Root, Path and
// Prepare must not be used again before Rehash.
func (t *Tree) Load(entries ...Entry) {
	if len(entries) < manyEntries {
		t.put(len(entries), func(i int) *Entry { return &entries[i] })
		return
	}
	var byPart [parts][]int32
	for i := range entries {
		p := partOf(&entries[i].Slot.Name)
		byPart[p] = append(byPart[p], int32(i))
	}
	parallel.For(parts, true, func(p int) {
		t.put(len(byPart[p]), func(i int) *Entry { return &entries[byPart[p][i]] })
	})
}

// put stores n entries, and touches no other parts than theirs.
func (t *Tree) put(n int, entry func(i int) *Entry) {
	for i := range t.Warming(n, func(i int) record.NameHash { return entry(i).Slot.Name }) {
		e := entry(i)
		t.parts[partOf(&e.Slot.Name)].put(e)
	}
}

// Rehash computes the hashes that Load has put off.
func (t *Tree) Rehash() {
	parallel.For(parts, t.parts[0].leaves.len > manyEntries/parts, func(i int) {
		p := &t.parts[i]
		p.refresh(&p.root, partBits, p.hash)
		t.top[parts+i] = summary{uint64(p.leaves.len), p.root.hash}
	})
	t.top.fill()
}

// A Change is a set of entries, with every hash that they will alter.
type Change struct {
	entries int
	parts   [parts]partChange
	top     top
}

// Root returns what Tree.Root will, once the change is applied.
func (c *Change) Root() (root record.Digest, names uint64) { return c.top[1].hash, c.top[1].names }

// Prepare does the hashing for a change, and leaves the tree as it is. Of several entries for one name, the highest
// version counts. The Change keeps entries, and reorders them.
func (t *Tree) Prepare(entries []Entry) *Change {
	c := &Change{entries: len(entries)}
	entries = newest(entries)
	for i := range c.parts {
		n := 0
		for n < len(entries) && partOf(&entries[n].Slot.Name) == i {
			n++
		}
		c.parts[i].entries, entries = entries[:n], entries[n:]
	}
	parallel.Modestly(parts, c.entries >= manyEntries, func(i int) {
		p, change := &t.parts[i], &c.parts[i]
		change.hashes = make([]record.Digest, 0, 8*len(change.entries))
		hash := change.hash(p, &p.root, partBits, change.entries)
		c.top[parts+i] = summary{uint64(p.leaves.len) + change.added, hash}
	})
	c.top.fill()
	return c
}

// Apply makes a change, without hashing. The tree must be as it was when the change was prepared.
func (t *Tree) Apply(c *Change) {
	parallel.For(parts, c.entries >= manyEntries, func(i int) {
		p, change, next := &t.parts[i], &c.parts[i], 0
		t.put(len(change.entries), func(i int) *Entry { return &change.entries[i] })
		p.refresh(&p.root, partBits, func(ref, int) record.Digest {
			next++
			return change.hashes[next-1]
		})
	})
	t.top = c.top
}

// newest sorts entries by name, and keeps the highest version of each.
func newest(entries []Entry) []Entry {
	slices.SortFunc(entries, func(a, b Entry) int { return a.Slot.Compare(b.Slot) })
	kept := entries[:0]
	for i := range entries {
		if i+1 == len(entries) || entries[i].Slot.Name != entries[i+1].Slot.Name {
			kept = append(kept, entries[i])
		}
	}
	return kept
}

func compare(a, b *record.NameHash) int { return bytes.Compare(a[:], b[:]) }
