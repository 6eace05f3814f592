package ledger

import (
	"fmt"
	"slices"
	"sort"
	"strings"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/record"
)

// This file is how the log knows each page's offset and hash. A busy shard gains 100 million pages a year, so memory
// holds only one root for each sealed segment, and the table of the open one. The other tables are files. Each follows
// from its segment's headers, so it may be lost or damaged at any moment.

// mostMappedTables bounds the tables that are mapped into memory. It is well within the mappings that Linux allows a
// process, even one with many shards.
const mostMappedTables = 256

// An index has the offset and hash of each page of a log. It is guarded by the log's mu.
type index struct {
	sealed []*sealed
	roots  levels    // the tree over the sealed segments
	open   heldTable // the table of the segment that is still growing; never full
}

func newTableShelf(fs disk.FS) *disk.Shelf {
	return disk.NewShelf(mostMappedTables, func(name string) (disk.Reader, error) {
		file, err := disk.OpenToRead(fs, name)
		if err != nil {
			return nil, err
		}
		return disk.Mapped(file), nil
	})
}

func (x *index) pages() uint64 { return uint64(len(x.sealed)<<segmentBits + x.open.pages()) }

// segmentStart returns the offset of the first page of a segment, which may be the open one.
func (x *index) segmentStart(number uint64) int64 {
	if number == 0 {
		return 0
	}
	return x.sealed[number-1].end
}

// seal adds a segment in place of the open one.
func (x *index) seal(s *sealed) {
	x.sealed, x.open = append(x.sealed, s), heldTable{starts: []int64{s.end}}
	x.roots.add(s.root)
}

// withinSegment returns the number of a page's segment, and its index there.
func withinSegment(page uint64) (number uint64, i int) {
	return page >> segmentBits, int(page & uint64(segmentPages()-1))
}

// startOf returns the offset of a page, or of the next to come. The caller holds mu, as for all that consult a table.
func (g *log) startOf(page uint64) (offset int64) {
	number, i := withinSegment(page)
	if i == 0 {
		return g.segmentStart(number)
	}
	g.consult(number, func(t table) { offset = t.start(i) })
	return offset
}

// holderOf returns the page that holds an offset, or the number of pages if none does.
func (g *log) holderOf(offset int64) (page uint64) {
	if offset >= g.open.end() {
		return g.pages()
	}
	number := uint64(sort.Search(len(g.sealed), func(i int) bool { return g.sealed[i].end > offset }))
	first := number << segmentBits
	pages := min(int(g.pages()-first), segmentPages())
	g.consult(number, func(t table) {
		page = first + uint64(sort.Search(pages-1, func(i int) bool { return t.start(i+1) > offset }))
	})
	return page
}

// subtree returns the root of the ith run of 2^level pages, as type subtrees needs.
func (g *log) subtree(level int, i uint64) (root record.Digest) {
	if level >= segmentBits {
		return g.roots.subtree(level-segmentBits, i)
	}
	number, first := withinSegment(i << level)
	g.consult(number, func(t table) { root = t.subtree(level, first>>level) })
	return root
}

// consult calls use with a segment's table, and again with a sound one if the first turns out to be damaged.
func (g *log) consult(number uint64, use func(table)) {
	if number == uint64(len(g.sealed)) {
		use(&g.open)
		return
	}
	s := g.sealed[number]
	if number < g.floor.Load()>>segmentBits {
		use(absentTable{s.first})
		return
	}
	if held := s.held.Load(); held != nil {
		use(held)
		return
	}
	stored := &storedTable{sealed: s}
	err := g.tables.With(s.file, func(file disk.Reader) {
		stored.file = file
		use(stored)
	})
	if err != nil || stored.damaged {
		use(g.recoverTable(s))
	}
}

// recoverTable makes a segment's table again from its headers, and keeps it in memory, since the disk has failed once.
//
// If the headers are damaged too, no answer would be safe, and it does not return. The next start finds no table, and
// so has no checkpoint until peers have mended those pages.
func (g *log) recoverTable(s *sealed) *heldTable {
	s.recovering.Lock()
	defer s.recovering.Unlock()
	if t := s.held.Load(); t != nil {
		return t
	}
	t := g.readTable(s)
	g.tables.Drop(s.file)
	if t == nil {
		_ = g.fs.Remove(s.file) // It may be missing already.
		g.keeper.halt(fmt.Errorf("%w: segment %d has lost both its table and its headers", ErrCorrupt, s.number))
	}
	g.keeper.log.Warn("a segment's table was damaged, and has been made again; check the disk", "file", s.file)
	_ = disk.WriteFile(g.fs, s.file, s.encode(t)) // If that fails, the next start's reader comes here too.
	s.held.Store(t)
	return t
}

