package tree

import (
	"iter"
	"runtime"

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
		for first := 0; first < n; first += warmGroup {
			group := names[:min(warmGroup, n-first)]
			for i := range group {
				group[i] = name(first + i)
			}
			t.warm(group)
			for i := range group {
				if !yield(first + i) {
					return
				}
			}
		}
	}
}

func (t *Tree) warm(names []record.NameHash) {
	if len(names) < 2 {
		return
	}
	var at [warmGroup]ref
	for i := range names {
		at[i] = t.partOf(&names[i]).root
	}
	var touched byte
	for depth, walking := partBits, true; walking; depth++ {
		walking = false
		for i := range names {
			switch p := t.partOf(&names[i]); {
			case at[i] > 0:
				hashes := p.below(at[i])
				at[i], touched, walking = p.fork(at[i])[bit(&names[i], depth)], touched^hashes[0][0], true
			case at[i] < 0:
				l := p.leaf(at[i])
				at[i], touched, walking = l.next, touched^l.packed[0], true
			}
		}
	}
	runtime.KeepAlive(touched)
}
