package cert

import (
	"sync"

	"github.com/ark-registry/ark/record"
)

const (
	// sharedLevels is how many levels of the tree a Top always keeps, since many names share those.
	sharedLevels = 12
	// Below sharedLevels, a Top keeps paths down to topLevels, for names that are asked for again, until it has
	// deepForks nodes. That is 560 kB at most.
	topLevels, deepForks = 24, 1 << sharedLevels
)

// A Top is the upper levels of one tree of names, as far as verified paths have shown them. All paths begin in those levels, so a reader
// that has verified n paths need neither be sent the first log₂ n hashes of the next, nor hash its way up through them again.
//
// A Top only grows, and is safe for concurrent use. A nil Top knows nothing.
type Top struct {
	root record.Digest

	mu sync.Mutex
	// children has the hashes of each fork's two children. The first fork is the root. Each has been hashed up to the root.
	children [][2]record.Digest
	// below has the indexes of those children among the forks, or 0 for one that is not known.
	below [][2]uint16
}

// NewTop returns a Top that knows only its tree's root.
func NewTop(root record.Digest) *Top { return &Top{root: root} }

// IsOf reports whether t is of the tree with this root.
func (t *Top) IsOf(root record.Digest) bool { return t != nil && t.root == root }

// Known returns how many levels of each name's path the Top has.
func (t *Top) Known(names []record.NameHash) []byte {
	known := make([]byte, len(names))
	if t != nil {
		t.mu.Lock()
		defer t.mu.Unlock()
		for i := range names {
			known[i] = byte(t.descend(&names[i], topLevels, func(int, int) {}))
		}
	}
	return known
}

// Fill writes the first siblings of a name's Path, as far as the Top has them and there is room.
func (t *Top) Fill(siblings []byte, name *record.NameHash) {
	if t != nil {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.descend(name, len(siblings)/hashSize, func(depth, fork int) { *siblingAt(siblings, depth) = t.children[fork][1-turn(name, depth)] })
	}
}

// descend visits the known forks on the way to a name, but no more than most. It returns how many that were.
func (t *Top) descend(name *record.NameHash, most int, visit func(depth, fork int)) (depth int) {
	for fork, known := 0, len(t.below) > 0; known && depth < most; depth++ {
		visit(depth, fork)
		fork = int(t.below[fork][turn(name, depth)])
		known = fork != 0
	}
	return depth
}

// leadsToRoot reports whether a path leads from a hash at its end up to the root. The Top keeps the forks of one that does.
//
// It hashes only up to the last known fork. Above that the siblings must be the known ones, and would then give the root as they did before.
func (t *Top) leadsToRoot(hash record.Digest, siblings []byte, name *record.NameHash) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	levels, goal, last, agrees := len(siblings)/hashSize, &t.root, 0, true
	known := t.descend(name, levels, func(depth, fork int) {
		side := turn(name, depth)
		goal, last = &t.children[fork][side], fork
		agrees = agrees && *siblingAt(siblings, depth) == t.children[fork][1-side]
	})
	var forks [topLevels][2]record.Digest
	if !agrees || climb(hash, siblings, name, known, forks[:]) != *goal {
		return false
	}
	for depth := known; depth < min(levels, topLevels) && (depth < sharedLevels || len(t.below) < deepForks); depth++ {
		if depth > 0 {
			t.below[last][turn(name, depth-1)] = uint16(len(t.below))
		}
		last, t.children, t.below = len(t.below), append(t.children, forks[depth]), append(t.below, [2]uint16{})
	}
	return true
}
