//go:build unix

package namefiles

import (
	"io"
	"os"
	"path/filepath"
	"syscall"
)

// leastMapping is how much of the database is mapped at once. Each time that bbolt doubles the mapping, it copies all that the transaction has changed.
const leastMapping = 64 << 20

// openExisting follows no link, since a gateway may run as root in a directory that is somebody else's.
func openExisting(path string, flag int, _ os.FileMode) (*os.File, error) {
	return os.OpenFile(path, flag&^os.O_CREATE|syscall.O_NOFOLLOW, 0)
}

// giveToDirsOwner keeps a file that root creates from locking the directory's owner out.
func giveToDirsOwner(temp io.Writer) error {
	file := temp.(*os.File)
	dir, err := os.Stat(filepath.Dir(file.Name()))
	if err == nil && os.Geteuid() == 0 {
		owner := dir.Sys().(*syscall.Stat_t)
		_ = file.Chown(int(owner.Uid), int(owner.Gid)) // FAT has no owners, and a confined root may give nothing away.
	}
	return err
}

func lockByte(file *os.File, offset int64) (taken bool, _ error) {
	err := syscall.FcntlFlock(file.Fd(), syscall.F_SETLK, &syscall.Flock_t{Type: syscall.F_WRLCK, Start: offset, Len: 1})
	if err == syscall.EAGAIN || err == syscall.EACCES {
		return false, nil
	}
	return err == nil, err
}

func unlockByte(file *os.File, offset int64) {
	_ = syscall.FcntlFlock(file.Fd(), syscall.F_SETLK, &syscall.Flock_t{Type: syscall.F_UNLCK, Start: offset, Len: 1}) // Closing the file ends it too.
}
