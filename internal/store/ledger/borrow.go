package ledger

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"math/bits"
	"slices"

	"github.com/ark-registry/ark/internal/merkle"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/record"
)

// A bad sector takes the hashes of small pages along with their rows. The ledger then cannot number the pages beyond it, nor prove
// any. If that has happened to every ledger, nobody has a proof to give. But all files are the same, so a peer can still show what
// it has at the same position. Those bytes prove nothing until, with the ledger's own, they give the root that is certified.

const (
	// excerptBytes has room for any page and its header.
	excerptBytes = 2 * MaxPage
	// maxBorrowed bounds the bytes that are held before they are known to be true.
	maxBorrowed = 16 << 20
)

// Excerpts returns the bytes of a file of pages from a position on, or nothing if they cannot be had.
type Excerpts func(position int64) []byte

// excerpt is Excerpts for the log's own file. Nothing in it has been checked.
func (g *log) excerpt(position int64) []byte {
	size := g.file.Size()
	if position < 0 || position >= size {
		return nil
	}
	data := make([]byte, min(excerptBytes, size-position))
	read, _ := io.ReadFull(disk.Salvage(g.file, position, size), data)
	return data[:read]
}

// Adrift reports whether the ledger has lost the hashes of some of its checkpoint's pages.
func (l *Ledger) Adrift() bool {
	k := l.current.Load().stored
	return k != nil && !l.log.holds(&k.Checkpoint)
}

// Borrow mends a ledger that is Adrift from another's file, which may be damaged elsewhere, or a liar's. It changes nothing unless
// that file fills all its gaps truly. It reads all the pages from the first gap on, and fails only if the disk does.
func (l *Ledger) Borrow(ctx context.Context, from Excerpts) error {
	k, sound := l.current.Load().stored, l.log.lacks(0)
	if k == nil || l.log.holds(&k.Checkpoint) {
		return nil
	}
	own, other := pageReader{read: l.log.excerpt}, pageReader{read: from}
	var (
		hashes   peaks
		offset   int64
		borrowed []Range
		held     int
	)
	for i := range k.Pages {
		_, length, hash := l.log.entry(i)
		if i >= sound {
			at := position(offset, i) - headerSize
			p, ok := own.page(at)
			if !ok {
				p, ok = other.page(at)
				held += headerSize + len(p.rows)
				borrowed = append(borrowed, Range{first: i, pages: []page{{bytes.Clone(p.rows), p.hash}}})
			}
			if !ok || held > maxBorrowed || ctx.Err() != nil {
				return nil
			}
			length, hash = len(p.rows), p.hash
		}
		hashes.add(i, hash)
		offset += int64(length)
	}
	if hashes.root() != k.LogRoot {
		return nil
	}
	for _, r := range borrowed {
		if err := l.Extend(r); err != nil && err != ErrIncomplete { // It may have given up its checkpoint meanwhile.
			return err
		}
	}
	return nil
}

// A pageReader finds pages in a file, at positions that only grow.
type pageReader struct {
	read    Excerpts
	excerpt []byte
	start   int64 // the position of that
}

// page returns the page whose header is at a position, if it matches that header.
func (r *pageReader) page(at int64) (page, bool) {
	header := r.bytes(at, headerSize)
	if header == nil {
		return page{}, false
	}
	length := binary.BigEndian.Uint32(header)
	if length == 0 || length > MaxPage {
		return page{}, false
	}
	rows := r.bytes(at+headerSize, int64(length))
	p := newPage(rows)
	return p, rows != nil && p.hash == record.Digest(header[4:])
}

func (r *pageReader) bytes(at, count int64) []byte {
	if at+count > r.start+int64(len(r.excerpt)) {
		r.excerpt, r.start = r.read(at), at
	}
	if rest := r.excerpt[at-r.start:]; int64(len(rest)) >= count {
		return rest[:count]
	}
	return nil
}

// peaks are the roots of the largest complete subtrees over some pages, from the left. They are all that the root needs.
type peaks []record.Digest

// add takes the hash of page i, which must be the next.
func (p *peaks) add(i uint64, hash record.Digest) {
	for range bits.TrailingZeros64(i + 1) {
		last := len(*p) - 1
		hash, *p = merkle.Parent(&(*p)[last], &hash), (*p)[:last]
	}
	*p = append(*p, hash)
}

func (p peaks) root() (root record.Digest) {
	for i, peak := range slices.Backward(p) {
		if i < len(p)-1 {
			peak = merkle.Parent(&peak, &root)
		}
		root = peak
	}
	return root
}
