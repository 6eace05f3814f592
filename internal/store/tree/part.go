package tree

import (
	"bytes"
	"sync"
	"sync/atomic"

	"github.com/ark-registry/ark/record"
)

// A part is the subtree of the names with one first byte. Most of its entries are in its image. Those that have come
// since, called later entries, are in memory and override the image's.
//
// Its hashes are in a trie of forks, which ends in buckets of a few names each. The trie grows as deep as the names
// need, so an attacker gains nothing by finding names whose hashes start alike. A bucket lists only its later entries,
// sorted by name. The rest are looked up in the image.
type part struct {
	root   ref
	hash   record.Digest
	names  uint64
	forks  arena[[2]ref]
	hashes arena[[2]record.Digest] // of each fork's children; zero if one is empty, or has been loaded into since it was hashed

	image      *image // nil until one is written
	leaves     arena[leaf]
	taken      sieve         // the names of the later entries
	queue      arena[packed] // see Tree.Queue
	milestones map[record.Slot]Entry

	unsaved uint64 // the versions that it has been given since its image
	savedAt uint64 // Tree.versions as of its image

	outline      outlineHead // of the one on disk, or zeros
	sinceOutline growth
	unproven     *atomic.Int32 // see unprovenPieces
}

// A ref points to a subtree of a part. It is n for the nth fork, -n for the bucket whose list starts at the nth leaf,
// and 0 for a bucket with no later entries.
type ref int32

// A leaf is a later entry, as a link in its bucket's list.
type leaf struct {
	packed
	next ref
}

const (
	// smallBucket and largeBucket are the most names in a bucket, for a small part and a large one. Larger buckets save
	// memory (104/most bytes a name) and cost hashing (about 1.7*most hashes for a path, or for a new name).
	smallBucket, largeBucket = 6, 16
	// largePart is the number of names from which a part uses large buckets, to save memory. A tree of 8 million names
	// has parts of that size.
	largePart = 1 << 15
)

func (p *part) bucketSize() int {
	if max(int(p.names), p.image.len(), p.leaves.len) >= largePart {
		return largeBucket
	}
	return smallBucket
}

func (p *part) fork(r ref) *[2]ref            { return p.forks.at(int(r) - 1) }
func (p *part) below(r ref) *[2]record.Digest { return p.hashes.at(int(r) - 1) }
func (p *part) leaf(r ref) *leaf              { return p.leaves.at(int(-r) - 1) }

// A reader has the buffers for reading one bucket after another.
type reader struct {
	raw                           []byte
	stored, later, whole, changed []Entry
	outline                       bytes.Buffer
}

var readers = sync.Pool{New: func() any { return new(reader) }}

// bucket returns all the entries of a bucket. They are good until the reader is next used.
func (p *part) bucket(with *reader, r ref, b *branch) ([]Entry, error) {
	with.later = p.later(with.later[:0], r)
	if p.image == nil {
		return with.later, nil
	}
	if err := p.image.under(with, b); err != nil {
		return nil, err
	}
	entries := with.stored
	if len(with.later) > 0 {
		with.whole = merge(with.whole[:0], with.stored, with.later)
		entries = with.whole
	}
	return entries, p.prove(entries, b)
}

func (p *part) get(name *record.NameHash) (Entry, error) {
	if p.unprovenPieces() > 0 {
		return p.getUnproven(name)
	}
	if p.taken.mayHave(name) {
		at, _ := p.find(name)
		for r := *at; r != 0; r = p.leaf(r).next {
			if l := p.leaf(r); *l.name() == *name {
				return l.entry(), nil
			}
		}
	}
	return p.image.get(name)
}

// find returns the link to a name's bucket, and that bucket's depth.
func (p *part) find(name *record.NameHash) (at *ref, depth int) {
	for at, depth = &p.root, partBits; *at > 0; depth++ {
		at = &p.fork(*at)[bit(name, depth)]
	}
	return at, depth
}

// insert puts e into a bucket, and returns its leaf. The search starts after the leaf before, unless that is 0.
func (p *part) insert(bucket *ref, before ref, e *Entry) ref {
	from := func() *ref { // Growing may move a small arena, so no pointer into it is kept.
		if before == 0 {
			return bucket
		}
		return &p.leaf(before).next
	}
	for r := *from(); r != 0; before, r = r, p.leaf(r).next {
		if order := compare(p.leaf(r).name(), &e.Slot.Name); order == 0 {
			p.leaf(r).set(e)
			return r
		} else if order > 0 {
			break
		}
	}
	added := ref(-p.leaves.grow())
	p.leaf(added).set(e)
	p.leaf(added).next, *from() = *from(), added
	p.sift(&e.Slot.Name)
	return added
}

// sift adds the newest leaf's name to the part's sieve. A full sieve is rebuilt at twice the size.
func (p *part) sift(name *record.NameHash) {
	if p.leaves.len <= namesPerWord*len(p.taken) {
		p.taken.add(name)
		return
	}
	p.taken = newSieve(2 * p.leaves.len)
	for i := range p.leaves.len {
		p.taken.add(p.leaves.at(i).name())
	}
}

// split returns a new fork that divides a bucket.
func (p *part) split(bucket ref, depth int) ref {
	p.hashes.grow()
	r := ref(p.forks.grow())
	f := p.fork(r)
	f[0] = bucket
	cut := &f[0]
	for *cut != 0 && bit(p.leaf(*cut).name(), depth) == 0 {
		cut = &p.leaf(*cut).next
	}
	f[1], *cut = *cut, 0
	return r
}

// mark adds an entry to the part's milestones.
func (p *part) mark(e *Entry) {
	if p.milestones == nil {
		p.milestones = map[record.Slot]Entry{}
	}
	p.milestones[e.Slot] = *e
}

// chunkSize is how many elements an arena allocates at a time. It is small, because every arena of all 256 parts wastes
// half a chunk on average.
const chunkSize = 256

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
