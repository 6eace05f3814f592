package headroom

import "runtime"

// busyHeap is about what the heap of a busy mirror or gateway grows to. Every lookup reads it in several random places.
const busyHeap = 1 << 30

// PreferHugePages asks that the heap of a server of lookups be backed by huge pages. Unlike Reserve it touches none of them, so they take
// no memory until they are used.
func PreferHugePages() { preferHugePages(busyHeap) }

func preferHugePages(bytes int64) {
	if runtime.GOOS != "linux" {
		return
	}
	const piece = 16 << 20 // Linux refuses any one mapping that is larger than its memory.
	var pieces [][]byte
	for i := range bytes / piece {
		pieces = append(pieces, make([]byte, piece))
		adviseHugePages(pieces[i])
	}
	runtime.GC()
}
