package tree

import (
	"encoding/binary"
	"sort"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/merkle"
	"github.com/ark-registry/ark/record"
)

// bucketSize trades memory (104/bucketSize bytes a name) for hashing (about 1.5*bucketSize hashes a path).
const bucketSize = 6

// A part is one subtree. Within it, a subtree of more than bucketSize names is a node, and any other is a bucket: a list
// of leaves, sorted by name.
type part struct {
	root   link
	nodes  arena[node]
	leaves arena[leaf]
	taken  sieve
}

// A ref is n for the nth node, -n for the bucket that starts at the nth leaf, and 0 for nothing.
type ref int32

// A link leads to a subtree. Its hash is zero if the subtree is empty, or has changed since it was hashed.
type link struct {
	hash record.Digest
	to   ref
}

type node [2]link

// A leaf is an Entry, without padding.
type leaf struct {
	name           record.NameHash
	next           ref
	digest         record.Digest
	version, place [8]byte
}

func (l *leaf) set(e *Entry) {
	l.name, l.digest = e.Slot.Name, e.Digest
	binary.LittleEndian.PutUint64(l.version[:], e.Slot.Version)
	binary.LittleEndian.PutUint64(l.place[:], e.Place)
}

func (l *leaf) entry() Entry {
	slot := record.Slot{Name: l.name, Version: binary.LittleEndian.Uint64(l.version[:])}
	return Entry{cert.Leaf{Slot: slot, Digest: l.digest}, binary.LittleEndian.Uint64(l.place[:])}
}

func (p *part) node(r ref) *node { return p.nodes.at(int(r) - 1) }
func (p *part) leaf(r ref) *leaf { return p.leaves.at(int(-r) - 1) }

// bucket appends the entries of a bucket to buf.
func (p *part) bucket(buf []Entry, r ref) []Entry {
	for ; r != 0; r = p.leaf(r).next {
		buf = append(buf, p.leaf(r).entry())
	}
	return buf
}

func (p *part) get(name *record.NameHash) Entry {
	if !p.taken.mayHave(name) {
		return Entry{}
	}
	r := p.root.to
	for depth := partBits; r > 0; depth++ {
		r = p.node(r)[bit(name, depth)].to
	}
	for ; r != 0; r = p.leaf(r).next {
		if l := p.leaf(r); l.name == *name {
			return l.entry()
		}
	}
	return Entry{}
}

func (p *part) path(buf []byte, name *record.NameHash) ([]byte, Entry) {
	r, depth := p.root.to, partBits
	for ; r > 0; depth++ {
		n, side := p.node(r), bit(name, depth)
		buf, r = append(buf, n[1-side].hash[:]...), n[side].to
	}
	entries := p.bucket(make([]Entry, 0, bucketSize), r)
	for ; len(entries) > 1; depth++ {
		near, far := halves(entries, depth)
		if bit(name, depth) == 1 {
			near, far = far, near
		}
		sibling := hashEntries(far, depth+1)
		buf, entries = append(buf, sibling[:]...), near
	}
	if len(entries) == 0 {
		return buf, Entry{}
	}
	return buf, entries[0]
}

// put stores e, and clears the hashes above it.
func (p *part) put(e *Entry) {
	name, at, depth := &e.Slot.Name, &p.root, partBits
	for ; at.to > 0; depth++ {
		at.hash = record.Digest{}
		at = &p.node(at.to)[bit(name, depth)]
	}
	at.hash = record.Digest{}

	before, size := ref(0), 1
	for r := at.to; r != 0; r, size = p.leaf(r).next, size+1 {
		switch order := compare(&p.leaf(r).name, name); {
		case order == 0:
			p.leaf(r).set(e)
			return
		case order < 0:
			before = r
		}
	}
	added := ref(-p.leaves.grow())
	from := &at.to
	if before != 0 {
		from = &p.leaf(before).next
	}
	p.leaf(added).set(e)
	p.leaf(added).next, *from = *from, added
	p.sift(name)
	if size > bucketSize {
		p.split(at, depth)
	}
}

