package order

import (
	"fmt"
	"iter"
	"math/bits"
)

// A block is an index into a tree.
type block uint8

// start stands for the start of the epoch. It is the parent of the first block, and the lock of an operator that has none.
const start block = 0

// A tree holds every block that could be proposed in a world. Each has two children in its own view and in each later one, so a
// leader can fork at any height. What a block holds does not matter here.
type tree struct {
	blocks []blockInfo
	ofView [maxViews]set
}

type blockInfo struct {
	name         string // Such as 0a-1b: the second child in view 1 of the first block of view 0.
	parent       block
	view, height uint8
	twin         block // the first child of the same parent and view, if this is the second
	chain        set   // the block and all before it
}

func newTree(w world) tree {
	t := tree{blocks: []blockInfo{{chain: set{}.with(start)}}}
	for parent := start; int(parent) < len(t.blocks); parent++ {
		p := t.blocks[parent]
		for view := range w.views {
			if p.height == w.heights || view < p.view && !w.backwards {
				continue
			}
			twin := start
			for _, letter := range "ab" {
				b, name := block(len(t.blocks)), fmt.Sprintf("%d%c", view, letter)
				if parent != start {
					name = p.name + "-" + name
				}
				t.blocks = append(t.blocks, blockInfo{name, parent, view, p.height + 1, twin, p.chain.with(b)})
				t.ofView[view], twin = t.ofView[view].with(b), b
			}
		}
	}
	return t
}

// extends reports whether a block is another, or comes after it on one chain.
func (t *tree) extends(b, earlier block) bool { return t.blocks[b].chain.has(earlier) }

// A set holds blocks. Three views and three heights make 111.
type set [2]uint64

func (s set) has(b block) bool { return s[b/64]>>(b%64)&1 == 1 }
func (s set) and(t set) set    { return set{s[0] & t[0], s[1] & t[1]} }
func (s set) minus(t set) set  { return set{s[0] &^ t[0], s[1] &^ t[1]} }

func (s set) with(b block) set {
	s[b/64] |= 1 << (b % 64)
	return s
}

func (s set) all() iter.Seq[block] {
	return func(yield func(block) bool) {
		for i, word := range s {
			for ; word != 0; word &= word - 1 {
				if !yield(block(64*i + bits.TrailingZeros64(word))) {
					return
				}
			}
		}
	}
}
