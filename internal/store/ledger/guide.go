package ledger

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"sort"

	"github.com/ark-registry/ark/record"
)

// A guide is the index of a base, which fills its last pages. It has three lists, in which every number is big-endian.
type guide struct {
	// segments has the end and the root of each segment that is sealed before the cut.
	segments []byte
	// rest has the length and the hash of each later page before the cut. With those two lists, a log can go on from there.
	rest []byte
	// blocks says where the base's rows are. Each entry has the ledger's offset of a row, and then the page, the start,
	// the length and the CRC-32C of the run of rows that begins with it.
	blocks []byte
}

const (
	segmentEntry = 8 + hashSize
	blockEntry   = 8 + 4*4
	// blockBytes is the size from which a block is closed. Each takes 24 bytes of memory, and is read whole for one row.
	blockBytes = 4 << 10
)

// appendIndex appends the first two lists of the guide for a cut.
func (g *log) appendIndex(buf []byte, cut uint64) []byte {
	g.mu.RLock()
	segments := cut >> segmentBits
	for _, s := range g.sealed[:min(segments, uint64(len(g.sealed)))] {
		buf = append(binary.BigEndian.AppendUint64(buf, uint64(s.end)), s.root[:]...)
	}
	g.mu.RUnlock()
	for page := segments << segmentBits; page < cut; page++ {
		_, length, hash := g.entry(page)
		buf = append(binary.BigEndian.AppendUint32(buf, uint32(length)), hash[:]...)
	}
	return buf
}

// loadGuide reads the guide, unless that has been done.
func (b *base) loadGuide() error {
	if b.guide.Load() != nil {
		return nil
	}
	var all, rows []byte
	for page := b.RowPages; page < b.Pages; page++ {
		var err error
		if rows, err = b.log.readPage(rows, page); err != nil {
			return b.spoil(err)
		}
		all = append(all, rows...)
	}
	count, pages := withinSegment(b.Cut)
	segments, rest := count*uint64(segmentEntry), uint64(pages*headerSize)
	if uint64(len(all)) < segments+rest || (uint64(len(all))-segments-rest)%blockEntry != 0 {
		return b.spoil(errors.New("its guide has the wrong size"))
	}
	g := &guide{all[:segments], all[segments:][:rest], all[segments+rest:]}
	if !g.index().reaches(b) {
		return b.spoil(errors.New("its guide is not of its cut"))
	}
	b.guide.Store(g)
	return nil
}

// index returns the index of a log that ends at the base's cut.
func (g *guide) index() *index {
	x := &index{open: heldTable{starts: []int64{0}}}
	for list := g.segments; len(list) > 0; list = list[segmentEntry:] {
		x.seal(newSealed(uint64(len(x.sealed)), x.open.end(), int64(binary.BigEndian.Uint64(list)), record.Digest(list[8:])))
	}
	for list := g.rest; len(list) > 0; list = list[headerSize:] {
		x.open.add(int64(binary.BigEndian.Uint32(list)), record.Digest(list[4:]))
	}
	return x
}

// reaches reports whether an index ends at a base's cut, and has only segments of a possible size.
func (x *index) reaches(b *base) bool {
	for _, s := range x.sealed {
		if !s.isPossible() {
			return false
		}
	}
	g := &log{index: *x}
	return g.mark(b.Cut) == b.cut()
}

// row returns the row at a place, or nil if the base has none there. A block that has changed spoils the base.
func (b *base) row(at place) (found []byte, _ error) {
	blocks, offset := b.guide.Load().blocks, offsetOf(at)
	after := sort.Search(len(blocks)/blockEntry, func(i int) bool {
		return int64(binary.BigEndian.Uint64(blocks[i*blockEntry:])) > offset
	})
	if after == 0 || offset >= b.End {
		return nil, nil
	}
	field := func(i int) uint32 { return binary.BigEndian.Uint32(blocks[(after-1)*blockEntry+8+4*i:]) }
	page, start, length, sum := min(uint64(field(0)), b.RowPages), field(1), min(field(2), MaxPage), field(3)
	block := make([]byte, length)
	err := b.log.readAt(block, position(b.log.start(page)+int64(start), page))
	if err == nil && crc32.Checksum(block, tableSums) != sum {
		err = ErrCorrupt
	}
	if errors.Is(err, ErrCorrupt) {
		return nil, b.spoil(err)
	} else if err != nil {
		return nil, err
	}
	err = eachKeptRow(block, 0, func(r row, here place) error {
		if here == at {
			found = r.appendTo(nil)
		}
		return nil
	})
	return found, err
}