// split turns a bucket with one name too many into a node, or a chain of them if its names start alike.
func (p *part) split(at *link, depth int) {
	for ; ; depth++ {
		// Growing may move a small arena, so at is not used after it.
		first := at.to
		at.to = ref(p.nodes.len + 1)
		n := p.node(ref(p.nodes.grow()))
		n[0].to = first
		cut := &n[0].to
		for *cut != 0 && bit(&p.leaf(*cut).name, depth) == 0 {
			cut = &p.leaf(*cut).next
		}
		n[1].to, *cut = *cut, 0
		switch {
		case n[0].to == 0:
			at = &n[1]
		case n[1].to == 0:
			at = &n[0]
		default:
			return
		}
	}
}

// refresh fills in the cleared hashes under at: left, right, then parent.
func (p *part) refresh(at *link, depth int, hash func(ref, int) record.Digest) {
	if at.to == 0 || !at.hash.IsZero() {
		return
	}
	if at.to > 0 {
		n := p.node(at.to)
		p.refresh(&n[0], depth+1, hash)
		p.refresh(&n[1], depth+1, hash)
	}
	at.hash = hash(at.to, depth)
}

// hash hashes a bucket, or a node whose links' hashes are up to date.
func (p *part) hash(r ref, depth int) record.Digest {
	if r > 0 {
		return merkle.Parent(&p.node(r)[0].hash, &p.node(r)[1].hash)
	}
	return hashEntries(p.bucket(make([]Entry, 0, bucketSize), r), depth)
}

// hashEntries is the definition of the tree, for entries sorted by name.
func hashEntries(entries []Entry, depth int) record.Digest {
	switch len(entries) {
	case 0:
		return record.Digest{}
	case 1:
		return entries[0].Hash()
	}
	zeros, ones := halves(entries, depth)
	left, right := hashEntries(zeros, depth+1), hashEntries(ones, depth+1)
	return merkle.Parent(&left, &right)
}

// halves divides the sorted entries of one subtree between its children.
func halves(entries []Entry, depth int) (zeros, ones []Entry) {
	n := sort.Search(len(entries), func(i int) bool { return bit(&entries[i].Slot.Name, depth) == 1 })
	return entries[:n], entries[n:]
}

// A partChange holds hashes in the order in which refresh will ask for them, once its entries have been put.
type partChange struct {
	entries []Entry
	hashes  []record.Digest
	added   uint64
	merged  []Entry // scratch
}

func (c *partChange) note(hash record.Digest) record.Digest {
	if !hash.IsZero() {
		c.hashes = append(c.hashes, hash)
	}
	return hash
}

// hash returns what the subtree under at will hash to, with entries in it.
func (c *partChange) hash(p *part, at *link, depth int, entries []Entry) record.Digest {
	if len(entries) == 0 {
		return at.hash
	}
	if at.to <= 0 {
		old := p.bucket(make([]Entry, 0, bucketSize), at.to)
		c.merged = merge(c.merged[:0], old, entries)
		c.added += uint64(len(c.merged) - len(old))
		return c.hashNew(c.merged, depth)
	}
	n := p.node(at.to)
	zeros, ones := halves(entries, depth)
	left, right := c.hash(p, &n[0], depth+1, zeros), c.hash(p, &n[1], depth+1, ones)
	return c.note(merkle.Parent(&left, &right))
}

// hashNew hashes the subtree that a bucket will grow into.
func (c *partChange) hashNew(entries []Entry, depth int) record.Digest {
	if len(entries) <= bucketSize {
		return c.note(hashEntries(entries, depth))
	}
	zeros, ones := halves(entries, depth)
	left, right := c.hashNew(zeros, depth+1), c.hashNew(ones, depth+1)
	return c.note(merkle.Parent(&left, &right))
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

// chunkSize makes the chunks of both arenas whole pages of the allocator.
const chunkSize = 2048

// An arena is an array that grows without copying. Only its first chunk starts small and moves as it fills.
type arena[T any] struct {
	chunks [][]T
	len    int
}

func (a *arena[T]) at(i int) *T { return &a.chunks[uint(i)/chunkSize][uint(i)%chunkSize] }

// grow adds a zero element, and returns the new length.
func (a *arena[T]) grow() int {
	if a.len%chunkSize == 0 {
		a.chunks = append(a.chunks, make([]T, 0, min(a.len, chunkSize)))
	}
	var zero T
	last := &a.chunks[len(a.chunks)-1]
	*last = append(*last, zero)
	a.len++
	return a.len
}