// readTable returns the table that a segment's headers give, or nil if that is not the segment's.
func (g *log) readTable(s *sealed) *heldTable {
	t, first := &heldTable{starts: []int64{g.segmentStart(s.number)}}, s.number<<segmentBits
	for headers := g.headers(); t.pages() < segmentPages(); {
		length, hash, _ := headers.read(position(t.end(), first+uint64(t.pages())))
		t.add(length, hash)
	}
	if t.end() != s.end || t.subtree(segmentBits, 0) != s.root {
		return nil
	}
	return t
}

// add notes a page that the file has after the last.
func (g *log) add(length int, hash record.Digest) {
	g.mu.Lock()
	g.open.add(int64(length), hash)
	full := g.open
	if full.pages() < segmentPages() {
		g.mu.Unlock()
		return
	}
	s := newSealed(uint64(len(g.sealed)), full.start(0), full.end(), full.subtree(segmentBits, 0))
	s.held.Store(&full)
	g.seal(s)
	g.mu.Unlock()
	g.storeTable(s, &full)
}

// storeTable moves a segment's table from memory to its file. A failure costs only memory, and time at the next start.
//
// The pages need not be durable first, nor even true. A start trusts a table only for the pages of a stored checkpoint,
// and only if the tables' roots give the certified one.
func (g *log) storeTable(s *sealed, t *heldTable) {
	if g.keeper == nil || disk.Room(g.fs) == 0 {
		return
	}
	var err error
	if !slices.Contains(g.removeTables(fmt.Sprintf("%s%08d-", tableFiles, s.number)), s.file) {
		err = disk.WriteFile(g.fs, s.file, s.encode(t))
	}
	if err != nil {
		g.keeper.log.Warn("a segment's table could not be stored, and stays in memory", "err", err)
		return
	}
	s.held.Store(nil)
}

// removeTables removes those tables with a prefix that are of no sealed segment, and returns the names that it found.
// One that stays does no harm.
func (g *log) removeTables(prefix string) []string {
	names, _ := g.fs.List()
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, prefix) || !isTable(name) })
	for _, name := range names {
		var number int
		_, err := fmt.Sscanf(name, tableFiles+"%d", &number)
		if inUse := err == nil && uint(number) < uint(len(g.sealed)) && g.sealed[number].file == name; !inUse {
			g.tables.Drop(name)
			_ = g.fs.Remove(name)
		}
	}
	return names
}

// skipSegment adds the next segment without reading anything, if one of some tables is its own.
func (g *log) skipSegment(tables map[uint64]*sealed) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	s := tables[uint64(len(g.sealed))]
	if s == nil || g.open.pages() > 0 || s.first != g.open.end() {
		return false
	}
	lastPage := (s.number+1)<<segmentBits - 1
	if !s.isPossible() || position(s.end, lastPage) > g.file.Size() {
		return false
	}
	if g.skipped == g.pages() {
		g.skipped = lastPage + 1
	}
	g.seal(s)
	return true
}

// doubtsTables reports whether the tables that a start has trusted may be why the log does not hold k. They may be if
// no later page is damaged or missing. A table with the wrong end makes all the later pages look damaged, so the last
// page under the tables is checked too.
func (g *log) doubtsTables(k *cert.Checkpoint, skipped uint64) bool {
	if g.holds(k) {
		return false
	}
	if g.lacks(skipped) >= k.Pages {
		return true
	}
	_, err := g.readPage(nil, skipped-1)
	return err != nil
}

// keepPages has the index forget all but the first pages. The caller holds mu for writing.
func (g *log) keepPages(pages uint64) {
	number, count := withinSegment(pages)
	if number < uint64(len(g.sealed)) {
		reopened := heldTable{starts: []int64{g.segmentStart(number)}}
		for page := number << segmentBits; page < pages; page++ {
			reopened.add(g.startOf(page+1)-reopened.end(), g.subtree(0, page))
		}
		g.sealed, g.open = g.sealed[:number], reopened
		g.roots.truncate(number)
	}
	g.open.starts = g.open.starts[:count+1]
	g.open.hashes.truncate(uint64(count))
}
