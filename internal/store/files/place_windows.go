package files

import (
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"unsafe"

	"golang.org/x/sys/windows"
)

func placeUnlessTaken(from, to string) error { return move(from, to, 0) }

func placeOver(from, to string) error { return move(from, to, windows.MOVEFILE_REPLACE_EXISTING) }

// move returns once the new name is on the disk. Windows cannot sync a directory afterwards.
func move(from, to string, flags uint32) error {
	source, badSource := windows.UTF16PtrFromString(from)
	target, err := windows.UTF16PtrFromString(to)
	if err = errors.Join(badSource, err); err == nil {
		err = windows.MoveFileEx(source, target, flags|windows.MOVEFILE_WRITE_THROUGH)
	}
	if err != nil {
		return &os.LinkError{Op: "rename", Old: from, New: to, Err: err}
	}
	return nil
}

// createTemp opens a new file that is to become path. A private one has its access list from the start, since whoever had opened it
// before could go on reading.
func createTemp(path string, perm os.FileMode) (_ *os.File, err error) {
	temp := filepath.Join(filepath.Dir(path), "."+filepath.Base(path)+"."+rand.Text()[:10])
	attributes := &windows.SecurityAttributes{Length: uint32(unsafe.Sizeof(windows.SecurityAttributes{}))}
	name, err := windows.UTF16PtrFromString(temp)
	if err == nil && perm&0o077 == 0 {
		attributes.SecurityDescriptor, err = privateAccess()
	}
	var handle windows.Handle
	if err == nil {
		const shared = windows.FILE_SHARE_READ | windows.FILE_SHARE_WRITE
		handle, err = windows.CreateFile(name, windows.GENERIC_READ|windows.GENERIC_WRITE, shared, attributes, windows.CREATE_NEW, windows.FILE_ATTRIBUTE_NORMAL, 0)
	}
	if err != nil {
		return nil, &os.PathError{Op: "open", Path: temp, Err: err}
	}
	return os.NewFile(uintptr(handle), temp), nil
}

// privateAccess inherits nothing, and admits this user, the system and the administrators.
func privateAccess() (*windows.SECURITY_DESCRIPTOR, error) {
	user, err := windows.GetCurrentProcessToken().GetTokenUser()
	if err != nil {
		return nil, err
	}
	return windows.SecurityDescriptorFromString("D:P(A;;FA;;;" + user.User.Sid.String() + ")(A;;FA;;;SY)(A;;FA;;;BA)")
}
