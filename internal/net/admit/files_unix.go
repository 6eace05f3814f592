//go:build unix

package admit

import "syscall"

// openFiles returns how many files and sockets this process may have open.
func openFiles() int {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return unlimitedFiles
	}
	return int(min(limit.Cur, unlimitedFiles))
}
