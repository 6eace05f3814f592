package ledger

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"math/bits"
	"slices"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/merkle"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/record"
)

// This file mends a ledger whose page headers are lost. A bad sector takes the hashes of small pages along with their
// rows. The ledger then cannot number the pages beyond it, nor prove any, and if that has happened to every ledger,
// nobody has a proof to give. But all ledgers' files are the same, so a peer can still show its bytes at the same
// position. Those are believed only once, with the ledger's own, they give the certified root.

const (
	// excerptBytes has room for any page and its header.
	excerptBytes = 2 * MaxPage
	// maxBorrowed bounds the bytes that are held before they are known to be true.
	maxBorrowed = 16 << 20
	// maxDrafts bounds the combinations of pages that a search tries. It allows for six places in which the two files
	// have different sound pages. A liar could offer any number.
	maxDrafts = 1 << 6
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

// Adrift reports whether the ledger has lost the hashes of some of its checkpoint's pages, or has others in their place.
func (l *Ledger) Adrift() bool {
	k := l.current.Load().stored
	return k != nil && !l.log.holds(&k.Checkpoint)
}

// Borrow mends a ledger that is Adrift from another's file, which may be damaged elsewhere, or a liar's. It changes
// nothing unless the two files together have all the true pages. It fails only if the disk does.
//
// A page that the disk wrote to the wrong place matches its header, so only the other file can show that it is wrong. A
// true ledger has no page twice, so Borrow first compares just the pages that this one repeats. If that fails, it
// compares them all.
func (l *Ledger) Borrow(ctx context.Context, from Excerpts) error {
	k := l.current.Load().stored
	if k == nil || l.log.holds(&k.Checkpoint) {
		return nil
	}
	for _, doubted := range []func(record.Digest) bool{l.log.repeated(), func(record.Digest) bool { return true }} {
		s := search{log: l.log, sound: l.log.lacks(0), own: pageReader{read: l.log.excerpt}, other: pageReader{read: from}, doubted: doubted}
		if found := s.find(ctx, &k.Checkpoint); found != nil {
			return l.adopt(k, found.borrowed)
		}
	}
	return nil
}

// adopt writes borrowed pages of k over whatever is in their places, unless the ledger has given k up or moved on meanwhile.
func (l *Ledger) adopt(k *cert.CertifiedCheckpoint, last *loan) error {
	var loans []*loan
	for ; last != nil; last = last.before {
		loans = append(loans, last)
	}
	l.writing.Lock()
	defer l.writing.Unlock()
	for _, p := range slices.Backward(loans) {
		if l.failed != nil || l.current.Load().stored != k || p.number > l.log.len() {
			break
		}
		l.log.spoil(p.number)
		l.failed = l.fill(p.number, []page{p.page})
	}
	return l.failed
}

// repeated returns a test for the hashes that the log has more than once.
func (g *log) repeated() func(record.Digest) bool {
	prefix := func(hash record.Digest) uint64 { return binary.BigEndian.Uint64(hash[:]) }
	prefixes := make([]uint64, g.len())
	for i := range prefixes {
		_, _, hash := g.entry(uint64(i))
		prefixes[i] = prefix(hash)
	}
	slices.Sort(prefixes)
	return func(hash record.Digest) bool {
		at, _ := slices.BinarySearch(prefixes, prefix(hash))
		return at+1 < len(prefixes) && prefixes[at+1] == prefix(hash)
	}
}

// A search walks through two files of pages together. Where they have different pages that both match their headers,
// only the log's root can tell which is true, so the search follows both possibilities.
type search struct {
	log        *log
	sound      uint64 // the pages before this one have been checked against their headers already
	own, other pageReader
	doubted    func(hash record.Digest) bool // says whether to look at the other file too, although this one has a sound page with that hash
	held       int                           // how many bytes of the other file it holds
}

// A draft is one choice, between the two files, for each of the pages so far.
type draft struct {
	hashes   peaks
	offset   int64 // of the next page
	borrowed *loan // the last page that it has taken from the other file
}

// A loan is a page that a draft takes from the other file. Drafts share the loans that they took before they diverged.
type loan struct {
	number uint64
	page
	before *loan
}

// An option is a page that may be the true one in its place.
type option struct {
	hash   record.Digest
	length int
	rows   []byte // if it is from the other file
}

// find returns the draft that has the root of k, or nil.
func (s *search) find(ctx context.Context, k *cert.Checkpoint) *draft {
	drafts := []draft{{}}
	for i := range k.Pages {
		var next []draft
		options := map[int64][]option{}
		for _, d := range drafts {
			if _, known := options[d.offset]; !known {
				options[d.offset] = s.options(i, d.offset)
			}
			for _, o := range options[d.offset] {
				next = append(next, d.with(i, o))
			}
		}
		if drafts = next; len(drafts) == 0 || len(drafts) > maxDrafts || s.held > maxBorrowed || ctx.Err() != nil {
			return nil
		}
	}
	if at := slices.IndexFunc(drafts, func(d draft) bool { return d.hashes.root() == k.LogRoot }); at >= 0 {
		return &drafts[at]
	}
	return nil
}

// options returns what the files have for page i, if it begins at an offset.
func (s *search) options(i uint64, offset int64) (options []option) {
	at := position(offset, i) - headerSize
	if start, length, hash := s.log.entry(i); i < s.sound && start == offset {
		options = append(options, option{hash: hash, length: length})
	} else if p, ok := s.own.page(at); ok {
		options = append(options, option{hash: p.hash, length: len(p.rows)})
	}
	if len(options) > 0 && !s.doubted(options[0].hash) {
		return options
	}
	if p, ok := s.other.page(at); ok && (len(options) == 0 || p.hash != options[0].hash) {
		s.held += headerSize + len(p.rows)
		options = append(options, option{p.hash, len(p.rows), bytes.Clone(p.rows)})
	}
	return options
}

// with returns a draft that has one more page, and leaves d as it is.
func (d draft) with(i uint64, o option) draft {
	d.hashes, d.offset = slices.Clone(d.hashes), d.offset+int64(o.length)
	d.hashes.add(i, o.hash)
	if o.rows != nil {
		d.borrowed = &loan{i, page{o.rows, o.hash}, d.borrowed}
	}
	return d
}

// A pageReader finds pages in a file, and is quickest at positions that grow.
type pageReader struct {
	read    Excerpts
	excerpt []byte
	start   int64 // the position of the bytes that it holds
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
	if ended := r.start > 0 && len(r.excerpt) == 0; ended && at >= r.start {
		return nil
	}
	if at < r.start || at+count > r.start+int64(len(r.excerpt)) {
		r.excerpt, r.start = r.read(at), at
	}
	if rest := r.excerpt[at-r.start:]; int64(len(rest)) >= count {
		return rest[:count]
	}
	return nil
}

// peaks are the roots of the largest complete subtrees over some pages, from the left. They are enough to work out the
// root, and to add further pages.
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
