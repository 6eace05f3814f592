// Package files writes whole files so that a crash leaves either all of one or none of it, and reads files up to a limit.
package files

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"

	"github.com/ark-registry/ark/internal/store/disk"
)

// Create durably writes a new file. If there is one already, the error is fs.ErrExist and the file is untouched.
func Create(path string, data []byte, perm os.FileMode) error {
	return write(path, data, perm, placeUnlessTaken)
}

// CreateFrom is Create for contents that take long to make. It does not call fill if the path is taken already.
func CreateFrom(path string, fill func(io.Writer) error, perm os.FileMode) error {
	if _, err := os.Lstat(path); err == nil {
		return &os.PathError{Op: "write", Path: path, Err: syscall.EEXIST}
	}
	return writeFrom(path, fill, perm, placeUnlessTaken)
}

// placeNew returns a function that gives a file a name unless that is taken. A hard link does that in one step, but the
// FAT of a USB stick has none. There the name is first taken by an empty file, which a crash may leave behind.
func placeNew(link func(from, to string) error) func(from, to string) error {
	return func(from, to string) error {
		if err := link(from, to); err == nil || errors.Is(err, os.ErrExist) {
			return err
		}
		empty, err := os.OpenFile(to, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
		if err != nil {
			return err
		}
		_ = empty.Close() // Nothing was written to it.
		if err := os.Rename(from, to); err != nil {
			_ = os.Remove(to)
			return err
		}
		return nil
	}
}

// Replace durably writes a file, whether or not there is one. It is for a path that the program has chosen, or a file that it
// has just read. A path that a person has typed calls for Create or Update.
func Replace(path string, data []byte, perm os.FileMode) error {
	return write(path, data, perm, placeOver)
}

// Update durably writes a file that a command may write again and again, such as a certificate. If there is a file already,
// it is replaced only if it is empty, or if recognise takes it for an earlier one of the same kind. Otherwise the error is
// fs.ErrExist and the file is untouched. A symbolic link is followed.
func Update(path string, data []byte, perm os.FileMode, recognise func(old []byte) bool) error {
	if err := CheckUpdate(path, recognise); err != nil {
		return err
	}
	if target, err := filepath.EvalSymlinks(path); err == nil {
		path = target
	}
	return Replace(path, data, perm)
}

// CheckUpdate returns the error with which Update would refuse a path, so that a command can stop before it has done anything.
func CheckUpdate(path string, recognise func(old []byte) bool) error {
	if _, err := os.Lstat(path); errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	// A device such as /dev/null reads as empty, but must not be replaced by a file.
	if info, err := os.Stat(path); err == nil && info.Mode().IsRegular() && info.Size() <= MaxCertificates {
		if old, err := ReadText(path, MaxCertificates); err != nil || len(old) == 0 || recognise(old) {
			return err
		}
	}
	return fmt.Errorf("%s: %w", path, os.ErrExist)
}

func write(path string, data []byte, perm os.FileMode, place func(from, to string) error) error {
	fill := func(to io.Writer) error {
		_, err := to.Write(data)
		return err
	}
	return writeFrom(path, fill, perm, place)
}

func writeFrom(path string, fill func(io.Writer) error, perm os.FileMode, place func(from, to string) error) error {
	dir := filepath.Dir(path)
	if err := MakeDir(dir); err != nil {
		return err
	}
	temp, err := createTemp(path, perm)
	if err != nil {
		return err
	}
	defer os.Remove(temp.Name())
	err = fill(temp)
	keepOwner(temp, path)
	_ = temp.Chmod(perm) // FAT has no permissions either. Anywhere else, a failure leaves the file to its owner alone.
	if err := errors.Join(err, temp.Sync(), temp.Close()); err != nil {
		return err
	}
	if err := place(temp.Name(), path); err != nil {
		return &os.PathError{Op: "write", Path: path, Err: errors.Unwrap(err)}
	}
	return disk.SyncDir(dir)
}

// Remove durably removes a file, if there is one.
func Remove(path string) error {
	if err := os.Remove(path); errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return disk.SyncDir(filepath.Dir(path))
}

// MakeDir durably creates a private directory and its parents, if need be. One that root creates belongs to the owner of its parent,
// or a gateway that runs as root in a user's home would lock that user out.
func MakeDir(dir string) error {
	if _, err := os.Stat(dir); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	parent := filepath.Dir(dir)
	if err := MakeDir(parent); err != nil {
		return err
	}
	return errors.Join(makeDir(dir), disk.SyncDir(parent))
}

// WriteJSON writes a public file with Create, Replace or the like.
func WriteJSON(write func(string, []byte, os.FileMode) error, path string, value any) error {
	data, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return write(path, append(data, '\n'), 0o644)
}
