package ledger

import (
	"crypto/sha256"
	"io"
	"slices"
	"sort"

	"github.com/ark-registry/ark/internal/merkle"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/record"
)

// This file is how the log finds its damaged pages, and mends them. Every server's file is the same, byte for byte, so a page
// from a peer fits exactly where the damaged one is.

// setDamaged replaces the list of damaged pages. The caller holds mu.
func (g *log) setDamaged(pages []uint64) {
	g.damaged = pages
	close(g.damageChanged)
	g.damageChanged = make(chan struct{})
}

// nextChange returns a channel that is closed when the list of damaged pages next changes.
func (g *log) nextChange() <-chan struct{} {
	g.mu.RLock()
	defer g.mu.RUnlock()
	return g.damageChanged
}

// spoil notes that a page is damaged, if the log has it.
func (g *log) spoil(page uint64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if at, noted := slices.BinarySearch(g.damaged, page); !noted && page < g.pages() {
		g.setDamaged(slices.Insert(g.damaged, at, page))
	}
}

// spoilRun is spoil for the pages from first up to end.
func (g *log) spoilRun(first, end uint64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	from, _ := slices.BinarySearch(g.damaged, first)
	to, _ := slices.BinarySearch(g.damaged, end)
	if uint64(to-from) == end-first {
		return
	}
	run := make([]uint64, end-first)
	for i := range run {
		run[i] = first + uint64(i)
	}
	g.setDamaged(slices.Replace(g.damaged, from, to, run...))
}

// lacks returns the first page, from one on, that is damaged or is beyond the end.
func (g *log) lacks(from uint64) uint64 {
	g.mu.RLock()
	defer g.mu.RUnlock()
	if at, _ := slices.BinarySearch(g.damaged, from); at < len(g.damaged) {
		return g.damaged[at]
	}
	return g.pages()
}

// suspect checks the page of a row that has led to a bad read, and reports whether it is damaged.
func (g *log) suspect(at place) bool {
	page := g.pageAt(offsetOf(at))
	if g.lacks(page) > page {
		_, _ = g.readPage(nil, page) // It notes any damage.
	}
	return g.lacks(page) == page && page < g.len()
}

// check reads the pages from first on, and notes those that are damaged.
func (g *log) check(first uint64) error {
	for first = max(first, g.floor.Load()); first <= g.len(); {
		bad, next, err := g.sweep(first, g.len())
		if err != nil {
			return err
		}
		if next == g.len() { // A header that makes no sense may follow the last page.
			bad, next = append(bad, next), next+1
		}
		for _, page := range bad {
			if found, err := g.readDamagedHeader(page); err != nil {
				return err
			} else if found { // What was known of the later pages was wrong.
				next = page + 1
				break
			}
		}
		first = next
	}
	return nil
}

// readDamagedHeader finds the true length and hash of page i, if its rows are sound and only a little of its header is
// damaged, and reports whether it did. Without the length, the log could not find any later page. Without the hash, it
// could prove none of its other pages to a peer.
func (g *log) readDamagedHeader(i uint64) (found bool, _ error) {
	from := position(g.start(i), i) - headerSize
	if from+headerSize >= g.file.Size() {
		return false, nil
	}
	read := func(bytes int64) ([]byte, error) {
		return io.ReadAll(disk.Salvage(g.file, from, min(from+bytes, g.file.Size())))
	}
	data, err := read(headerSize)
	if err != nil {
		return false, err
	}
	if _, _, known := g.entry(i); disk.Blank(data[4:]) || i < g.len() && !resembles(known, record.Digest(data[4:])) {
		return false, nil // Too little of the header is left, as where a whole file is lost.
	}
	if data, err = read(headerSize + MaxPage); err != nil {
		return false, err
	}
	stored, rows, hasher := record.Digest(data[4:]), data[headerSize:], sha256.New()
	hasher.Write([]byte{merkle.LeafPrefix})
	for length := 0; ; {
		_, size, err := cutRow(rows[length:])
		if err != nil {
			return false, nil
		}
		hasher.Write(rows[length:][:size])
		length += size
		if hash := record.Digest(hasher.Sum(nil)); resembles(hash, stored) {
			g.forget(i)
			g.add(length, hash)
			g.spoil(i)
			return true, g.readHeaders(nil)
		}
	}
}

// resembles reports whether two hashes agree in half of their bytes, which those of different pages never do.
func resembles(a, b record.Digest) bool {
	same := 0
	for i := range a {
		if a[i] == b[i] {
			same++
		}
	}
	return same >= len(a)/2
}

// fits reports whether p is the page that the log expects at i.
func (g *log) fits(i uint64, p page) bool {
	_, length, hash := g.entry(i)
	return length == len(p.rows) && hash == p.hash
}

// mend writes the first of some pages over the damaged page i, which it must fit. The following pages are written with
// it, for as long as they are damaged too and fit. That saves syncs, for each of which the ledger's checkpoints wait.
func (g *log) mend(i uint64, pages ...page) error {
	end := i + 1
	for end < i+uint64(len(pages)) && g.lacks(end) == end && g.fits(end, pages[end-i]) {
		end++
	}
	if err := g.file.mend(encode(i, pages[:end-i]...), g.fileSize(i)); err != nil {
		return err
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.setDamaged(slices.DeleteFunc(g.damaged, func(page uint64) bool { return i <= page && page < end }))
	return nil
}

// damagedBytes returns the size of the pages that are known to be damaged.
func (g *log) damagedBytes() (bytes int64) {
	g.mu.RLock()
	defer g.mu.RUnlock()
	for rest := g.damaged; len(rest) > 0; {
		run := sort.Search(len(rest), func(i int) bool { return rest[i] > rest[0]+uint64(i) })
		bytes, rest = bytes+g.startOf(rest[run-1]+1)-g.startOf(rest[0]), rest[run:]
	}
	return bytes
}

// checkEnd checks the last header of a segment, and if that is bad then all its others. So one read finds a file that is lost or short.
func (g *log) checkEnd(segment uint64) {
	first, end := max(segment<<segmentBits, g.floor.Load()), (segment+1)<<segmentBits
	if first >= end {
		return
	}
	g.checkHeader(end - 1)
	for i := first; i < end-1 && g.lacks(end-1) == end-1; i++ {
		g.checkHeader(i)
	}
}
