package simd

import (
	"math/bits"

	"github.com/ark-registry/ark/internal/merkle"
	"github.com/ark-registry/ark/record"
)

// Parent computes merkle.Parent of two children, and stores it by the end of Flush. It reads the children at once, so
// parent may be one of them.
func (h *Hasher) Parent(parent, left, right *record.Digest) {
	m := (*[65]byte)(h.Next(parent, 65))
	m[0], *(*record.Digest)(m[1:]) = 1, *left
	*(*record.Digest)(m[33:]) = *right
}

// Roots leaves the merkle.Root of each list in its first element, and overwrites the others. No list may be empty, and each is cut down
// to that one element. The leaves may be digests that the Hasher still owes.
func (h *Hasher) Roots(lists [][]record.Digest) {
	for climbing := true; climbing; {
		h.Flush()
		climbing = false
		for at, level := range lists {
			h.parents(level, level)
			lists[at], climbing = level[:(len(level)+1)/2], climbing || len(level) > 1
		}
	}
}

// Climb replaces each leaf by what merkle.Climb reaches from it, at one index among count. The path of the ith is path(i), which must
// hold the digests of as many siblings as that place has. The leaves may be digests that the Hasher still owes.
func (h *Hasher) Climb(leaves []record.Digest, index, count int, path func(i int) []byte) {
	h.Flush()
	for at := 0; count > 1; index, count = index/2, (count+1)/2 {
		if index^1 >= count {
			continue
		}
		for i := range leaves {
			children := [2]*record.Digest{&leaves[i], (*record.Digest)(path(i)[at:])}
			h.Parent(&leaves[i], children[index%2], children[1-index%2])
		}
		h.Flush()
		at += len(record.Digest{})
	}
}

// Trees returns merkle.New of each list of leaves. Each list needs room for TreeSize digests, and the levels above it go there.
func (h *Hasher) Trees(lists [][]record.Digest) []merkle.Tree {
	trees := make([]merkle.Tree, len(lists))
	for i, leaves := range lists {
		trees[i] = append(make(merkle.Tree, 0, 1+bits.Len(uint(len(leaves)))), leaves)
	}
	for climbing := true; climbing; h.Flush() {
		climbing = false
		for i, tree := range trees {
			if level := tree[len(tree)-1]; len(level) > 1 {
				above := level[len(level):][:(len(level)+1)/2]
				h.parents(above, level)
				trees[i], climbing = append(tree, above), true
			}
		}
	}
	return trees
}

// TreeSize counts the digests in a tree of so many leaves.
func TreeSize(leaves int) int {
	if leaves <= 1 {
		return leaves
	}
	return leaves + TreeSize((leaves+1)/2)
}

// parents is merkle.AppendParents, by the end of Flush. The level above may begin where this one does.
func (h *Hasher) parents(above, level []record.Digest) {
	pairs := len(level) / 2
	for i := range pairs {
		h.Parent(&above[i], &level[2*i], &level[2*i+1])
	}
	if len(level)%2 == 1 {
		above[pairs] = level[2*pairs]
	}
}
