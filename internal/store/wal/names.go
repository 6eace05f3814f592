package wal

import (
	"strconv"
	"strings"
)

// Segment reports whether a file is a segment of a log, and returns the number of its first frame.
func Segment(name string) (first uint64, ok bool) {
	first, err := strconv.ParseUint(strings.TrimPrefix(name, prefix), 16, 64)
	return first, err == nil && name == segmentName(first)
}
