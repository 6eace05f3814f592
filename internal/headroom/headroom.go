// Package headroom tunes the garbage collector of a process that holds a tree of names. Headroom is how far the heap
// may grow between collections.
//
// Go's default lets the heap double. That is too little for a small busy heap, which would be collected many times a
// second. It is too much for a large heap that is nearly all tree, which is cheap to collect as it has no pointers to
// trace.
package headroom

import (
	"context"
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"time"
)

const (
	leastBytes   = 256 << 20
	leastPercent = 25
	// perTraced is the bytes of headroom for each byte that the collector must trace. It makes room in a rush, when
	// there are many open slots.
	perTraced = 2
	// perTracedInARush replaces perTraced, up to the headroom that AllowForRushes has set. That is at most
	// mostForARush, and at most 1/memoryShare of the machine's memory, since other shards may be in the same rush.
	perTracedInARush, mostForARush, memoryShare = 6, 2 << 30, 8
	// smallestHeap is the heap that the runtime assumes at least, when it applies the percentage.
	smallestHeap = 4 << 20
)

var (
	once sync.Once
	// floor is a size that the heap may always grow to.
	floor atomic.Int64
	// forRushes is the headroom up to which perTracedInARush applies.
	forRushes atomic.Int64
	// machine is the bytes of the machine's memory, or 0 if that is not known.
	machine atomic.Int64
	// givenLimit is what GOMEMLIMIT allows.
	givenLimit = debug.SetMemoryLimit(-1)
)

// Tune keeps the headroom at 256 MiB or a quarter of the live heap, whichever is more. It does nothing if GOGC is set.
func Tune() {
	// Setting GOGC hands the collector back to the user, who can then trade processor time for memory. Set it on a
	// machine that cannot spare the headroom. A high value does not make a gateway clearly faster (journal/dns.md).
	if os.Getenv("GOGC") == "" {
		once.Do(adjust)
	}
}

// Reserve takes so many bytes from the system now, beyond what is in use, and lets the heap fill them between collections.
// In a virtual machine the first touch of memory can cost seconds a gigabyte, and a landrush needs it all at once.
func Reserve(bytes int) {
	if bytes <= 0 {
		return
	}
	// Ask for huge pages beyond the reserve too, since small ones slow an operator's loop by a quarter. Then free the
	// memory, which the runtime would otherwise count as resident.
	preferHugePages(min(int64(bytes)+mostForARush, givenLimit/2, math.MaxInt/2))
	debug.FreeOSMemory()
	live, _ := heap()
	floor.Store(live + int64(bytes))
	debug.SetMemoryLimit(givenLimit) // Lift the ceiling, under which the runtime would give the room back.
	room := make([]byte, bytes)
	adviseHugePages(room)
	for i := 0; i < len(room); i += os.Getpagesize() {
		room[i] = 1
	}
	runtime.GC()
}

// AllowForRushes gives a heap with many pointers more room. A flooded operator's collector would otherwise be at work for much of
// the time, and every vote that meets it is late: see journal/votes-under-load.md. It takes the bytes of the machine's memory, or 0.
// Headroom is then also kept within that memory: see ceilingFor.
func AllowForRushes(memory uint64) {
	forRushes.Store(int64(min(memory/memoryShare, mostForARush)))
	machine.Store(int64(memory))
}

// roomFor returns the headroom of a heap in which the collector must trace so many bytes.
func roomFor(traced int64) int64 {
	return max(leastBytes, perTraced*traced, min(perTracedInARush*traced, forRushes.Load()))
}

func heap() (live, traced int64) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/heap:bytes"}}
	metrics.Read(samples)
	return int64(samples[0].Value.Uint64()), int64(samples[1].Value.Uint64())
}

// adjust sets the collector's target from the present heap, and arranges to be called again after the next collection.
func adjust() {
	if next := percent(); isFarFrom(int64(next), "/gc/gogc:percent") {
		debug.SetGCPercent(next)
	}
	setCeiling()
	runtime.AddCleanup(new([32]byte), func(struct{}) { adjust() }, struct{}{})
}

// setCeiling forces a collection at twice the size that the heap is meant to reach. The percentage alone is not safe.
// For a small heap it is in the thousands, and it still applies after a collection that has found the heap grown. So a
// burst of 130 MB could be followed by gigabytes of garbage.
func setCeiling() {
	stacks := []metrics.Sample{{Name: "/memory/classes/heap/stacks:bytes"}}
	metrics.Read(stacks)
	live, _ := heap()
	meant := max(live, smallestHeap) * int64(100+percent()) / 100
	if ceiling := min(givenLimit, ceilingFor(live, meant, int64(stacks[0].Value.Uint64()))); isFarFrom(ceiling, "/gc/gomemlimit:bytes") {
		debug.SetMemoryLimit(ceiling)
	}
}

// ceilingFor returns the ceiling for a heap that is meant to grow from live to meant. It keeps to three quarters of the
// machine's memory, since garbage must not get the process killed. But it always leaves the least headroom, or a heap
// that is larger than that would be collected without a pause.
func ceilingFor(live, meant, stacks int64) int64 {
	ceiling := 2 * (meant + stacks)
	if memory := machine.Load(); memory > 0 {
		return min(ceiling, max(memory/4*3, floor.Load()+stacks, (live+stacks)*(100+leastPercent)/100))
	}
	return ceiling
}

// isFarFrom reports whether a setting of the runtime's is more than an eighth from what is wanted. Smaller differences
// are left, since each change stops every goroutine.
func isFarFrom(wanted int64, setting string) bool {
	sample := []metrics.Sample{{Name: setting}}
	metrics.Read(sample)
	return math.Abs(float64(sample[0].Value.Uint64())-float64(wanted)) > float64(wanted)/8
}

func percent() int {
	live, traced := heap()
	room := max(roomFor(traced), floor.Load()-live)
	return max(leastPercent, int(100*room/max(live, smallestHeap)))
}

// KeepTuned is like Tune, for a process that may never be idle. It returns when ctx ends. Tune hears of a collection
// only once the heap has been swept, which a busy process puts off until the next collection is due. A heap that has
// grown meanwhile would keep the high percentage of a small one.
func KeepTuned(ctx context.Context) {
	Tune()
	for last := 0; os.Getenv("GOGC") == "" && ctx.Err() == nil; {
		if next := percent(); next != last {
			last = next
			debug.SetGCPercent(next)
		}
		select {
		case <-ctx.Done():
		case <-time.After(time.Second):
		}
	}
}
