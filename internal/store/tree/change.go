package tree

import (
	"github.com/ark-registry/ark/internal/parallel"
	"github.com/ark-registry/ark/record"
)

// A Change is a set of entries, with every hash that they will alter.
type Change struct {
	tree       *Tree // that it was prepared for
	versions   int
	milestones []Entry
	parts      []partChange // those that it touches, in order
	top        []topChange
	root       summary
}

type partChange struct {
	number   int
	versions int
	entries  []Entry

	steps steps
	summary
	err error
}

type topChange struct {
	at int
	summary
}

// Root returns what Tree.Root will, once the change is applied.
func (c *Change) Root() (root record.Digest, names uint64) { return c.root.hash, c.root.names }

// Prepare does the reading and the hashing for a change, and leaves the tree as it is. Of several entries for one name, the highest
// version counts. The Change keeps entries, and reorders them.
func (t *Tree) Prepare(entries []Entry) (*Change, error) {
	c := &Change{versions: len(entries)}
	var versions [parts]int32
	for i := range entries {
		versions[entries[i].Slot.Name[0]]++
		if entries[i].Slot.Version%milestoneEvery == 0 {
			c.milestones = append(c.milestones, entries[i])
		}
	}
	for entries = newest(entries); len(entries) > 0; {
		number, n := entries[0].Slot.Name[0], 1
		for n < len(entries) && entries[n].Slot.Name[0] == number {
			n++
		}
		c.parts, entries = append(c.parts, partChange{number: int(number), versions: int(versions[number]), entries: entries[:n]}), entries[n:]
	}
	return c, t.Refit(c)
}

// Refit prepares a change again, if it was prepared for another tree with the same contents.
func (t *Tree) Refit(c *Change) error {
	if c.tree == t {
		return nil
	}
	c.tree, c.top = nil, nil
	parallel.Modestly(len(c.parts), c.versions >= manyEntries, func(i int) { c.parts[i].plan(&t.parts[c.parts[i].number]) })
	for i := range c.parts {
		if err := c.parts[i].err; err != nil {
			return err
		}
	}
	c.tree, c.root = t, c.sum(t, 1, 0, c.parts)
	return nil
}

// sum returns the hash and the count of names that a subtree will have once the change is applied. at is its index in
// Tree.top, and changes are those to the parts under it.
func (c *Change) sum(t *Tree, at, depth int, changes []partChange) (s summary) {
	switch {
	case len(changes) == 0:
		return t.top[at]
	case at >= parts:
		s = changes[0].summary
	default:
		n := 0
		for n < len(changes) && bit(&changes[n].entries[0].Slot.Name, depth) == 0 {
			n++
		}
		s = join(c.sum(t, 2*at, depth+1, changes[:n]), c.sum(t, 2*at+1, depth+1, changes[n:]))
	}
	c.top = append(c.top, topChange{at, s})
	return s
}

// plan works out the new forks, buckets and hashes of one part, and keeps them as steps for Apply.
func (c *partChange) plan(p *part) {
	pl := planners.Get().(*planner)
	defer planners.Put(pl)
	c.names = p.names
	p.warmFor(c.entries)
	_, c.err = pl.change(0, p, p.root, wholePart(c.number), c.entries, &c.names)
	if c.steps = pl.finish(nil); c.err == nil {
		c.hash = c.steps[0].hash
	}
}

// Apply puts a prepared change into the tree. It neither reads nor hashes, so it is quick and cannot fail. The tree
// must not have changed since the change was prepared.
func (t *Tree) Apply(c *Change) {
	if c.tree != t {
		panic("the change was not prepared for this tree")
	}
	parallel.For(len(c.parts), c.versions >= manyEntries, func(i int) {
		change := &c.parts[i]
		p := &t.parts[change.number]
		p.warmFor(change.entries)
		p.root, p.hash = p.apply(p.root, partBits, change.entries, new(change.steps))
		p.sinceOutline.versions += uint64(change.versions)
		p.sinceOutline.names += change.names - p.names
		p.names, p.unsaved = change.names, p.unsaved+uint64(change.versions)
	})
	for _, change := range c.top {
		t.top[change.at] = change.summary
	}
	for _, e := range c.milestones {
		t.partOf(&e.Slot.Name).mark(&e)
	}
	t.versions += uint64(c.versions)
}

// apply inserts entries into the subtree at r, taking its new hashes from the prepared steps. It returns the subtree
// and its hash.
func (p *part) apply(r ref, depth int, entries []Entry, s *steps) (ref, record.Digest) {
	if r <= 0 {
		var last ref
		for i := range entries {
			last = p.insert(&r, last, &entries[i])
		}
		return p.shape(r, depth, s)
	}
	step := s.next()
	for side, some := range halves(entries, depth) {
		if len(some) > 0 {
			to, hash := p.apply(p.fork(r)[side], depth+1, some, s)
			p.fork(r)[side], p.below(r)[side] = to, hash
		}
	}
	return r, step.hash
}

// shape splits a bucket as the prepared steps say. It returns the resulting subtree and its hash.
func (p *part) shape(r ref, depth int, s *steps) (ref, record.Digest) {
	step := s.next()
	if step.fork {
		r = p.split(r, depth)
		for side := range 2 {
			to, hash := p.shape(p.fork(r)[side], depth+1, s)
			p.fork(r)[side], p.below(r)[side] = to, hash
		}
	}
	return r, step.hash
}
