//go:build unix

package files

import (
	"crypto/rand"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"
)

// keepOwner gives a new file to the owner of the one that it is to replace, whom root would otherwise lock out.
func keepOwner(file *os.File, replaced string) {
	if info, err := os.Lstat(replaced); err == nil && info.Mode().IsRegular() && os.Geteuid() == 0 {
		owner := info.Sys().(*syscall.Stat_t)
		_ = file.Chown(int(owner.Uid), int(owner.Gid)) // FAT has no owners, and a confined root may give nothing away.
	}
}

// makeDir creates a directory whose parent exists.
func makeDir(dir string) error {
	if os.Geteuid() != 0 {
		return os.MkdirAll(dir, 0o700)
	}
	dir = filepath.Clean(dir)
	parent, err := os.OpenRoot(filepath.Dir(dir))
	if err != nil {
		return err
	}
	defer parent.Close()
	info, err := parent.Stat(".")
	if err != nil {
		return err
	}
	owner := info.Sys().(*syscall.Stat_t)
	if owner.Uid == 0 {
		return os.MkdirAll(dir, 0o700)
	}
	if err := makeDirFor(owner, parent, filepath.Base(dir)); err != nil {
		return fmt.Errorf("cannot create %s: %w", dir, err)
	}
	return nil
}

// makeDirFor gives the directory its owner before its name, so that a kill leaves none that is root's.
func makeDirFor(owner *syscall.Stat_t, parent *os.Root, name string) error {
	temp := "." + rand.Text()
	if err := parent.Mkdir(temp, 0o700); err != nil {
		return err
	}
	defer parent.Remove(temp)
	made, err := parent.OpenFile(temp, os.O_RDONLY|syscall.O_DIRECTORY, 0)
	if err != nil {
		return err
	}
	defer made.Close()
	// The parent's owner could have put something else of root's in its place.
	if _, err := made.ReadDir(1); err != io.EOF {
		return fmt.Errorf("%s has been replaced", temp)
	}
	_ = made.Chown(int(owner.Uid), int(owner.Gid)) // FAT has no owners, and a confined root may give nothing away. It still needs the directory.
	err = renameUnlessTaken(parent, temp, name)
	if _, missing := parent.Stat(name); missing != nil { // Another command may have made it first.
		return err
	}
	return nil
}
