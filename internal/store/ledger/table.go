package ledger

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/ark-registry/ark/internal/merkle"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/record"
)

// segmentBits says that a segment has 16,384 pages, and so 4 GiB at most. Its pages are then a complete subtree of the
// log's tree, with one root. Larger segments would slow a start, which reads the headers of the last one. Smaller ones
// would lengthen the directory, which has two files for each. Tests lower it.
var segmentBits = 14

func segmentPages() int { return 1 << segmentBits }

// A table says where the pages of one segment are, and has the tree of their hashes.
type table interface {
	// start returns the offset of the segment's ith page.
	start(i int) int64
	// subtree returns the root of the ith run of 2^level pages.
	subtree(level, i int) record.Digest
}

// A heldTable is a table in memory.
type heldTable struct {
	starts []int64 // of each page, and of the next
	hashes levels
}

func (t *heldTable) start(i int) int64                  { return t.starts[i] }
func (t *heldTable) subtree(level, i int) record.Digest { return t.hashes[level][i] }
func (t *heldTable) pages() int                         { return len(t.starts) - 1 }
func (t *heldTable) end() int64                         { return t.starts[t.pages()] }

func (t *heldTable) add(length int64, hash record.Digest) {
	t.starts = append(t.starts, t.end()+length)
	t.hashes.add(hash)
}

const (
	tableFiles = "ledger-table-"
	// The name of a table's file has the segment's number, first offset, end and root, and a checksum. That is all
	// that a start needs of the segment.
	tableName = tableFiles + "%08d-%d-%d-%x"
	startSize = 8 + 4
	hashSize  = len(record.Digest{})
)

var (
	tableLine = disk.Format{Kind: "ledger-table", Version: 1}.Line()
	tableSums = crc32.MakeTable(crc32.Castagnoli)
)

// A sealed is a segment that is full.
type sealed struct {
	number uint64
	first  int64 // the offset of its first page
	end    int64 // the offset after its last
	root   record.Digest
	file   string // the name of its table

	held       atomic.Pointer[heldTable] // its table in memory, or nil while that is read from the file
	recovering sync.Mutex
}

func newSealed(number uint64, first, end int64, root record.Digest) *sealed {
	name := fmt.Appendf(nil, tableName, number, first, end, root[:])
	name = fmt.Appendf(name, "-%08x", crc32.Checksum(name, tableSums)) // A checksum, since no root covers the offsets.
	return &sealed{number: number, first: first, end: end, root: root, file: string(name)}
}

// isPossible reports whether a segment's pages could have its size.
func (s *sealed) isPossible() bool { return s.first < s.end && s.end-s.first <= MaxPage<<segmentBits }

// sealedIn returns the segments whose tables are among some files, by number.
func sealedIn(names []string) map[uint64]*sealed {
	found := map[uint64]*sealed{}
	for _, name := range names {
		var number uint64
		var first, end int64
		var root []byte
		_, err := fmt.Sscanf(name, tableFiles+"%d-%d-%d-%x", &number, &first, &end, &root)
		if err != nil || len(root) != hashSize {
			continue
		}
		if s := newSealed(number, first, end, record.Digest(root)); s.file == name {
			found[number] = s
		}
	}
	return found
}

// sumOf returns the checksum of a page's start. It differs between segments and pages, and is never that of zeros.
func (s *sealed) sumOf(i int, start []byte) uint32 {
	return crc32.Update(binary.BigEndian.Uint32(s.root[:])+uint32(i), tableSums, start) | 1
}

// encode returns the file of a table: its format's line, each page's start with a checksum, and then the hashes level
// by level, from the pages' own up.
func (s *sealed) encode(t *heldTable) []byte {
	buf := slices.Clone(tableLine)
	for i, start := range t.starts[:t.pages()] {
		buf = binary.BigEndian.AppendUint64(buf, uint64(start))
		buf = binary.BigEndian.AppendUint32(buf, s.sumOf(i, buf[len(buf)-8:]))
	}
	for _, hash := range slices.Concat(t.hashes...) {
		buf = append(buf, hash[:]...)
	}
	return buf
}

// A storedTable reads single entries of a table's file, and checks each. It verifies every hash up to the segment's
// root, so that not even a forged file can pass off a false page.
type storedTable struct {
	*sealed
	file    disk.Reader
	damaged bool // something that it has returned is false
	buf     [2 * hashSize]byte
}

func (t *storedTable) read(at, count int) []byte {
	if n, _ := t.file.ReadAt(t.buf[:count], int64(len(tableLine)+at)); n < count {
		t.damaged = true
	}
	return t.buf[:count]
}

func (t *storedTable) start(i int) int64 {
	entry := t.read(i*startSize, startSize)
	if binary.BigEndian.Uint32(entry[8:]) != t.sumOf(i, entry[:8]) {
		t.damaged = true
	}
	return int64(binary.BigEndian.Uint64(entry))
}

func (t *storedTable) subtree(level, i int) record.Digest {
	pair := func(level, i int) [2]record.Digest {
		below := 2*segmentPages() - 2*segmentPages()>>level // how many hashes the lower levels have
		both := t.read(segmentPages()*startSize+(below+i&^1)*hashSize, 2*hashSize)
		return [2]record.Digest{record.Digest(both), record.Digest(both[hashSize:])}
	}
	wanted := pair(level, i)[i&1]
	reached := wanted
	for ; level < segmentBits; level, i = level+1, i/2 {
		children := pair(level, i)
		children[i&1] = reached
		reached = merkle.Parent(&children[0], &children[1])
	}
	if reached != t.root {
		t.damaged = true
	}
	return wanted
}
