package files

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// renameUnlessTaken renames a directory within parent, unless the new name exists. A plain rename would replace an
// empty directory that another command has just made, and may hold a lock on. So that is used only on a file system
// that has nothing better.
func renameUnlessTaken(parent *os.Root, from, to string) error {
	dir, err := parent.Open(".")
	if err != nil {
		return err
	}
	defer dir.Close()
	err = unix.Renameat2(int(dir.Fd()), from, int(dir.Fd()), to, unix.RENAME_NOREPLACE)
	if errors.Is(err, unix.EINVAL) || errors.Is(err, errors.ErrUnsupported) {
		return parent.Rename(from, to)
	}
	return err
}
