package cert

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/merkle"
	"github.com/ark-registry/ark/record"
)

const hashSize = len(record.Digest{})

// A Leaf is a name's newest record, in the tree of names.
//
// The tree branches on the bits of the name hash, most significant first. A subtree with no names hashes to zero, one
// with a single name to that leaf's hash, and any other to SHA-256(0x01, left, right). Its shape therefore depends only
// on its contents.
type Leaf struct {
	Slot   record.Slot
	Digest record.Digest
}

// Hash is SHA-256(0x02, name hash, version, record digest).
func (l *Leaf) Hash() record.Digest {
	var buf [80]byte
	b := binary.AppendUvarint(append(append(buf[:0], 2), l.Slot.Name[:]...), l.Slot.Version)
	return sha256.Sum256(append(b, l.Digest[:]...))
}

// Code reads or writes the binary layout.
func (l *Leaf) Code(c *codec.Codec) {
	l.Slot.Code(c)
	l.Digest.Code(c)
}

// A Path follows a name's hash down the tree of names, to the first subtree with fewer than two names. It proves
// presence if it ends at that name's leaf, and absence if it ends at another leaf or at nothing.
type Path struct {
	Siblings []byte // 32 bytes each, from the root down
	End      *Leaf
}

// Code reads or writes the binary layout.
func (p *Path) Code(c *codec.Codec) {
	c.Bytes(&p.Siblings, 256*32)
	codec.Optional(&p.End, c)
}

// Check returns the leaf of name under root, or the zero Leaf if the name is proven absent.
func (p *Path) Check(root record.Digest, name record.NameHash) (Leaf, error) {
	return p.CheckWith(nil, root, name)
}

// CheckWith is Check with the help of a Top, which learns from a path that passes. The Top is ignored unless it is of that root.
func (p *Path) CheckWith(top *Top, root record.Digest, name record.NameHash) (Leaf, error) {
	if len(p.Siblings)%hashSize != 0 || len(p.Siblings) > 256*hashSize {
		return Leaf{}, fmt.Errorf("%w: a path of %d bytes", ErrInvalid, len(p.Siblings))
	}
	var hash record.Digest
	if p.End != nil {
		hash = p.End.Hash()
	}
	var leads bool
	if top.IsOf(root) {
		leads = top.leadsToRoot(hash, p.Siblings, &name)
	} else {
		leads = climb(hash, p.Siblings, &name, 0, nil) == root
	}
	switch {
	case !leads:
		return Leaf{}, fmt.Errorf("%w: the path does not lead to the checkpoint's root", ErrInvalid)
	case p.End == nil || p.End.Slot.Name != name:
		return Leaf{}, nil
	}
	return *p.End, nil
}

// climb hashes from the end of a path up to a depth, and returns the hash there. If forks is long enough, it records
// the two children of each node on the way, by depth.
func climb(hash record.Digest, siblings []byte, name *record.NameHash, upTo int, forks [][2]record.Digest) record.Digest {
	for depth := len(siblings)/hashSize - 1; depth >= upTo; depth-- {
		var children [2]record.Digest
		side := turn(name, depth)
		children[side], children[1-side] = hash, *siblingAt(siblings, depth)
		if hash = merkle.Parent(&children[0], &children[1]); depth < len(forks) {
			forks[depth] = children
		}
	}
	return hash
}

// turn returns the child that a name's path takes at a depth.
func turn(name *record.NameHash, depth int) int { return int(name[depth/8] >> (7 - depth%8) & 1) }

func siblingAt(siblings []byte, depth int) *record.Digest {
	return (*record.Digest)(siblings[depth*hashSize:])
}
