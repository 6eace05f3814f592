// Package tree holds the Merkle tree of names that cert.Leaf defines. It also serves as the ledger's index, since each
// entry says where a name's record is stored.
//
// The first byte of a name's hash chooses one of 256 parts, which share nothing and so can be worked on in parallel.
// Most of a part's entries are in its image, a sorted file that is mapped into memory. Later entries wait in memory,
// and the parts take turns to merge those into a new image. Hashes are kept in memory down to buckets, which are
// subtrees of a few names. Below that they are computed when a path is asked for. A large tree takes about 15 bytes of
// memory for a name, in arrays that the garbage collector need not scan, and 80 of disk. A small one has no images.
//
// A disk may return wrong bytes, so nothing in an image is taken on trust. The caller compares the root from Rehash
// with a certified one, and no entry is used before it has been hashed up to that root. Every later read is checked
// against checksums of those same bytes, which never leave memory. A block that fails is rebuilt from a parity, which
// is in memory too.
package tree

import (
	"cmp"
	"log/slog"

	"github.com/ark-registry/ark/internal/merkle"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/record"
)

const (
	partBits = 8
	parts    = 1 << partBits
	// manyEntries is the number of entries from which work on them is spread over several cores.
	manyEntries = 2048
	// milestoneEvery is the distance between milestones, the old versions of a name that the tree keeps besides the
	// newest. It bounds the walk back to any old version.
	milestoneEvery = 256
)

// A Config says where a tree keeps its images.
type Config struct {
	FS  disk.FS      // if it is nil, everything stays in memory
	Log *slog.Logger // may be nil
	// Unsaved is how many versions may wait in memory however small the tree is. Zero means 2 million, which take 180 MB.
	Unsaved uint64
	// Reserve is the room that images leave on the disk for files that a server cannot do without. Zero means 1 GiB.
	Reserve int64
	// Quick lets Open take hashes from outlines, which shortens a start. Reads are then several times slower until
	// Confirm has finished, so set it only if Confirm will be called.
	Quick bool
}

// A Tree may be read from many goroutines, or changed by one. The zero Tree is empty, and stays in memory.
//
// Every error of its methods is ErrDamaged. After such an error the tree's answers are still right, but some will fail,
// so it should be built again.
type Tree struct {
	config Config
	parts  [parts]part
	// top has the hash and the count of names of each subtree from the root down to the parts. The root is at 1, the
	// children of i at 2i and 2i+1, and part p at parts+p.
	top [2 * parts]summary

	versions uint64 // how many it has been given
	covered  uint64 // the first place that none of the images from Open covers
	resting  uint64 // after a failed write, the next image waits until versions has reached this
}

// New returns an empty tree.
func New(c Config) *Tree {
	c.Log, c.Unsaved, c.Reserve = cmp.Or(c.Log, slog.New(slog.DiscardHandler)), cmp.Or(c.Unsaved, 1<<21), cmp.Or(c.Reserve, 1<<30)
	return &Tree{config: c}
}

type summary struct {
	names uint64
	hash  record.Digest
}

func join(left, right summary) summary {
	switch names := left.names + right.names; {
	case names > 1:
		return summary{names, merkle.Parent(&left.hash, &right.hash)}
	case left.names == 1:
		return left
	}
	return right
}

func (t *Tree) partOf(name *record.NameHash) *part { return &t.parts[name[0]] }

func wholePart(number int) branch { return branch{record.NameHash{byte(number)}, partBits} }

// Root returns the root hash and the number of names.
func (t *Tree) Root() (root record.Digest, names uint64) { return t.top[1].hash, t.top[1].names }

// Get returns a name's entry, or the zero Entry.
func (t *Tree) Get(name record.NameHash) (Entry, error) { return t.partOf(&name).get(&name) }

// Nearest returns the first milestone at or after slot, or else the name's newest version.
func (t *Tree) Nearest(slot record.Slot) (Entry, error) {
	slot.Version += -slot.Version % milestoneEvery // rounds up, since the version is unsigned
	p := t.partOf(&slot.Name)
	if e, ok := p.milestones[slot]; ok {
		return e, nil
	}
	newest, err := p.get(&slot.Name)
	if err != nil || newest.Slot.Version <= slot.Version {
		return newest, err
	}
	if e, err := p.image.milestone(slot); err != nil || e.Place != 0 {
		return e, err
	}
	return newest, nil
}
