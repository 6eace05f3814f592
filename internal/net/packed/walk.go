package packed

import (
	"slices"

	"github.com/ark-registry/ark/internal/merkle"
	"github.com/ark-registry/ark/record"
)

// The paths of an answer together form a part of the tree of names, which Pack and Unpack walk in the same order. Where
// all the paths through a node turn the same way, the other child's hash must be sent. Where they part, the reader can
// compute both hashes.

// endAt reports whether any of the paths through a node ends there, and whether all do.
func endAt(paths []path, depth int) (some, all bool) {
	all = true
	for _, p := range paths {
		some, all = some || p.depth() == depth, all && p.depth() == depth
	}
	return some, all
}

// split divides the paths through a node between its children.
func split(paths []path, depth int) [2][]path {
	n := 0
	for n < len(paths) && paths[n].name[depth/8]&(0x80>>(depth%8)) == 0 {
		n++
	}
	return [2][]path{paths[:n], paths[n:]}
}

func isKnown(paths []path, depth int) bool {
	return slices.ContainsFunc(paths, func(p path) bool { return depth < p.known })
}

// firstUnknown returns the depth at which a walk must next send a hash. Where one path runs alone, it skips the levels
// that the reader has already.
func firstUnknown(paths []path, depth int) int {
	if len(paths) > 1 {
		return depth
	}
	return max(depth, min(paths[0].known, paths[0].depth()))
}

type packer struct {
	*Answer
	gap int // the siblings since the last that was empty
}

// walk reports false if the paths are not of one tree.
func (p *packer) walk(paths []path, depth int) bool {
	depth = firstUnknown(paths, depth)
	if some, all := endAt(paths, depth); some {
		return all
	}
	for _, side := range split(paths, depth) {
		switch sibling := (*record.Digest)(paths[0].Siblings[depth*hashSize:]); {
		case len(side) > 0:
			if !p.walk(side, depth+1) {
				return false
			}
		case isKnown(paths, depth):
		case sibling.IsZero():
			p.Empty, p.gap = append(p.Empty, p.gap), 0
		default:
			p.Siblings, p.gap = append(p.Siblings, sibling[:]...), p.gap+1
		}
	}
	return true
}

type unpacker struct {
	siblings []byte
	empty    []int
	gap      int
	failed   bool
}

// walk fills in the siblings below a node, except those that the reader has already. It computes the node's hash only
// if wanted is set, which means that another path needs it for a sibling. Other hashes are left to the verifier, which
// computes them anyway.
func (u *unpacker) walk(paths []path, depth int, wanted bool) (hash record.Digest) {
	depth = firstUnknown(paths, depth)
	if some, all := endAt(paths, depth); some || u.failed {
		if u.failed = u.failed || !all; wanted && paths[0].End != nil {
			hash = paths[0].End.Hash()
		}
		return hash
	}
	var children [2]record.Digest
	sides, known := split(paths, depth), isKnown(paths, depth)
	for i, side := range sides {
		if len(side) > 0 {
			children[i] = u.walk(side, depth+1, wanted || !known && len(sides[1-i]) > 0)
		} else if !known {
			children[i] = u.take()
		}
	}
	if known {
		return hash
	}
	for i, side := range sides {
		for _, p := range side {
			*(*record.Digest)(p.Siblings[depth*hashSize:]) = children[1-i]
		}
	}
	if wanted {
		hash = merkle.Parent(&children[0], &children[1])
	}
	return hash
}

func (u *unpacker) take() (sibling record.Digest) {
	switch {
	case len(u.empty) > 0 && u.empty[0] == u.gap:
		u.empty, u.gap = u.empty[1:], 0
	case len(u.siblings) >= hashSize:
		sibling, u.siblings, u.gap = record.Digest(u.siblings), u.siblings[hashSize:], u.gap+1
	default:
		u.failed = true
	}
	return sibling
}
