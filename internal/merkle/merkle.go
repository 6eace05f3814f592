// Package merkle is the tree that lets one signature cover a list: the entries of a batch, the asks of a question.
//
// A leaf is SHA-256(0x00, data) and a parent is SHA-256(0x01, left, right). Neighbours pair up level by level, and an
// odd one out moves up unchanged, which gives the same root as RFC 6962. The empty list has the zero root.
package merkle

import (
	"crypto/sha256"

	"github.com/ark-registry/ark/record"
)

// LeafPrefix starts the bytes hashed for a leaf.
const LeafPrefix = 0

// Leaf hashes some data as a leaf.
func Leaf(data []byte) record.Digest {
	h := sha256.New()
	h.Write([]byte{LeafPrefix})
	h.Write(data)
	return record.Digest(h.Sum(nil))
}

// Parent hashes two children.
func Parent(left, right *record.Digest) record.Digest {
	var buf [65]byte
	buf[0] = 1
	*(*record.Digest)(buf[1:]), *(*record.Digest)(buf[33:]) = *left, *right
	return sha256.Sum256(buf[:])
}

// AppendParents appends the level above level. It may overwrite level.
func AppendParents(parents, level []record.Digest) []record.Digest {
	for ; len(level) > 1; level = level[2:] {
		parents = append(parents, Parent(&level[0], &level[1]))
	}
	return append(parents, level...)
}

// Root returns the root over leaves, and overwrites them.
func Root(leaves []record.Digest) record.Digest {
	if len(leaves) == 0 {
		return record.Digest{}
	}
	for len(leaves) > 1 {
		leaves = AppendParents(leaves[:0], leaves)
	}
	return leaves[0]
}

// A Tree keeps every level, from the leaves up, to give out paths.
type Tree [][]record.Digest

// New builds the tree over leaves.
func New(leaves []record.Digest) Tree {
	t := Tree{leaves}
	for len(leaves) > 1 {
		leaves = AppendParents(make([]record.Digest, 0, (len(leaves)+1)/2), leaves)
		t = append(t, leaves)
	}
	return t
}

// Root returns the tree's root.
func (t Tree) Root() record.Digest { return Root(t[len(t)-1]) }

// Path returns the siblings of leaf index, lowest first.
func (t Tree) Path(index int) []record.Digest {
	return t.AppendPath(make([]record.Digest, 0, len(t)-1), index)
}

// AppendPath is Path for a caller that has room for it.
func (t Tree) AppendPath(path []record.Digest, index int) []record.Digest {
	for _, level := range t {
		if index^1 < len(level) {
			path = append(path, level[index^1])
		}
		index /= 2
	}
	return path
}

// Check reports whether path leads from leaf, at index among count, to root.
func Check(root, leaf record.Digest, index, count int, path []record.Digest) bool {
	reached, ok := Climb(leaf, index, count, path)
	return ok && reached == root
}

// Climb returns the root to which path leads from leaf, at index among count, if the path has the right length for that.
func Climb(leaf record.Digest, index, count int, path []record.Digest) (root record.Digest, ok bool) {
	if index < 0 || index >= count {
		return leaf, false
	}
	for ; count > 1; index, count = index/2, (count+1)/2 {
		switch {
		case index^1 >= count:
			continue
		case len(path) == 0:
			return leaf, false
		case index%2 == 0:
			leaf = Parent(&leaf, &path[0])
		default:
			leaf = Parent(&path[0], &leaf)
		}
		path = path[1:]
	}
	return leaf, len(path) == 0
}
