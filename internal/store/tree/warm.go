package tree

import (
	"iter"
	"runtime"
	"slices"

	"github.com/ark-registry/ark/record"
)

// warmGroup is how many names Warming walks down the tree together.
const warmGroup = 32

// Warming yields the numbers 0 to n-1. Before it yields i, it brings the path to name(i) into the processor's cache.
// Like Path, it reads the tree.
//
// A walk down a large tree spends nearly all its time waiting for memory, one node after another. Several walks that
// advance in step wait at the same time.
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
	// Warming more entries than these would push the first ones out of the cache. It is needless too, since with so
	// many the trie is read nearly in order.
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

// warm reads the forks and leaves along some walks, and the forks' hashes if asked, only to bring them into the cache.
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
