//go:build !linux

package disk

import "os"

// Reload is File.Reload for a file of the system. Only Linux is asked to drop its cache.
func Reload(*os.File, int64) error { return nil }
