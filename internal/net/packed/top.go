package packed

import (
	"encoding/binary"
	"sync"

	"github.com/ark-registry/ark/record"
)

const (
	// sharedLevels are the levels that a Top always keeps, since many names share them.
	sharedLevels = 12
	// Below those it keeps paths down to topLevels, for names that are asked for again, until it has deepForks. That is 550 kB in all.
	topLevels, deepForks = 24, 1 << sharedLevels
)

// A Top is what a reader has seen of the upper levels of one tree of names. All paths begin in those, so a reader that has made n lookups
// need not be sent the first log₂ n hashes of the next. It only grows, and is safe for concurrent use. A nil Top knows nothing.
type Top struct {
	mu    sync.Mutex
	forks map[uint32][2]record.Digest
}

// A Fork is a node of the tree, with the hashes of its children.
type Fork struct {
	node     uint32
	children [2]record.Digest
}

// nodeOf numbers the nodes as in a heap.
func nodeOf(name *record.NameHash, depth int) uint32 {
	return 1<<depth | binary.BigEndian.Uint32(name[:])>>(32-depth)
}

// Learn adds the forks of an answer that has been verified against this tree's root.
func (t *Top) Learn(forks []Fork) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.forks == nil {
		t.forks = map[uint32][2]record.Digest{}
	}
	for _, f := range forks {
		if f.node < 1<<sharedLevels || len(t.forks) < deepForks {
			t.forks[f.node] = f.children
		}
	}
}

// Known returns how many levels of each name's path the Top has.
func (t *Top) Known(names []record.NameHash) []byte {
	known := make([]byte, len(names))
	if t == nil {
		return known
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for i := range names {
		for ; known[i] < topLevels; known[i]++ {
			if _, has := t.forks[nodeOf(&names[i], int(known[i]))]; !has {
				break
			}
		}
	}
	return known
}

func (t *Top) children(name *record.NameHash, depth int) [2]record.Digest {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.forks[nodeOf(name, depth)]
}
