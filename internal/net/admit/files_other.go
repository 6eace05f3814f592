//go:build !unix

package admit

// openFiles returns how many files and sockets this process may have open.
func openFiles() int { return unlimitedFiles }
