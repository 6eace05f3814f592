package wal

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/ark-registry/ark/internal/store/disk"
)

// SegmentName returns the name of the file that begins with a frame.
func SegmentName(first uint64) string { return fmt.Sprintf("%s%016x", prefix, first) }

// Segment reports whether a file is a segment of a log, and returns the number of its first frame.
func Segment(name string) (first uint64, ok bool) {
	first, err := strconv.ParseUint(strings.TrimPrefix(name, prefix), 16, 64)
	return first, err == nil && name == SegmentName(first)
}

func isSegment(name string) bool {
	_, ok := Segment(name)
	return ok
}

// isStart reports whether a file holds the log's start, or is the half of a new one that a crash in Trim has left.
func isStart(name string) bool { return disk.Finished(name) == startFormat.Kind }
