package tree

import (
	"encoding/binary"
	"slices"
	"sync"

	"github.com/ark-registry/ark/internal/simd"
	"github.com/ark-registry/ark/record"
)

// steps describe the forks and buckets that change, each fork before its children.
type steps []step

type step struct {
	hash record.Digest
	fork bool
}

func (s *steps) next() (first *step) {
	first, *s = &(*s)[0], (*s)[1:]
	return first
}

// A planner works out the steps of a change to one subtree. Hashes cost a quarter as much each when many are made at
// once, but a parent must wait for its children. So the planner first walks the subtree and notes which hashes it
// needs, and then makes them in rounds, one for each height.
//
// A cell holds one hash. Each method that walks a subtree is told in which cell the subtree's hash is wanted, and
// returns its height: how many rounds that hash takes.
type planner struct {
	reader
	hasher simd.Hasher
	cells  []record.Digest // the first is for the root
	rounds [][]pairing     // by height, less one
	wanted []wantedStep
	owed   []owedSibling
}

// A pairing asks that the cell parent be filled with the hash of the cells left and left+1.
type pairing struct{ parent, left int32 }

type wantedStep struct {
	cell int32
	fork bool
}

var planners = sync.Pool{New: func() any { return &planner{cells: make([]record.Digest, 1)} }}

// change plans the insertion of entries into the subtree at r, and adds the number of new names to names.
func (pl *planner) change(cell int32, p *part, r ref, b branch, entries []Entry, names *uint64) (height int, _ error) {
	if r <= 0 {
		old, err := p.bucket(&pl.reader, r, &b)
		if err != nil {
			return 0, err
		}
		pl.changed = merge(pl.changed[:0], old, entries)
		*names += uint64(len(pl.changed) - len(old))
		return pl.buckets(cell, pl.changed, b.depth, p.bucketSize()), nil
	}
	pl.wanted = append(pl.wanted, wantedStep{cell, true})
	left := pl.twoCells()
	for side, some := range halves(entries, b.depth) {
		if len(some) == 0 {
			pl.cells[int(left)+side] = p.below(r)[side]
			continue
		}
		below, err := pl.change(left+int32(side), p, p.fork(r)[side], b.child(side), some, names)
		if err != nil {
			return 0, err
		}
		height = max(height, below)
	}
	return pl.pair(cell, left, height), nil
}

// buckets plans a subtree with just these entries, in buckets of at most so many.
func (pl *planner) buckets(cell int32, entries []Entry, depth, most int) (height int) {
	pl.wanted = append(pl.wanted, wantedStep{cell, len(entries) > most})
	if len(entries) <= most {
		return pl.hashEntries(cell, entries, depth)
	}
	left, sides := pl.twoCells(), halves(entries, depth)
	return pl.pair(cell, left, max(pl.buckets(left, sides[0], depth+1, most), pl.buckets(left+1, sides[1], depth+1, most)))
}

// hashEntries plans the hash that the function hashEntries would return for these entries.
func (pl *planner) hashEntries(cell int32, entries []Entry, depth int) (height int) {
	switch len(entries) {
	case 0:
		pl.cells[cell] = record.Digest{}
		return 0
	case 1:
		var version [binary.MaxVarintLen64]byte
		e, n := &entries[0], binary.PutUvarint(version[:], entries[0].Slot.Version)
		m := pl.hasher.Next(&pl.cells[cell], 1+32+n+32) // as cert.Leaf.Hash lays it out
		m[0], *(*record.NameHash)(m[1:]), *(*[len(version)]byte)(m[33:]) = 2, e.Slot.Name, version
		*(*record.Digest)(m[33+n:]) = e.Digest
		return 0
	}
	left, sides := pl.twoCells(), halves(entries, depth)
	return pl.pair(cell, left, max(pl.hashEntries(left, sides[0], depth+1), pl.hashEntries(left+1, sides[1], depth+1)))
}

// twoCells allocates two cells in a row, and returns the first. They are not cleared.
func (pl *planner) twoCells() int32 {
	left := len(pl.cells)
	if left+2 > cap(pl.cells) {
		pl.hasher.Flush() // It points into the cells, which are about to move.
		pl.cells = slices.Grow(pl.cells, left+2)
	}
	pl.cells = pl.cells[:left+2]
	return int32(left)
}

func (pl *planner) pair(parent, left int32, below int) (height int) {
	if below == len(pl.rounds) {
		pl.rounds = append(pl.rounds, nil)
	}
	pl.rounds[below] = append(pl.rounds[below], pairing{parent, left})
	return below + 1
}

// hash fills every cell that has been asked for.
func (pl *planner) hash() {
	pl.hasher.Flush()
	for height, round := range pl.rounds {
		for _, p := range round {
			pl.hasher.Parent(&pl.cells[p.parent], &pl.cells[p.left], &pl.cells[p.left+1])
		}
		pl.hasher.Flush()
		pl.rounds[height] = round[:0]
	}
}

// finish makes the hashes, appends the steps to s, and leaves the planner ready for another subtree.
func (pl *planner) finish(s steps) steps {
	pl.hash()
	s = slices.Grow(s, len(pl.wanted))
	for _, w := range pl.wanted {
		s = append(s, step{pl.cells[w.cell], w.fork})
	}
	pl.cells, pl.wanted = pl.cells[:1], pl.wanted[:0]
	return s
}
