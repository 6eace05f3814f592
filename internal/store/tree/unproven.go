package tree

import (
	"cmp"
	"errors"

	"github.com/ark-registry/ark/internal/parallel"
	"github.com/ark-registry/ark/record"
)

// A part that took its hashes from its outline is called unproven: its root is true, but its image could still lack a
// name or hold a false entry. So each read of one of its buckets hashes the entries and compares the result with the
// trie, and its sieve is not used. Confirm checks all the buckets in that way, one piece of a part at a time. A piece
// that has been checked is read at the usual cost.

const (
	pieceBits = 5
	pieces    = 1 << pieceBits
	// confirmedTogether is how many parts Confirm works on in parallel.
	confirmedTogether = 8
)

func pieceOf(name *record.NameHash) int { return int(keyOf(name) >> (32 - pieceBits)) }

// unprovenPieces returns how many of the part's first pieces have yet to be proven.
func (p *part) unprovenPieces() int {
	if p.unproven == nil {
		return 0
	}
	return int(p.unproven.Load())
}

// hashOf returns the hash of the bucket that holds a name.
func (p *part) hashOf(name *record.NameHash) record.Digest {
	hash := &p.hash
	for r, depth := p.root, partBits; r > 0; depth++ {
		hash, r = &p.below(r)[bit(name, depth)], p.fork(r)[bit(name, depth)]
	}
	return *hash
}

// prove checks a bucket's entries against its hash in the trie, unless Confirm has already done so. A bucket that spans
// several pieces counts as part of the first.
func (p *part) prove(entries []Entry, b *branch) error {
	if pieceOf(&b.first) < p.unprovenPieces() && hashEntries(entries, b.depth) != p.hashOf(&b.first) {
		return p.image.fail(errors.New("its entries are not the certified ones"))
	}
	return nil
}

// getUnproven is get for a part that has any unproven piece.
func (p *part) getUnproven(name *record.NameHash) (Entry, error) {
	with := readers.Get().(*reader)
	defer readers.Put(with)
	at, depth := p.find(name)
	entries, err := p.bucket(with, *at, new(branchOf(*name, depth)))
	for i := 0; i < len(entries) && err == nil; i++ {
		if entries[i].Slot.Name == *name {
			return entries[i], nil
		}
	}
	return Entry{}, err
}

// Confirm checks a few more pieces of the images against the hashes from the outlines, and reports whether any were
// left. Others may be reading the tree, but not changing or confirming it.
func (t *Tree) Confirm() (bool, error) {
	var next []*part
	for i := 0; i < parts && len(next) < confirmedTogether; i++ {
		if t.parts[i].unprovenPieces() > 0 {
			next = append(next, &t.parts[i])
		}
	}
	if len(next) == 0 {
		return false, nil
	}
	errs := make([]error, len(next))
	parallel.Modestly(len(next), true, func(i int) {
		p, with := next[i], readers.Get().(*reader)
		defer readers.Put(with)
		if errs[i] = p.provePiece(with, p.root, wholePart(p.image.part), p.unprovenPieces()-1); errs[i] == nil {
			p.unproven.Add(-1)
		}
	})
	return true, cmp.Or(errs...)
}

// provePiece reads the buckets of one piece in a subtree.
func (p *part) provePiece(with *reader, r ref, b branch, piece int) (err error) {
	switch {
	case pieceOf(&b.first) != piece && (r <= 0 || b.depth >= partBits+pieceBits):
	case r > 0:
		err = cmp.Or(p.provePiece(with, p.fork(r)[0], b.child(0), piece), p.provePiece(with, p.fork(r)[1], b.child(1), piece))
	default:
		_, err = p.bucket(with, r, &b)
	}
	return err
}

// Unproven reports whether Confirm has anything left to do.
func (t *Tree) Unproven() bool {
	return t.any(func(im *image) bool { return t.parts[im.part].unprovenPieces() > 0 })
}
