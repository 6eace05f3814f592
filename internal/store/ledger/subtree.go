package ledger

import (
	"slices"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/crowd"
	"github.com/ark-registry/ark/internal/store/tree"
)

// Subtree returns the leaves of a branch, or of its first part if they are more than crowd.MaxLeaves, with the checkpoint that they are of.
func (l *Ledger) Subtree(b crowd.Branch) (*cert.CertifiedCheckpoint, crowd.Subtree, error) {
	l.proving.RLock()
	defer l.proving.RUnlock()
	if l.rebuilding {
		return nil, crowd.Subtree{}, ErrNotReady
	}
	var leaves []cert.Leaf
	var path []byte
	// Each path ends at the first leaf of a branch, or at an empty part of it, and passes the branches that hold the rest.
	for stack := []crowd.Branch{b}; len(stack) > 0 && len(leaves) <= crowd.MaxLeaves; {
		next := stack[len(stack)-1]
		var end tree.Entry
		if path, end = l.tree.Path(path[:0], next.First); end.Place != 0 {
			leaves = append(leaves, end.Leaf)
		}
		rest := next.After(len(path) / 32)
		slices.Reverse(rest)
		stack = append(stack[:len(stack)-1], rest...)
	}
	for len(leaves) > crowd.MaxLeaves {
		b.Depth++
		leaves = slices.DeleteFunc(leaves, func(leaf cert.Leaf) bool { return !b.Holds(leaf.Slot.Name) })
	}
	path, _ = l.tree.Path(path[:0], b.First)
	return l.current.Load().checkpoint, crowd.Subtree{Siblings: path[:min(len(path), 32*b.Depth)], Leaves: leaves}, nil
}
