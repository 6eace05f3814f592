package disk

import (
	"io"
	"math"
	"os"
)

// A Reader is a file that can only be read.
type Reader interface {
	io.ReaderAt
	io.Closer
	Size() int64
}

// Mapped takes over a file that will not change again, and maps it into memory where that can be done. It then needs no system call for
// a read, and does not count against the limit of open files. A read that fails still gives an error. Close must not be called during a read.
func Mapped(f File) Reader {
	if m, ok := f.(interface{ Mapped() Reader }); ok {
		return m.Mapped()
	}
	return f
}

// Prefetch tells a Reader that some bytes are about to be read. If they are mapped and in memory, they then wait in the processor's cache.
func Prefetch(r Reader, offset int64, size int) {
	if m, ok := r.(interface{ prefetch(int64, int) }); ok {
		m.prefetch(offset, size)
	}
}

// RoomIn is Room for a directory that need not be locked.
func RoomIn(dir *os.File) int64 { return Room(&Dir{dir: dir}) }

// Room returns how many more bytes a directory can take, or the largest number if that is not known.
func Room(dir FS) int64 {
	if d, ok := dir.(interface{ Room() int64 }); ok {
		return d.Room()
	}
	return math.MaxInt64
}
