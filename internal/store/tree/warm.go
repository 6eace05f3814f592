package tree

import (
	"iter"
	"runtime"
	"slices"

	"github.com/ark-registry/ark/record"
)

// warmGroup is how many names Warming walks in step.
const warmGroup = 32

// Warming yields 0 to n-1, each once the part of the tree that its name leads through is in the processor's cache. It
// reads the tree as Path does.
//
// A walk down a large tree is nearly all waiting for memory, one node after another. Walks taken in step wait together.
func (t *Tree) Warming(n int, name func(i int) record.NameHash) iter.Seq[int] {
	return func(yield func(int) bool) {
		var names [warmGroup]record.NameHash
		var walks [warmGroup]walk
		for first := 0; first < n; first += warmGroup {
			group := names[:min(warmGroup, n-first)]
			for i := range group {
				group[i] = name(first + i)
				walks[i] = t.partOf(&group[i]).walkTo(&group[i])
			}
			warm(walks[:len(group)], true)
			for i := range group {
				if !yield(first + i) {
					return
				}
			}
		}
	}
}

// warmFor brings into the cache the forks and buckets on the way to some entries of a part.
func (p *part) warmFor(entries []Entry) {
	var walks [warmGroup]walk
	// More would push the first out again. They are then so dense that the trie is read nearly in order.
	for group := range slices.Chunk(entries[:min(len(entries), 64*warmGroup)], warmGroup) {
		for i := range group {
			walks[i] = p.walkTo(&group[i].Slot.Name)
		}
		warm(walks[:len(group)], true)
	}
}

// A walk is how far warm has come on the way to a name.
type walk struct {
	part *part
	name *record.NameHash
	at   ref
}

func (p *part) walkTo(name *record.NameHash) walk { return walk{p, name, p.root} }

// warm reads the forks and leaves on the way, and perhaps the forks' hashes.
func warm(walks []walk, hashes bool) {
	var touched byte
	for depth, walking := partBits, len(walks) > 1; walking; depth++ {
		walking = false
		for i := range walks {
			switch w := &walks[i]; {
			case w.at > 0:
				if hashes {
					touched ^= w.part.below(w.at)[0][0]
				}
				w.at, walking = w.part.fork(w.at)[bit(w.name, depth)], true
			case w.at < 0:
				l := w.part.leaf(w.at)
				w.at, touched, walking = l.next, touched^l.packed[0], true
			}
		}
	}
	runtime.KeepAlive(touched)
}
