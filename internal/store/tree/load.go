package tree

import (
	"cmp"
	"sort"
	"sync/atomic"

	"github.com/ark-registry/ark/internal/merkle"
	"github.com/ark-registry/ark/internal/parallel"
	"github.com/ark-registry/ark/record"
)

// mostQueued is how many entries Queue collects for a part before it loads them. Usually Save comes first, so only a
// very large tree, or one with no disk, reaches it.
const mostQueued = 1 << 13

// Load adds entries, or replaces those of the same names. They must come in the order of their places, and those that
// an image already covers are skipped. Load hashes nothing, so call Rehash before the next Root, Path or Prepare.
func (t *Tree) Load(entries ...Entry) {
	t.deal(entries, func(n int, entry func(i int) *Entry) {
		for i := range t.Warming(n, func(i int) record.NameHash { return entry(i).Slot.Name }) {
			if e := entry(i); !t.Covers(e) {
				t.partOf(&e.Slot.Name).unsaved++
				t.partOf(&e.Slot.Name).load(e)
			}
		}
	})
}

// Queue is Load for a caller that reads nothing from the tree before Rehash. It is several times quicker, since each part takes its entries
// in long runs, during which it stays in the processor's cache.
func (t *Tree) Queue(entries []Entry) {
	t.deal(entries, func(n int, entry func(i int) *Entry) {
		for i := range n {
			if e := entry(i); !t.Covers(e) {
				t.partOf(&e.Slot.Name).enqueue(e)
			}
		}
	})
}

// Covers reports whether an entry need not be loaded, because the tree's file for that name (its image) was written later
// and so takes account of it. It looks only at the entry's name and its place in the ledger.
func (t *Tree) Covers(e *Entry) bool {
	im := t.partOf(&e.Slot.Name).image
	return im != nil && e.Place < im.Mark.Place
}

// deal counts entries and divides them into groups, for which it calls take in parallel. No two groups touch the same
// part, so take needs no lock.
func (t *Tree) deal(entries []Entry, take func(n int, entry func(i int) *Entry)) {
	for i := 0; i < parts && len(entries) > 0 && entries[0].Place < t.covered; i++ {
		p := &t.parts[i]
		if saved := sort.Search(len(entries), func(i int) bool { return entries[i].Place >= p.image.mark().Place }); saved > 0 {
			p.savedAt = t.versions + uint64(saved)
		}
	}
	t.versions += uint64(len(entries))
	if len(entries) < manyEntries {
		take(len(entries), func(i int) *Entry { return &entries[i] })
		return
	}
	var byPart [parts][]int32
	for p := range byPart {
		byPart[p] = make([]int32, 0, 3*len(entries)/(2*parts))
	}
	for i := range entries {
		p := entries[i].Slot.Name[0]
		byPart[p] = append(byPart[p], int32(i))
	}
	parallel.For(parts, true, func(p int) {
		take(len(byPart[p]), func(i int) *Entry { return &entries[byPart[p][i]] })
	})
}

func (p *part) enqueue(e *Entry) {
	p.unsaved++
	if p.queue.at(p.queue.grow() - 1).set(e); p.queue.len == mostQueued {
		p.drain()
	}
}

// drain loads what has been queued.
func (p *part) drain() {
	for i := range p.queue.len {
		p.load(new(p.queue.at(i).entry()))
	}
	p.queue = arena[packed]{}
}

// load stores e, and clears the hashes above it for Rehash to compute. It reads no image, so it splits a bucket only if
// the entries in memory alone are too many.
func (p *part) load(e *Entry) {
	if e.Place >= p.outline.Mark.Place {
		p.sinceOutline.add(e)
	}
	if e.Slot.Version%milestoneEvery == 0 {
		p.mark(e)
	}
	name, at, depth := &e.Slot.Name, &p.root, partBits
	for p.hash = (record.Digest{}); *at > 0; depth++ {
		p.below(*at)[bit(name, depth)] = record.Digest{}
		at = &p.fork(*at)[bit(name, depth)]
	}
	p.insert(at, 0, e)
	size := 0
	for r := *at; r != 0; r = p.leaf(r).next {
		size++
	}
	if size > largeBucket {
		fork := p.split(*at, depth)
		at, _ = p.find(name) // Growing may have moved a small arena.
		*at = fork
	}
}

// Rehash computes the hashes that Load has put off. It reads every image whole.
func (t *Tree) Rehash() error {
	var errs [parts]error
	parallel.For(parts, t.versions+t.stored() >= manyEntries, func(i int) {
		p := &t.parts[i]
		errs[i] = p.rehash(t.config, wholePart(i))
		t.top[parts+i] = summary{p.names, p.hash}
	})
	for i := parts - 1; i > 0; i-- {
		t.top[i] = join(t.top[2*i], t.top[2*i+1])
	}
	return cmp.Or(errs[:]...)
}

func (p *part) rehash(c Config, b branch) error {
	p.drain()
	if err := p.image.check(); err != nil || p.image == nil && p.root == 0 {
		return err
	}
	h := rehasher{part: p, planner: planners.Get().(*planner), most: p.bucketSize()}
	defer planners.Put(h.planner)
	h.with = &h.planner.reader
	if p.unproven, h.outline = nil, p.readOutline(c.FS, h.with); h.outline != nil {
		p.root, p.hash = h.recall(p.root, b)
		p.names, p.unproven = p.outline.Names+p.sinceOutline.names, new(atomic.Int32)
		p.unproven.Store(pieces)
		return h.err
	}
	p.outline = outlineHead{}
	p.root, p.hash = h.refresh(p.root, p.hash, b)
	p.names = h.counted
	if p.image == nil {
		p.names = uint64(p.leaves.len)
	}
	return h.err
}

type rehasher struct {
	*part
	planner *planner
	with    *reader
	most    int
	steps   steps
	outline []byte // the part of the outline that recall has yet to read
	counted uint64 // the names that it has hashed
	err     error
}

// refresh computes the hashes that Load has cleared in the subtree at r, and returns the subtree and its hash. hash is
// the one now stored for it.
func (h *rehasher) refresh(r ref, hash record.Digest, b branch) (ref, record.Digest) {
	if h.err != nil || h.image == nil && !hash.IsZero() {
		return r, hash
	}
	if r <= 0 && h.image.hasMany(&b) {
		r = h.split(r, b.depth)
	}
	if r > 0 {
		for side := range 2 {
			to, hash := h.refresh(h.fork(r)[side], h.below(r)[side], b.child(side))
			h.fork(r)[side], h.below(r)[side] = to, hash
		}
		return r, merkle.Parent(&h.below(r)[0], &h.below(r)[1])
	}
	var entries []Entry
	entries, h.err = h.bucket(h.with, r, &b)
	if h.err != nil {
		return r, hash
	}
	h.planner.buckets(0, entries, b.depth, h.most)
	h.counted, h.steps = h.counted+uint64(len(entries)), h.planner.finish(h.steps[:0])
	return h.shape(r, b.depth, new(h.steps))
}
