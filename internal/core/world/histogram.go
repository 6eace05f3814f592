package world

import (
	"slices"
	"time"
)

// LatencyBounds are the upper bounds of a Histogram's buckets, in milliseconds. The targets for writes, and the usual window of a draw, are among them.
var LatencyBounds = [...]int64{50, 100, 200, 300, 400, 500, 750, 1000, 1500, 2000, 3000, 5000, 8000, 12_000, 15_000, 30_000, 60_000}

// A Histogram counts how long writes took. It is a plain value, so counting takes no lock, and a copy is a snapshot.
type Histogram struct {
	Counts  [len(LatencyBounds) + 1]uint64 // the last is for those beyond every bound
	Seconds float64                        // their sum
}

// Add counts one write.
func (h *Histogram) Add(took time.Duration) {
	at, _ := slices.BinarySearch(LatencyBounds[:], (took + time.Millisecond - 1).Milliseconds())
	h.Counts[at]++
	h.Seconds += took.Seconds()
}
