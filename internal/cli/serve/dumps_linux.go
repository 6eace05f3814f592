package serve

import "golang.org/x/sys/unix"

// forbidCoreDumps keeps a server's keys out of any core dump. A limit on the size of dumps is not enough, since the system ignores
// that when it pipes them to a handler.
func forbidCoreDumps() error { return unix.Prctl(unix.PR_SET_DUMPABLE, 0, 0, 0, 0) }
