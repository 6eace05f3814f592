//go:build unix

package disk

import (
	"os"
	"syscall"
)

// errLockHeld is what lock returns if another process has the lock.
const errLockHeld = syscall.EWOULDBLOCK

// noFollow keeps a Dir from writing outside itself. It may be a liar's copy of a ledger, and hold symbolic links.
const noFollow = syscall.O_NOFOLLOW

// lock keeps other processes out of dir. The lock ends when dir is closed, so unlock has nothing to do.
func lock(dir *os.File) (unlock func() error, err error) {
	return func() error { return nil }, syscall.Flock(int(dir.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
}
