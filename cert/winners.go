package cert

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/merkle"
	"github.com/ark-registry/ark/record"
)

// MaxWinners bounds a list of winners. A block with more has several lists.
const MaxWinners = 256

// Winners is a list of records that have won their slots in one block of the log. Every honest operator makes the same lists,
// so one entry of each certifies all of a list's records.
type Winners struct{ tree merkle.Tree }

// NewWinners hashes a list of 1 to MaxWinners records.
func NewWinners(records []*record.Record) Winners {
	leaves := make([]record.Digest, len(records))
	for i, r := range records {
		leaves[i] = winnerLeaf(r.Slot(), r.Digest())
	}
	return Winners{merkle.New(leaves)}
}

// Digest is what an entry of KindWinners names the list by.
func (w Winners) Digest() record.Digest { return winnersDigest(len(w.tree[0]), w.tree.Root()) }

// Place returns where the record at an index is.
func (w Winners) Place(index int) *Place {
	return &Place{Count: len(w.tree[0]), Index: index, Path: w.tree.Path(index)}
}

func winnerLeaf(slot record.Slot, digest record.Digest) record.Digest {
	var buf [80]byte
	b := append(append(buf[:0], merkle.LeafPrefix, winnerTag), slot.Name[:]...)
	return sha256.Sum256(append(binary.AppendUvarint(b, slot.Version), digest[:]...))
}

// winnersDigest hashes the count of winners as well as the root, so that a Place has only one valid encoding.
func winnersDigest(count int, root record.Digest) record.Digest {
	var buf [64]byte
	return sha256.Sum256(append(binary.AppendUvarint(append(buf[:0], "ark/winners\x00"...), uint64(count)), root[:]...))
}

// A Place is where a record is in a list of winners, with the path from its slot and digest to the list's root.
type Place struct {
	Count, Index int
	Path         []record.Digest
}

// Code reads or writes the binary layout.
func (p *Place) Code(c *codec.Codec) {
	codec.Uint(c, &p.Count, MaxWinners)
	codec.Uint(c, &p.Index, MaxWinners-1)
	codec.List(c, &p.Path, maxPath, (*record.Digest).Code)
}

// in reports whether the place shows a record to be in the list of that digest.
func (p *Place) in(list record.Digest, slot record.Slot, digest record.Digest) bool {
	root, ok := merkle.Climb(winnerLeaf(slot, digest), p.Index, p.Count, p.Path)
	return ok && winnersDigest(p.Count, root) == list
}
