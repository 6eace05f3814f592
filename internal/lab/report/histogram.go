package report

import (
	"bytes"
	"fmt"
	"math"
	"math/bits"
	"sync/atomic"
	"time"
)

const (
	precision = 7 // bits: a bucket is under 1% wide
	longest   = 1<<28 - 1
	buckets   = (28 - precision + 1) << precision
)

// A Histogram counts latencies in microseconds. Many goroutines may add to it at once without a lock, and histograms from
// separate machines add up exactly.
type Histogram struct {
	counts [buckets]atomic.Uint32
	max    atomic.Int64
}

func bucket(us int64) int {
	shift := max(bits.Len64(uint64(us))-precision-1, 0)
	return shift<<precision + int(us>>shift)
}

// top is the longest latency in a bucket.
func top(bucket int) int64 {
	shift := max(bucket>>precision-1, 0)
	return int64(bucket-shift<<precision+1)<<shift - 1
}

// Add counts one latency.
func (h *Histogram) Add(latency time.Duration) { h.add(latency.Microseconds(), 1) }

func (h *Histogram) add(us int64, count uint32) {
	h.counts[bucket(min(max(us, 0), longest))].Add(count)
	for old := h.max.Load(); us > old && !h.max.CompareAndSwap(old, us); {
		old = h.max.Load()
	}
}

// each visits the buckets that are not empty, in order.
func (h *Histogram) each(visit func(us int64, count uint32)) {
	for i := range h.counts {
		if count := h.counts[i].Load(); count > 0 {
			visit(min(top(i), h.max.Load()), count)
		}
	}
}

// Count is the number of latencies.
func (h *Histogram) Count() (n int64) {
	h.each(func(_ int64, count uint32) { n += int64(count) })
	return n
}

// Quantile returns, in milliseconds, the latency that a share of all do not exceed. It rounds up.
func (h *Histogram) Quantile(share float64) (ms float64) {
	rest := int64(math.Ceil(share * float64(h.Count())))
	h.each(func(us int64, count uint32) {
		if rest > 0 {
			ms, rest = float64(us)/1000, rest-int64(count)
		}
	})
	return ms
}

// MarshalText writes "microseconds:count" for each bucket.
func (h *Histogram) MarshalText() (text []byte, _ error) {
	h.each(func(us int64, count uint32) { text = fmt.Appendf(text, "%d:%d ", us, count) })
	return bytes.TrimSpace(text), nil
}

// UnmarshalText adds what MarshalText wrote.
func (h *Histogram) UnmarshalText(text []byte) error {
	for field := range bytes.FieldsSeq(text) {
		var us int64
		var count uint32
		if _, err := fmt.Sscanf(string(field), "%d:%d", &us, &count); err != nil {
			return fmt.Errorf("histogram bucket %q: %w", field, err)
		}
		h.add(us, count)
	}
	return nil
}

// Merge adds all the latencies of another histogram.
func (h *Histogram) Merge(other *Histogram) { other.each(h.add) }
