// Package headroom sizes the garbage collector's headroom for a process that holds a tree of names.
//
// Go's default lets the heap double between collections. That is too little for a small busy heap, which would be
// collected many times a second, and too much for a large one that is nearly all tree: it has no pointers to trace.
package headroom

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
)

const (
	leastBytes   = 256 << 20
	leastPercent = 25
	// smallestHeap is the heap that the runtime assumes at least, when it applies the percentage.
	smallestHeap = 4 << 20
)

var once sync.Once

// Tune keeps the headroom at 256 MiB or a quarter of the live heap, whichever is more. It does nothing if GOGC is set.
func Tune() {
	if os.Getenv("GOGC") == "" {
		once.Do(adjust)
	}
}

// adjust runs again after each collection.
func adjust() {
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(live)
	debug.SetGCPercent(max(leastPercent, int(100*leastBytes/max(live[0].Value.Uint64(), smallestHeap))))
	runtime.AddCleanup(new([32]byte), func(struct{}) { adjust() }, struct{}{})
}
