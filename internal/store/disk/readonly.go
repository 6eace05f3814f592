package disk

import (
	"errors"
	"os"
	"path/filepath"
)

// ErrReadOnly is the error of every attempt to change a ReadOnly directory.
var ErrReadOnly = errors.New("the directory is open only for reading")

// ReadOnly is the path of a directory that is only looked at. It takes no lock, so a server may be using the directory. A
// file that is replaced whole is then seen either as it was or as it becomes, but a log may be seen in the middle of a write.
type ReadOnly string

func (d ReadOnly) Open(name string) (File, error) {
	path := filepath.Join(string(d), name)
	if err := checkRegular(path); err != nil {
		return nil, err
	}
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	info, err := f.Stat()
	if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	opened := &file{File: f} // The system refuses to write to it.
	opened.size.Store(info.Size())
	return opened, nil
}

func (d ReadOnly) List() ([]string, error) { return listFiles(string(d)) }
func (ReadOnly) Rename(_, _ string) error  { return ErrReadOnly }
func (ReadOnly) Remove(string) error       { return ErrReadOnly }
