// Package crowd proves that a name has never been claimed, to a reader who tells nobody the name.
//
// An ordinary lookup sends the name's hash. A server with a list of words can guess the name from that, and claim it
// first. So the reader fetches a whole branch of the tree of names instead, with a crowd of other names in it, and
// looks for its own there. That tree must be recent enough to hold every saved claim, and a lookup of the [Horizon]
// tells the reader which checkpoint that takes.
package crowd

import (
	"bytes"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"sort"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/merkle"
	"github.com/ark-registry/ark/record"
)

const (
	// MaxLeaves bounds a Subtree. Anyone can claim many names whose hashes begin alike, so a branch may have to be read in parts.
	MaxLeaves = 4096
	// sizeBits makes a branch hold 128 to 256 names on average. One more would tell the servers one bit less of the
	// name's hash, and double the answer.
	sizeBits = 8
	hashBits = 8 * len(record.NameHash{})
	hashSize = len(record.Digest{})
)

// Depth returns how many bits of a name's hash a reader tells, in a shard of so many names.
func Depth(names uint64) int { return max(0, bits.Len64(names)-sizeBits) }

// A Branch is all the hashes that begin with some bits.
type Branch struct {
	First record.NameHash // those bits, and then zeros
	Depth int             // how many they are
}

// BranchOf returns the branch at a depth that holds a hash.
func BranchOf(hash record.NameHash, depth int) Branch {
	b := Branch{Depth: depth}
	copy(b.First[:], hash[:(depth+7)/8])
	if depth%8 != 0 {
		b.First[depth/8] &^= 0xff >> (depth % 8)
	}
	return b
}

// Code reads or writes the binary layout.
func (b *Branch) Code(c *codec.Codec) {
	if codec.Uint(c, &b.Depth, hashBits); b.Depth < 0 || b.Depth > hashBits {
		return
	}
	if c.Fixed(b.First[:(b.Depth+7)/8]); !b.Holds(b.First) {
		c.Fail(errors.New("a branch has bits beyond its depth"))
	}
}

// Holds reports whether a hash is in the branch.
func (b Branch) Holds(hash record.NameHash) bool { return BranchOf(hash, b.Depth) == b }

// After returns the branches that remain of b, in order, once its first part at a greater depth has been read.
func (b Branch) After(depth int) (rest []Branch) {
	for ; depth > b.Depth; depth-- {
		right := Branch{b.First, depth}
		right.First[(depth-1)/8] |= 0x80 >> ((depth - 1) % 8)
		rest = append(rest, right)
	}
	return rest
}

func turnsRight(hash *record.NameHash, depth int) bool { return hash[depth/8]&(0x80>>(depth%8)) != 0 }

// A Subtree is every name below one node of the tree of names. The node is on the way to the first hash of the branch that was asked for.
// It is above that branch if the tree ends sooner, and below it if the branch has more than MaxLeaves.
type Subtree struct {
	Siblings []byte      // as in a cert.Path, down to the node
	Leaves   []cert.Leaf // by hash, ascending
}

// Code reads or writes the binary layout.
func (s *Subtree) Code(c *codec.Codec) {
	c.Bytes(&s.Siblings, hashBits*hashSize)
	codec.List(c, &s.Leaves, MaxLeaves, (*cert.Leaf).Code)
}

// Depth returns that of the node.
func (s *Subtree) Depth() int { return len(s.Siblings) / hashSize }

// Check verifies that the tree with a root has exactly these leaves below the node.
func (s *Subtree) Check(root record.Digest, asked Branch) error {
	if len(s.Siblings)%hashSize != 0 || s.Depth() > hashBits {
		return fmt.Errorf("%w: a path of %d bytes", cert.ErrInvalid, len(s.Siblings))
	}
	node := BranchOf(asked.First, s.Depth())
	for i := range s.Leaves {
		if name := s.Leaves[i].Slot.Name; !node.Holds(name) || i > 0 && bytes.Compare(s.Leaves[i-1].Slot.Name[:], name[:]) >= 0 {
			return fmt.Errorf("%w: a leaf is out of its place", cert.ErrInvalid)
		}
	}
	hash := rootOf(s.Leaves, s.Depth())
	for depth := s.Depth() - 1; depth >= 0; depth-- {
		if sibling := (*record.Digest)(s.Siblings[hashSize*depth:]); turnsRight(&node.First, depth) {
			hash = merkle.Parent(sibling, &hash)
		} else {
			hash = merkle.Parent(&hash, sibling)
		}
	}
	if hash != root {
		return fmt.Errorf("%w: the leaves do not lead to the checkpoint's root", cert.ErrInvalid)
	}
	return nil
}

// Has reports whether a name is among the leaves, which must have passed Check.
func (s *Subtree) Has(name record.NameHash) bool {
	_, found := sort.Find(len(s.Leaves), func(i int) int { return bytes.Compare(name[:], s.Leaves[i].Slot.Name[:]) })
	return found
}

// Path returns the path of a hash that is below the node. The leaves must have passed Check.
func (s *Subtree) Path(name record.NameHash) cert.Path {
	path, leaves := cert.Path{Siblings: slices.Clone(s.Siblings)}, s.Leaves
	for depth := s.Depth(); len(leaves) > 1; depth++ {
		near, far := split(leaves, depth)
		if turnsRight(&name, depth) {
			near, far = far, near
		}
		sibling := rootOf(far, depth+1)
		path.Siblings, leaves = append(path.Siblings, sibling[:]...), near
	}
	if len(leaves) == 1 {
		path.End = new(leaves[0])
	}
	return path
}

func split(leaves []cert.Leaf, depth int) (left, right []cert.Leaf) {
	n := sort.Search(len(leaves), func(i int) bool { return turnsRight(&leaves[i].Slot.Name, depth) })
	return leaves[:n], leaves[n:]
}

// rootOf hashes the node at a depth that has these leaves.
func rootOf(leaves []cert.Leaf, depth int) record.Digest {
	switch len(leaves) {
	case 0:
		return record.Digest{}
	case 1:
		return leaves[0].Hash()
	}
	left, right := split(leaves, depth)
	leftRoot, rightRoot := rootOf(left, depth+1), rootOf(right, depth+1)
	return merkle.Parent(&leftRoot, &rightRoot)
}
