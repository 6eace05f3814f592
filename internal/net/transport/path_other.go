//go:build !linux

package transport

import "syscall"

func systemSocket(syscall.RawConn) socket { return nil }

// Advice returns what in this system's settings would hold a server back in a rush.
func Advice() []string {
	return []string{"only on Linux are connections prepared for a sudden rush"}
}
