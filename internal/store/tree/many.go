package tree

import (
	"slices"

	"github.com/ark-registry/ark/record"
)

// abreast is how many names are sought together.
const abreast = 32

// GetAll is Get for many names. It fills in an entry for each.
func (t *Tree) GetAll(entries []Entry, names []record.NameHash) (err error) {
	for group := range slices.Chunk(names, abreast) {
		t.prefetch(group)
		for i, name := range group {
			if entries[i], err = t.Get(name); err != nil {
				return err
			}
		}
		entries = entries[len(group):]
	}
	return nil
}

// prefetch reads the forks and buckets on the way to some names. Each step of one search misses the processor's cache, and must wait for
// the step before. Steps of different searches need not, so taking one of each in turn lets their misses overlap.
func (t *Tree) prefetch(names []record.NameHash) {
	var resident [abreast]bool
	var at [abreast]ref
	for i := range names {
		p := t.partOf(&names[i])
		resident[i], at[i] = p.taken.mayHave(&names[i]), p.root
	}
	for depth, moved := partBits, true; moved; depth++ {
		moved = false
		for i := range names {
			switch p := t.partOf(&names[i]); {
			case !resident[i]:
			case at[i] > 0:
				at[i], moved = p.fork(at[i])[bit(&names[i], depth)], true
			case at[i] < 0:
				at[i], moved = p.leaf(at[i]).next, true
			}
		}
	}
}
