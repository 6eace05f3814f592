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

// MayHave reports whether a name may be in the tree. It is wrong for a few in a hundred of those that are not.
func (t *Tree) MayHave(name record.NameHash) bool { return t.parts[partOf(&name)].taken.mayHave(&name) }

func (t *Tree) warm(names []record.NameHash) {
	if len(names) < 2 {
		return
	}
	var at [warmGroup]ref
	for i := range names {
		at[i] = t.parts[partOf(&names[i])].root.to
	}
	var touched byte
	for depth, walking := partBits, true; walking; depth++ {
		walking = false
		for i := range names {
			switch p := &t.parts[partOf(&names[i])]; {
			case at[i] > 0:
				n := p.node(at[i])
				at[i], touched, walking = n[bit(&names[i], depth)].to, touched^n[0].hash[0]^byte(n[1].to), true
			case at[i] < 0:
				l := p.leaf(at[i])
				at[i], touched, walking = l.next, touched^l.name[0]^l.place[7], true
			}
		}
	}
	runtime.KeepAlive(touched)
}
