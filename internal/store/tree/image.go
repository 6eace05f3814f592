package tree

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"hash/maphash"
	"io"
	"math"
	"slices"
	"sort"
	"sync/atomic"

	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/record"
)

// ErrDamaged means that an image could not be read, or does not hold what was written.
var ErrDamaged = errors.New("an image of the tree of names is damaged")

const imagePrefix = "ledger-names-"

var (
	imageLine  = disk.Format{Kind: "ledger-names", Version: 1}.Line()
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	// blockSeed keys the checksums of an image's blocks. It is secret, so nobody who alters the file under a running
	// process can make the checksums match.
	blockSeed = maphash.MakeSeed()
)

func imageName(part int) string { return fmt.Sprintf("%s%02x", imagePrefix, part) }

// A Mark is a point in the ledger: a number of pages, the root over those pages, and the first place after them.
type Mark struct {
	Pages uint64
	Root  record.Digest
	Place uint64
}

// An image is a file with one part's entries as of a mark. It never changes once it is written. It holds the format's
// line, the entries sorted by name, the milestones sorted by slot, a trailer, and the CRC-32C of all those.
type image struct {
	part int
	file disk.Reader
	trailer
	index   // empty until the image has been checked
	damaged atomic.Bool
	worn    atomic.Bool // see isWorn
}

type trailer struct {
	Mark              Mark
	Names, Milestones uint32
}

var trailerSize = int64(binary.Size(trailer{})) + crc32.Size

// An index says which block of an image holds a name, and has each block's checksum. It is computed from the entries,
// and is never stored.
type index struct {
	blocks []block
	starts []uint32 // for each of so many equal ranges of keys, the first block whose key is not before it
	taken  sieve
	parity parity

	shelves []shelf // of the milestones
}

// A block is the unit in which an image is read. The index keeps the key of its first name, and its checksum.
type block struct{ key, sum uint32 }

const (
	blockEntries = 8
	blockSize    = blockEntries * entrySize
	// chunkBlocks is how many blocks are read or written at once in a pass over a whole image.
	chunkBlocks = 512
)

// keyOf returns the 32 bits by which the index sorts a name: those after its first byte, which chooses the part.
func keyOf(name *record.NameHash) uint32 { return binary.BigEndian.Uint32(name[1:]) }

func sumOf(block []byte) uint32 { return uint32(maphash.Bytes(blockSeed, block)) }

// add extends the index with the image's next entries. They must fill whole blocks, unless they are the last.
func (x *index) add(entries []byte) {
	for raw := range slices.Chunk(entries, blockSize) {
		x.parity.add(len(x.blocks), raw)
		x.blocks = append(x.blocks, block{keyOf((*packed)(raw).name()), sumOf(raw)})
	}
	for raw := range slices.Chunk(entries, entrySize) {
		x.taken.add((*packed)(raw).name())
	}
}

func newIndex(names int) index {
	return index{blocks: make([]block, 0, names/blockEntries+1), taken: newSieve(names), parity: newParity(names)}
}

func (x *index) finish() {
	ranges := len(x.blocks)/4 + 1
	x.starts = make([]uint32, ranges+1)
	for _, b := range x.blocks {
		x.starts[scale(b.key, ranges)+1]++
	}
	for i := range ranges {
		x.starts[i+1] += x.starts[i]
	}
}

// span returns the blocks that may hold names of a branch.
func (x *index) span(b *branch) (first, end int) {
	low := keyOf(&b.first)
	high := low | math.MaxUint32>>(b.depth-partBits)
	from, to := x.starts[scale(low, len(x.starts)-1)], x.starts[scale(high, len(x.starts)-1)+1]
	near := x.blocks[from:to]
	first = int(from) + sort.Search(len(near), func(i int) bool { return near[i].key >= low })
	return max(0, first-1), int(from) + sort.Search(len(near), func(i int) bool { return near[i].key > high })
}

// openImage reads an image's trailer, and nothing else.
func openImage(fs disk.FS, part int) (*image, error) {
	file, err := fs.Open(imageName(part))
	if err != nil {
		return nil, err
	}
	im := &image{part: part, file: disk.Mapped(file)}
	size := im.file.Size()
	err = binary.Read(io.NewSectionReader(im.file, max(0, size-trailerSize), trailerSize), binary.LittleEndian, &im.trailer)
	if err == nil && size != int64(len(imageLine))+(int64(im.Names)+int64(im.Milestones))*entrySize+trailerSize {
		err = errors.New("it has the wrong size")
	}
	if err != nil {
		im.close()
		return nil, im.fail(err)
	}
	return im, nil
}

func (im *image) fail(cause error) error {
	im.damaged.Store(true)
	return fmt.Errorf("%w: %s: %v", ErrDamaged, imageName(im.part), cause)
}

