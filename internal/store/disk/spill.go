package disk

import "unsafe"

// A Spill lets one list that grows for ever live in a nameless file, so that the system can take its memory back. Nothing in the file outlasts
// the process. The zero Spill is ready, and the list is good only for as long as its Spill is reachable.
type Spill struct{ region *Region }

// A Region is a nameless file that is mapped into memory. It is freed once nothing refers to it, if not before.
type Region struct {
	bytes []byte
	free  func()
}

// leastSpilt is the size in bytes from which a list leaves the heap.
const leastSpilt = 64 << 10

// Append is the built-in append for a list whose elements hold no pointers. No earlier slice of the list may be used again. If the directory
// has no room, or its system has no nameless files, the list is on the heap.
func Append[T any](s *Spill, dir FS, list []T, element T) []T {
	each, room := int(unsafe.Sizeof(element)), len(list)*3/2
	if len(list) < cap(list) || len(list)*each < leastSpilt {
		return append(list, element)
	}
	if old := s.region; old != nil {
		s.region = nil
		defer old.free()
	}
	if d, ok := dir.(interface{ Region(size int) *Region }); ok {
		s.region = d.Region(room * each)
	}
	if s.region != nil {
		list = append(unsafe.Slice((*T)(unsafe.Pointer(&s.region.bytes[0])), room)[:0], list...)
	}
	return append(list, element)
}
