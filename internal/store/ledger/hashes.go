package ledger

import (
	"math/bits"
	"slices"

	"github.com/ark-registry/ark/internal/merkle"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/record"
)

// hashes is the RFC 6962 tree over pages. Level k holds the roots of the complete subtrees of 2^k pages.
type hashes []disk.Spill[record.Digest]

func (h *hashes) add(dir disk.FS, hash record.Digest) {
	for k := 0; ; k++ {
		if k == len(*h) {
			*h = append(*h, disk.Spill[record.Digest]{})
		}
		level := &(*h)[k]
		if level.Append(dir, hash); level.Len()%2 == 1 {
			return
		}
		left := level.At(level.Len() - 2)
		hash = merkle.Parent(&left, &hash)
	}
}

func (h hashes) truncate(pages uint64) {
	for k := range h {
		h[k].Truncate(pages >> k)
	}
}

// middle returns where the subtree over pages lo to hi divides.
func middle(lo, hi uint64) uint64 { return lo + 1<<(bits.Len64(hi-lo-1)-1) }

// root returns the root of the subtree over pages lo to hi.
func (h hashes) root(lo, hi uint64) record.Digest { return h.rootWith(lo, hi, hi, nil) }

// rootWith is root for a log that has its first kept pages, and then those whose hashes are added.
func (h hashes) rootWith(lo, hi, kept uint64, added []record.Digest) record.Digest {
	if lo >= kept {
		return merkle.Root(slices.Clone(added[lo-kept : hi-kept]))
	}
	if k := bits.TrailingZeros64(hi - lo); hi <= kept && hi-lo == 1<<k {
		return h[k].At(lo >> k)
	}
	mid := middle(lo, hi)
	left, right := h.rootWith(lo, mid, kept, added), h.rootWith(mid, hi, kept, added)
	return merkle.Parent(&left, &right)
}

// prove appends the roots of the largest subtrees that lie wholly outside pages first to end, from left to right.
func (h hashes) prove(proof []record.Digest, lo, hi, first, end uint64) []record.Digest {
	switch {
	case hi <= first || lo >= end:
		return append(proof, h.root(lo, hi))
	case lo >= first && hi <= end:
		return proof
	}
	mid := middle(lo, hi)
	return h.prove(h.prove(proof, lo, mid, first, end), mid, hi, first, end)
}

// provenRoot returns the root of a log of size pages, given some of them from first on, and what prove made for those.
func provenRoot(size, first uint64, pages []page, proof []record.Digest) (root record.Digest, ok bool) {
	used := 0
	var subtree func(lo, hi uint64) record.Digest
	subtree = func(lo, hi uint64) record.Digest {
		switch {
		case hi <= first || lo >= first+uint64(len(pages)):
			used++
			if used > len(proof) {
				return record.Digest{}
			}
			return proof[used-1]
		case hi-lo == 1:
			return pages[lo-first].hash
		}
		mid := middle(lo, hi)
		left, right := subtree(lo, mid), subtree(mid, hi)
		return merkle.Parent(&left, &right)
	}
	root = subtree(0, size)
	return root, used == len(proof)
}

// rootBefore returns the root of the pages before first, from a proof that provenRoot has accepted. The proof begins with their
// complete subtrees, one for each bit of that number. The root of no pages is zero here.
func rootBefore(first uint64, proof []record.Digest) (root record.Digest) {
	subtrees := proof[:bits.OnesCount64(first)]
	if len(subtrees) == 0 {
		return root
	}
	root = subtrees[len(subtrees)-1]
	for _, left := range slices.Backward(subtrees[:len(subtrees)-1]) {
		root = merkle.Parent(&left, &root)
	}
	return root
}
