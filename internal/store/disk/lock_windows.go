package disk

import (
	"os"
	"path/filepath"

	"golang.org/x/sys/windows"
)

// errLockHeld is what lock returns if another process has the lock.
const errLockHeld = windows.ERROR_SHARING_VIOLATION

// noFollow is not needed where a Dir opens no files.
const noFollow = 0

// lock keeps other processes out of dir, until unlock is called or the process ends. Windows cannot lock a directory,
// so lock opens a file in it that nobody else may open, and that is removed when it is closed.
func lock(dir *os.File) (unlock func() error, err error) {
	path, err := windows.UTF16PtrFromString(filepath.Join(dir.Name(), ".lock"))
	if err != nil {
		return nil, err
	}
	const unshared = 0
	handle, err := windows.CreateFile(path, windows.GENERIC_WRITE, unshared, nil, windows.OPEN_ALWAYS, windows.FILE_FLAG_DELETE_ON_CLOSE, 0)
	if err != nil {
		return nil, err
	}
	return func() error { return windows.CloseHandle(handle) }, nil
}
