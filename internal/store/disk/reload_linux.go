package disk

import (
	"cmp"
	"os"

	"golang.org/x/sys/unix"
)

// Reload is File.Reload for a file of the system. It misses any part that a process has mapped into its memory.
//
// Writing the bytes again would not do: after a failed sync, ext4 may go on storing them in blocks that it reads as zeros.
func Reload(f *os.File, from int64) error {
	// The cache holds a file in aligned runs of up to 2,048 pages, and drops only those that are clean and wholly in the range.
	from -= from % int64(2048*os.Getpagesize())
	return cmp.Or(f.Sync(), os.NewSyscallError("fadvise", unix.Fadvise(int(f.Fd()), from, 0, unix.FADV_DONTNEED)))
}
