package fastpath

import (
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// This file only prefetches memory, and changes no result. An update is looked at in five turns of the loop, with long
// pauses between them, so each of its lookups would miss the cache. A turn therefore first prefetches the table entries
// of a whole bundle together.

// lookups is a set of the tables to prefetch from.
type lookups uint8

const (
	ownMark     lookups = 1 << iota
	priorMark           // of the record that it follows
	rivalry             // of all that follow that record
	certificate         // the newest of its name
	leaf                // in the executor
)

func (ms *Marks) warm(updates []*record.Record, wanted lookups) {
	digest, prev := func(i int) record.Digest { return updates[i].Digest() }, func(i int) record.Digest { return updates[i].Prev }
	name := func(i int) record.NameHash { return updates[i].Slot().Name }
	if wanted&ownMark != 0 {
		ms.marks.Warm(len(updates), digest)
	}
	if wanted&priorMark != 0 {
		ms.marks.Warm(len(updates), prev)
	}
	if wanted&rivalry != 0 {
		ms.rivals.Warm(len(updates), prev)
	}
	if wanted&certificate != 0 {
		ms.certified.Warm(len(updates), name)
	}
	if wanted&leaf != 0 {
		ms.names.Warm(len(updates), name)
	}
}

// warmer prefetches for a pass over more marks than the cache holds. The function that it returns must be called once
// before each mark, in order.
func (ms *Marks) warmer(marks []*mark, wanted lookups) func() {
	updates, at := make([]*record.Record, len(marks)), 0
	for i, m := range marks {
		updates[i] = m.Record
	}
	return func() {
		if at%wire.MaxBundle == 0 {
			ms.warm(updates[at:min(at+wire.MaxBundle, len(updates))], wanted)
		}
		at++
	}
}
