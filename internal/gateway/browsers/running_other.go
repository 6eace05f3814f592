//go:build !linux

package browsers

// isLocked is never called here, since profiles are found only on Linux.
func isLocked(string) bool { return false }
