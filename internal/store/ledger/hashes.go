package ledger

import (
	"math/bits"
	"slices"

	"github.com/ark-registry/ark/internal/merkle"
	"github.com/ark-registry/ark/record"
)

// levels is an RFC 6962 tree in memory. Level k holds the roots of the complete subtrees of 2^k leaves.
type levels [][]record.Digest

func (h *levels) add(hash record.Digest) {
	for k := 0; ; k++ {
		if k == len(*h) {
			*h = append(*h, nil)
		}
		level := append((*h)[k], hash)
		if (*h)[k] = level; len(level)%2 == 1 {
			return
		}
		hash = merkle.Parent(&level[len(level)-2], &level[len(level)-1])
	}
}

func (h levels) truncate(leaves uint64) {
	for k := range h {
		h[k] = h[k][:leaves>>k]
	}
}

func (h levels) subtree(level int, i uint64) record.Digest { return h[level][i] }

// subtrees is the RFC 6962 tree over a log's pages. It returns the root of the ith run of 2^level of them.
type subtrees func(level int, i uint64) record.Digest

// middle returns where the subtree over pages lo to hi divides.
func middle(lo, hi uint64) uint64 { return lo + 1<<(bits.Len64(hi-lo-1)-1) }

// root returns the root of the subtree over pages lo to hi.
func (h subtrees) root(lo, hi uint64) record.Digest { return h.rootWith(lo, hi, hi, nil) }

// rootWith is root for a log that has its first kept pages, and then those whose hashes are added.
func (h subtrees) rootWith(lo, hi, kept uint64, added []record.Digest) record.Digest {
	if lo >= kept {
		return merkle.Root(slices.Clone(added[lo-kept : hi-kept]))
	}
	if k := bits.TrailingZeros64(hi - lo); hi <= kept && hi-lo == 1<<k {
		return h(k, lo>>k)
	}
	mid := middle(lo, hi)
	left, right := h.rootWith(lo, mid, kept, added), h.rootWith(mid, hi, kept, added)
	return merkle.Parent(&left, &right)
}

// prove appends the roots of the largest subtrees that lie wholly outside pages first to end, from left to right.
func (h subtrees) prove(proof []record.Digest, lo, hi, first, end uint64) []record.Digest {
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
	left := proof[:bits.OnesCount64(first)]
	if len(left) == 0 {
		return root
	}
	root = left[len(left)-1]
	for _, subtree := range slices.Backward(left[:len(left)-1]) {
		root = merkle.Parent(&subtree, &root)
	}
	return root
}
