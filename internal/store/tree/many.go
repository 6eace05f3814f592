package tree

import (
	"runtime"
	"slices"

	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/record"
)

// abreast is how many names prefetch searches for together.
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

// prefetch brings into the processor's cache what Get will read for some names. One search misses the cache at every
// step, and each step waits for the one before. So each loop here takes one step of all the searches, whose misses then
// overlap.
func (t *Tree) prefetch(names []record.NameHash) {
	var inMemory, inImage [abreast]bool
	for i := range names {
		p := t.partOf(&names[i])
		inMemory[i], inImage[i] = p.taken.mayHave(&names[i]), p.image != nil && p.image.taken.mayHave(&names[i])
	}
	var walkRoom [abreast]walk
	var storedRoom [abreast]*record.NameHash
	walks, stored := walkRoom[:0], storedRoom[:0]
	for i := range names {
		if inMemory[i] {
			walks = append(walks, t.partOf(&names[i]).walkTo(&names[i]))
		}
		if inImage[i] {
			stored = append(stored, &names[i])
		}
	}
	var touched uint32
	for _, name := range stored {
		x := &t.partOf(name).image.index
		if near := int(x.starts[scale(keyOf(name), len(x.starts)-1)]); near < len(x.blocks) {
			touched ^= x.blocks[near].key
		}
	}
	runtime.KeepAlive(touched)
	for _, name := range stored {
		im := t.partOf(name).image
		first, end := im.span(&branch{*name, 8 * len(name)})
		disk.Prefetch(im.file, offsetOf(first), min(end-first, 2)*blockSize)
	}
	warm(walks, false)
}
