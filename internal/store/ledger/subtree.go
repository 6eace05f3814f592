package ledger

import (
	"slices"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/crowd"
)

// Subtree returns the leaves of a branch, or of its first part if they are more than crowd.MaxLeaves, with the checkpoint that they are of.
func (l *Ledger) Subtree(b crowd.Branch) (*cert.CertifiedCheckpoint, crowd.Subtree, error) {
	var s crowd.Subtree
	k, err := l.answer(func() error {
		b := b
		entries, err := l.tree.Under(b.First, b.Depth, crowd.MaxLeaves+1)
		if err != nil {
			return err
		}
		var leaves []cert.Leaf
		for i := range entries {
			leaves = append(leaves, entries[i].Leaf)
		}
		for len(leaves) > crowd.MaxLeaves {
			b.Depth++
			leaves = slices.DeleteFunc(leaves, func(leaf cert.Leaf) bool { return !b.Holds(leaf.Slot.Name) })
		}
		path, end, err := l.tree.Path(b.First)
		if len(leaves) == 0 && end.Place != 0 { // The path ends above the branch, at the leaf that shows it to be empty.
			leaves = append(leaves, end.Leaf)
		}
		s = crowd.Subtree{Siblings: path[:min(len(path), 32*b.Depth)], Leaves: leaves}
		return err
	}, nil)
	return k, s, err
}
