package tree

import (
	"math/bits"

	"github.com/ark-registry/ark/record"
)

const hashSize = len(record.Digest{})

// Path returns the siblings of name's cert.Path. It also returns the entry at which the path ends, which may be another name's, or zero.
func (t *Tree) Path(name record.NameHash) ([]byte, Entry, error) {
	var siblings [1][]byte
	var end [1]Entry
	err := t.Paths(siblings[:], end[:], []record.NameHash{name})
	return siblings[0], end[0], err
}

// Paths is Path for many names. The siblings inside buckets are not stored and must be hashed, which costs a quarter as
// much when many are done together.
func (t *Tree) Paths(siblings [][]byte, ends []Entry, names []record.NameHash) (err error) {
	pl := planners.Get().(*planner)
	defer planners.Put(pl)
	defer pl.pay(siblings)
	usual := 2 + bits.Len64(t.top[1].names)
	room := make([]byte, 0, usual*hashSize*len(names)) // The paths share it.
	for i := range t.Warming(len(names), func(i int) record.NameHash { return names[i] }) {
		if i%warmGroup == 0 {
			pl.pay(siblings)
		}
		if room, ends[i], err = pl.path(t, i, room[len(room):], names[i]); err != nil {
			return err
		}
		siblings[i] = room[:len(room):len(room)]
	}
	return nil
}

// An owedSibling is a blank in one of the paths. It is filled from one of the planner's cells, once that has been
// hashed.
type owedSibling struct {
	path, depth int
	cell        int32
}

// path appends a name's siblings to buf, which is empty. It leaves blank those inside the name's bucket, and notes them
// under this path's number for pay to fill in.
func (pl *planner) path(t *Tree, number int, buf []byte, name record.NameHash) ([]byte, Entry, error) {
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
	name[0] = byte(at - parts)
	p := t.partOf(&name)
	r, depth := p.root, partBits
	for ; r > 0; depth++ {
		side := bit(&name, depth)
		buf, r = append(buf, p.below(r)[1-side][:]...), p.fork(r)[side]
	}
	entries, err := p.bucket(&pl.reader, r, new(branchOf(name, depth)))
	if err != nil {
		return buf, Entry{}, err
	}
	for ; len(entries) > 1; depth++ {
		sides, side, cell := halves(entries, depth), bit(&name, depth), pl.twoCells()
		pl.hashEntries(cell, sides[1-side], depth+1)
		pl.owed = append(pl.owed, owedSibling{number, len(buf) / hashSize, cell})
		buf, entries = append(buf, make([]byte, hashSize)...), sides[side]
	}
	if len(entries) == 0 {
		return buf, Entry{}, nil
	}
	return buf, entries[0], nil
}

// pay fills in the siblings that path has left blank, and resets the planner.
func (pl *planner) pay(siblings [][]byte) {
	pl.hash()
	for _, o := range pl.owed {
		*(*record.Digest)(siblings[o.path][o.depth*hashSize:]) = pl.cells[o.cell]
	}
	pl.cells, pl.owed = pl.cells[:1], pl.owed[:0]
}
