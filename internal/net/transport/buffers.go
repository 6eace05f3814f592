package transport

import (
	"math/bits"
	"sync"
)

// Buffers are pooled, so that an idle connection holds none. There is a pool for each size, because a connection is
// charged for the whole capacity that it holds. If a small reply could get the buffer of a large one, a few hundred
// readers would fill a Pool, and be closed for it. The largest buffers fit a reply with pages, which is a little over a
// megabyte.
const smallestShift, largestShift = 10, 21

var (
	buffers [largestShift + 1]sync.Pool // of which each holds buffers of 1<<index bytes
	// scratches are buffers for encoding a message, whose size is not known beforehand. No connection keeps one.
	scratches = sync.Pool{New: func() any { return new([]byte) }}
)

// borrow returns an empty buffer with room for size bytes, and for less than twice that unless it is very small.
func borrow(size int) *[]byte {
	shift := max(smallestShift, bits.Len(uint(max(size, 1)-1)))
	if shift > largestShift {
		return new(make([]byte, 0, size))
	}
	if buf, pooled := buffers[shift].Get().(*[]byte); pooled {
		return buf
	}
	return new(make([]byte, 0, 1<<shift))
}

// recycle takes back a buffer from borrow or extend.
func recycle(buf *[]byte) {
	if cap(*buf) <= 1<<largestShift {
		*buf = (*buf)[:0]
		buffers[bits.TrailingZeros(uint(cap(*buf)))].Put(buf)
	}
}

// extend appends to a borrowed buffer, or to nil, and exchanges it for a larger one if need be.
func extend(buf *[]byte, more []byte) *[]byte {
	switch {
	case buf == nil:
		buf = borrow(len(more))
	case len(*buf)+len(more) > cap(*buf):
		larger := borrow(len(*buf) + len(more))
		*larger = append(*larger, *buf...)
		recycle(buf)
		buf = larger
	}
	*buf = append(*buf, more...)
	return buf
}

func recycleScratch(buf *[]byte) {
	if cap(*buf) <= 1<<largestShift {
		*buf = (*buf)[:0]
		scratches.Put(buf)
	}
}
