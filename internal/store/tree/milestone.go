package tree

import (
	"cmp"
	"errors"
	"slices"
	"sort"

	"github.com/ark-registry/ark/record"
)

// IsMilestone reports whether the tree keeps its entry for this version of a name after newer versions have come. A
// search for an old version starts from such a milestone.
func IsMilestone(version uint64) bool { return version%milestoneEvery == 0 }

// shelfEntries is the size of a shelf, which is a run of an image's milestones that is read together. Milestones grow
// with the history, so they would fill memory in time. They stay in the file, and memory has only each shelf's first
// slot and checksum.
const shelfEntries = 64

type shelf struct {
	first record.Slot
	sum   uint32
}

func newShelf(raw []byte) shelf { return shelf{(*packed)(raw).entry().Slot, sumOf(raw)} }

// milestones appends to buf the milestones on the image's shelves from first up to end.
func (im *image) milestones(buf []Entry, first, end int) ([]Entry, error) {
	raw := make([]byte, shelfEntries*entrySize)
	for i := first; i < end; i++ {
		raw = raw[:min(shelfEntries, int(im.Milestones)-i*shelfEntries)*entrySize]
		n, err := im.file.ReadAt(raw, int64(len(imageLine))+(int64(im.Names)+int64(i)*shelfEntries)*entrySize)
		if n < len(raw) || sumOf(raw) != im.shelves[i].sum {
			return nil, im.fail(cmp.Or(err, errors.New("its milestones have changed")))
		}
		for entry := range slices.Chunk(raw, entrySize) {
			buf = append(buf, (*packed)(entry).entry())
		}
	}
	return buf, nil
}

// milestone returns the image's entry for a slot, or the zero Entry.
func (im *image) milestone(slot record.Slot) (Entry, error) {
	if im == nil {
		return Entry{}, nil
	}
	after := sort.Search(len(im.shelves), func(i int) bool { return im.shelves[i].first.Compare(slot) > 0 })
	near, err := im.milestones(nil, max(0, after-1), after)
	if at := slices.IndexFunc(near, func(e Entry) bool { return e.Slot == slot }); at >= 0 {
		return near[at], nil
	}
	return Entry{}, err
}
