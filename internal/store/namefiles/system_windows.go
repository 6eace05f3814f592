package namefiles

import (
	"io"
	"os"

	"golang.org/x/sys/windows"
)

// leastMapping leaves the size of the mapping to bbolt, since Windows makes the file as large as that.
const leastMapping = 0

func openExisting(path string, flag int, _ os.FileMode) (*os.File, error) {
	return os.OpenFile(path, flag&^os.O_CREATE, 0)
}

// giveToDirsOwner has nothing to do, since a new file inherits its directory's permissions.
func giveToDirsOwner(io.Writer) error { return nil }

func at(offset int64) *windows.Overlapped {
	return &windows.Overlapped{Offset: uint32(offset), OffsetHigh: uint32(offset >> 32)}
}

func lockByte(file *os.File, offset int64) (taken bool, _ error) {
	err := windows.LockFileEx(windows.Handle(file.Fd()), windows.LOCKFILE_EXCLUSIVE_LOCK|windows.LOCKFILE_FAIL_IMMEDIATELY, 0, 1, 0, at(offset))
	if err == windows.ERROR_LOCK_VIOLATION {
		return false, nil
	}
	return err == nil, err
}

func unlockByte(file *os.File, offset int64) {
	_ = windows.UnlockFileEx(windows.Handle(file.Fd()), 0, 1, 0, at(offset)) // Closing the file ends it too.
}
