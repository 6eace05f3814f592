package wire

import (
	"fmt"
	"math/bits"
	"sync"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/merkle"
	"github.com/ark-registry/ark/record"
)

// A Batch is an operator's votes under one signature. It goes from its signer to every other operator, and must not be
// modified.
//
// The header's Merkle root covers one fast-path entry for each update that the batch endorses. Those entries would be
// most of the traffic between operators, who have the updates already. So they are left out, and FastPath gives the
// roots of the subtrees that they fill. A peer that lacks an update can still verify the batch, so a liar that
// withholds a bundle holds up no vote.
type Batch struct {
	Header   *cert.Header
	Entries  []cert.Entry // all but those that FastPath stands for. They are the last leaves of the tree
	FastPath []Endorsement

	build  sync.Once
	levels []level
	starts [][]int // the index of each run's first entry, as FastPath lists their roots
}

// A level holds the nodes at one height of a batch's tree that lie in no run's subtree. The runs come first, longest
// first, so these nodes are the right end of the level.
type level struct {
	first int // the index of nodes[0]
	nodes []record.Digest
}

// NewBatch completes a header with the count and root of all the entries, and signs it for the Scope of its roster.
func NewBatch(scope record.Digest, key record.PrivateKey, header cert.Header, entries []cert.Entry, fastPath ...Endorsement) *Batch {
	b := &Batch{Header: &header, Entries: entries, FastPath: fastPath}
	header.Count, header.Root = b.summit()
	header.Signature = key.Sign(header.Message(scope))
	return b
}

func (b *Batch) Code(c *codec.Codec) {
	b.CodeEntries(c)
	b.CodeFastPath(c)
}

// CodeEntries is the layout of the header and the entries, which is that of a cert.Batch.
func (b *Batch) CodeEntries(c *codec.Codec) {
	codec.Pointer(&b.Header, c)
	codec.List(c, &b.Entries, cert.MaxEntries, (*cert.Entry).Code)
}

// CodeFastPath is the layout of the rest.
func (b *Batch) CodeFastPath(c *codec.Codec) {
	codec.List(c, &b.FastPath, cert.MaxEntries, (*Endorsement).Code)
}

// Verify checks that the header is signed, and covers exactly these entries and endorsements.
func (b *Batch) Verify(v *cert.Verifier) error {
	if count, root := b.summit(); count != b.Header.Count || root != b.Header.Root {
		return fmt.Errorf("%w: the entries do not match the header", cert.ErrInvalid)
	}
	return v.Header(b.Header)
}

// summit returns the number of leaves in the batch's Merkle tree, and its root.
func (b *Batch) summit() (count int, root record.Digest) {
	b.build.Do(b.buildTree)
	return b.levels[0].first + len(b.levels[0].nodes), merkle.Root(b.levels[len(b.levels)-1].nodes)
}

// buildTree computes the batch's Merkle tree. It puts the longest runs first, so that each begins at a multiple of its
// length and is a whole subtree.
func (b *Batch) buildTree() {
	count := len(b.Entries)
	b.starts = make([][]int, len(b.FastPath))
	for i, e := range b.FastPath {
		b.starts[i], count = make([]int, 0, len(e.Roots)), count+e.Items.Len()
	}
	b.levels = make([]level, 1+bits.Len(uint(max(count, 1)-1)))
	for height, placed := len(b.levels)-1, 0; height >= 0; height-- {
		l := &b.levels[height]
		l.first = placed >> height
		for i, e := range b.FastPath {
			if e.Items.Len()>>height&1 == 1 {
				l.nodes, b.starts[i] = append(l.nodes, e.Roots[len(b.starts[i])]), append(b.starts[i], placed)
				placed += 1 << height
			}
		}
	}
	for i := range b.Entries {
		b.levels[0].nodes = append(b.levels[0].nodes, b.Entries[i].Hash())
	}
	for height := 1; height < len(b.levels); height++ {
		b.levels[height].nodes = merkle.AppendParents(b.levels[height].nodes, b.levels[height-1].nodes)
	}
}

// Signed extracts one of Entries, with all that is needed to verify it alone.
func (b *Batch) Signed(index int) cert.Signed {
	count, _ := b.summit()
	return cert.Signed{Entry: b.Entries[index], Member: b.member(count-len(b.Entries)+index, 0)}
}

// member returns the path from the node at some height above a leaf.
func (b *Batch) member(leaf, height int) cert.Member {
	m := cert.Member{Header: b.Header, Index: leaf, Path: make([]record.Digest, 0, len(b.levels)-1-height)}
	for ; height < len(b.levels); height++ {
		l := &b.levels[height]
		if sibling := (leaf>>height ^ 1) - l.first; sibling < len(l.nodes) {
			m.Path = append(m.Path, l.nodes[sibling])
		}
	}
	return m
}

// Runs extracts the signed runs of one endorsement in FastPath. They can be used without the batch.
func (b *Batch) Runs(index int) (runs []SignedRun) {
	b.build.Do(b.buildTree)
	for items := range b.FastPath[index].Items.runs() {
		runs = append(runs, SignedRun{items, b.member(b.starts[index][len(runs)], bits.TrailingZeros(uint(items.Len())))})
	}
	return runs
}
