package disk

import "math"

// Mapped takes over a file that will not change again, and returns one whose small reads need no system call, where that can be done.
// A read that fails still gives an error. Close must not be called during a read.
func Mapped(f File) File {
	if m, ok := f.(interface{ Mapped() File }); ok {
		return m.Mapped()
	}
	return f
}

// Room returns how many more bytes a directory can take, or the largest number if that is not known.
func Room(dir FS) int64 {
	if d, ok := dir.(interface{ Room() int64 }); ok {
		return d.Room()
	}
	return math.MaxInt64
}