// check reads a whole image, verifies its checksum and builds its index, unless that has been done. Only a comparison
// with a certified root shows that the entries are the true ones.
func (im *image) check() error {
	if im == nil || im.starts != nil {
		return nil
	}
	if err := im.readWhole(); err != nil {
		return im.fail(err)
	}
	im.finish()
	return nil
}

func (im *image) readWhole() error {
	with, sum := readers.Get().(*reader), crc32.New(castagnoli)
	defer readers.Put(with)
	file := io.TeeReader(io.NewSectionReader(im.file, 0, im.file.Size()), sum)
	var err error
	next := func(size int) []byte {
		with.raw = slices.Grow(with.raw[:0], size)[:size]
		if err == nil {
			_, err = io.ReadFull(file, with.raw)
		}
		return with.raw
	}
	sound := bytes.Equal(next(len(imageLine)), imageLine)
	im.index = newIndex(im.len())
	var last packed
	for left := im.len(); left > 0 && sound && err == nil; left -= chunkBlocks * blockEntries {
		entries, before := next(min(left, chunkBlocks*blockEntries)*entrySize), &last
		for raw := range slices.Chunk(entries, entrySize) {
			e := (*packed)(raw)
			inOrder := before.place() == 0 || compare(before.name(), e.name()) < 0
			sound, before = sound && inOrder && int(e.name()[0]) == im.part && e.place() != 0 && e.place() < im.Mark.Place, e
		}
		last = *before
		im.add(entries)
	}
	for left := int(im.Milestones); left > 0 && sound && err == nil; left -= shelfEntries {
		im.shelves = append(im.shelves, newShelf(next(min(left, shelfEntries)*entrySize)))
	}
	trailer, _ := binary.Append(nil, binary.LittleEndian, im.trailer)
	sound = bytes.Equal(next(len(trailer)), trailer) && sound
	if want := sum.Sum(nil); (!bytes.Equal(next(crc32.Size), want) || !sound) && err == nil {
		return errors.New("it is malformed, or does not match its checksum")
	}
	return err
}

func (im *image) close() {
	if im != nil {
		im.file.Close() // It was only read.
	}
}

func (im *image) len() int {
	if im == nil {
		return 0
	}
	return int(im.Names)
}

func (im *image) mark() Mark {
	if im == nil {
		return Mark{}
	}
	return im.Mark
}

// read returns the entries of some blocks. The mapped file could change between a check and the use, so read copies
// them first and checks the copy.
func (im *image) read(with *reader, first, end int) ([]byte, error) {
	size := im.sizeOf(first, end)
	with.raw = slices.Grow(with.raw[:0], size)[:size]
	unread := im.readBlocks(with.raw, first)
	for raw := range slices.Chunk(with.raw, blockSize) {
		if unread != nil || sumOf(raw) != im.blocks[first].sum {
			if err := im.salvage(first, raw); err != nil {
				return nil, err
			}
		}
		first++
	}
	return with.raw, nil
}

// sizeOf returns the bytes in some blocks. An image's last block may be short.
func (im *image) sizeOf(first, end int) int {
	return (min(end*blockEntries, im.len()) - first*blockEntries) * entrySize
}

func offsetOf(block int) int64 { return int64(len(imageLine)) + int64(block)*blockSize }

// readBlocks fills buf from one block on, and checks nothing.
func (im *image) readBlocks(buf []byte, first int) error {
	if n, err := im.file.ReadAt(buf, offsetOf(first)); n < len(buf) {
		return err
	}
	return nil
}

// under reads the image's entries for a branch into with.stored.
func (im *image) under(with *reader, b *branch) error {
	first, end := im.span(b)
	entries, err := im.read(with, first, end)
	with.stored = with.stored[:0]
	for raw := range slices.Chunk(entries, entrySize) {
		if e := (*packed)(raw); b.holds(e.name()) {
			with.stored = append(with.stored, e.entry())
		}
	}
	return err
}

// hasMany reports whether a branch has more entries than should be read at once.
func (im *image) hasMany(b *branch) bool {
	if im == nil || b.depth >= partBits+32 { // The index's keys have 32 bits, too few to tell so deep a branch from its neighbours.
		return false
	}
	first, end := im.span(b)
	return end-first > chunkBlocks/4
}

func (im *image) get(name *record.NameHash) (Entry, error) {
	if im == nil || !im.taken.mayHave(name) {
		return Entry{}, nil
	}
	with := readers.Get().(*reader)
	defer readers.Put(with)
	if err := im.under(with, &branch{*name, 8 * len(name)}); err != nil || len(with.stored) == 0 {
		return Entry{}, err
	}
	return with.stored[0], nil
}
