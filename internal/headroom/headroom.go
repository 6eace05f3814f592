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
	leastPercent = 25
	// perTraced makes room in a rush, when there are many open slots to trace at each collection.
	perTraced = 3
	// smallestHeap is the heap that the runtime assumes at least, when it applies the percentage.
	smallestHeap = 4 << 20
)

var once sync.Once

// Tune keeps the headroom at 256 MiB or a quarter of the live heap, whichever is more, and asks for huge pages. It does
// nothing if GOGC is set.
func Tune() { TuneFor(256 << 20) }

// TuneFor is Tune with another least headroom. Only a process's first call counts.
func TuneFor(leastBytes uint64) {
	if os.Getenv("GOGC") == "" {
		once.Do(func() { adviseHugePages(); adjust(leastBytes) })
	}
}

// adjust runs again after each collection.
func adjust(leastBytes uint64) {
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/heap:bytes"}}
	metrics.Read(live)
	room := max(leastBytes, perTraced*live[1].Value.Uint64())
	debug.SetGCPercent(max(leastPercent, int(100*room/max(live[0].Value.Uint64(), smallestHeap))))
	runtime.AddCleanup(new([32]byte), func(struct{}) { adjust(leastBytes) }, struct{}{})
}
