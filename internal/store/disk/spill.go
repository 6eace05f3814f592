package disk

import (
	"hash/crc32"
	"runtime"
	"unsafe"
)

// A Spill is a list that may grow for ever. Once it is long it lives in a nameless file, so that the system can take its memory back. Nothing in
// the file outlasts the process. The elements must hold no pointers or padding. The zero Spill is empty.
type Spill[T any] struct {
	entries []spilt[T]
	region  *Region
}

type spilt[T any] struct {
	element T
	sum     uint32
}

// A Region is a nameless file that is mapped into memory. It is freed once nothing refers to it, if not before.
type Region struct {
	bytes []byte
	free  func()
}

// leastSpilt is the size in bytes from which a list leaves the heap.
const leastSpilt = 64 << 10

var spillTable = crc32.MakeTable(crc32.Castagnoli)

// sumAt is never 0, so that a blank sector fails it.
func (e *spilt[T]) sumAt(index uint64) uint32 {
	return crc32.Update(uint32(index), spillTable, unsafe.Slice((*byte)(unsafe.Pointer(&e.element)), unsafe.Sizeof(e.element))) | 1
}

// Len returns the number of elements.
func (s *Spill[T]) Len() uint64 { return uint64(len(s.entries)) }

// At returns an element. If the disk has changed it, At ends the process, as the system does if the disk cannot read it. An operator might
// otherwise sign what it has worked out from that element.
func (s *Spill[T]) At(index uint64) T {
	defer runtime.KeepAlive(s.region)
	e := &s.entries[index]
	if e.sum != e.sumAt(index) {
		panic("the disk has damaged a temporary file in the data directory; the next start makes a new one")
	}
	return e.element
}

// Truncate keeps the first elements.
func (s *Spill[T]) Truncate(length uint64) { s.entries = s.entries[:length] }

// Append adds an element. If the directory has no room, or its system has no nameless files, the list is on the heap.
func (s *Spill[T]) Append(dir FS, element T) {
	each, room := int(unsafe.Sizeof(spilt[T]{})), len(s.entries)*3/2
	if len(s.entries) == cap(s.entries) && len(s.entries)*each >= leastSpilt {
		if old := s.region; old != nil {
			s.region = nil
			defer old.free()
		}
		if d, ok := dir.(interface{ Region(size int) *Region }); ok {
			s.region = d.Region(room * each)
		}
		if s.region != nil {
			s.entries = append(unsafe.Slice((*spilt[T])(unsafe.Pointer(&s.region.bytes[0])), room)[:0], s.entries...)
		}
	}
	index := s.Len()
	s.entries = append(s.entries, spilt[T]{element: element})
	s.entries[index].sum = s.entries[index].sumAt(index)
}
