package headroom

import "runtime"

// PreferHugePages asks that the next so many bytes of the heap be backed by huge pages. Unlike Reserve it touches none of them, so they take
// no memory until they are used.
func PreferHugePages(bytes int) {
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
