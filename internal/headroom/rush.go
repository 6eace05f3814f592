package headroom

import (
	"runtime/metrics"
	"sync"
	"time"
)

// A flooded operator makes over half a gigabyte of garbage a second. With the usual headroom the collector is then at work for a third of
// the time, and every vote that meets it is late. See journal/votes-under-load.md.
const (
	// rushSeconds is how many seconds' worth of garbage there is room for.
	rushSeconds = 4
	// That room is at most mostForARush, and at most a part of the memory, since other shards may be in the same rush.
	mostForARush, memoryShare = 2 << 30, 8
)

// A rush follows how fast the process allocates.
type rush struct {
	mu        sync.Mutex
	most      int64 // 0 until AllowForRushes
	room      int64
	allocated uint64 // as of the last collection
	at        time.Time
}

var ownRush rush

// AllowForRushes has Tune's headroom grow while the process allocates fast. It is given the bytes of memory that the machine has, or 0
// if that is not known, in which case nothing changes.
func AllowForRushes(memory uint64) { ownRush.allow(memory, allocated(), time.Now()) }

func allocated() uint64 {
	sample := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	metrics.Read(sample)
	return sample[0].Value.Uint64()
}

func (r *rush) allow(memory, allocated uint64, now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.most, r.allocated, r.at = int64(min(memory/memoryShare, mostForARush)), allocated, now
}

// collected is called after each collection, with all that has been allocated so far.
func (r *rush) collected(allocated uint64, now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	perSecond := float64(allocated-min(r.allocated, allocated)) / max(now.Sub(r.at), time.Millisecond).Seconds()
	r.room, r.allocated, r.at = min(int64(rushSeconds*perSecond), r.most), allocated, now
}

func (r *rush) headroom() int64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.room
}
