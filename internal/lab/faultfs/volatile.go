// Package faultfs holds file systems that lose what real ones may lose, for tests and the lab.
package faultfs

import (
	"io"
	"sync"

	"github.com/ark-registry/ark/internal/store/disk"
)

// Volatile holds appends in this process's memory until they are synced, so that killing the process is like cutting the
// machine's power. Closing a file drops them too. A file must not be open twice for writing.
func Volatile(fs disk.FS) disk.FS { return volatileFS{fs} }

type volatileFS struct{ disk.FS }

func (v volatileFS) Open(name string) (disk.File, error) {
	f, err := v.FS.Open(name)
	if err != nil {
		return nil, err
	}
	return &volatileFile{File: f}, nil
}

func (v volatileFS) Room() int64 { return disk.Room(v.FS) }

// Mapped is for disk.Mapped. A file that will not change again has nothing to lose.
func (f *volatileFile) Mapped() disk.Reader { return disk.Mapped(f.File) }

type volatileFile struct {
	disk.File

	writing sync.Mutex // held through a write to the disk, which readers do not wait for

	mu   sync.RWMutex
	base int64 // where held starts, unless it is empty
	held []byte

	spare []byte // for the next held, since a new one for each sync would be garbage that no real file makes; writing guards it
}

func (f *volatileFile) view() (base int64, held []byte) {
	f.mu.RLock()
	defer f.mu.RUnlock()
	if len(f.held) == 0 {
		return f.File.Size(), nil
	}
	return f.base, f.held
}

func (f *volatileFile) set(base int64, held []byte) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.base, f.held = base, held
}

func (f *volatileFile) Size() int64 {
	base, held := f.view()
	return base + int64(len(held))
}

func (f *volatileFile) ReadAt(p []byte, off int64) (n int, err error) {
	f.mu.RLock() // until held has been copied, since it is used again
	base, held := f.base, f.held
	if len(held) == 0 {
		base = f.File.Size()
	}
	fromDisk, fromHeld := int(max(min(int64(len(p)), base-off), 0)), 0
	if from := max(0, off-base); from < int64(len(held)) {
		fromHeld = copy(p[fromDisk:], held[from:])
	}
	f.mu.RUnlock()
	if off < base {
		n, err = f.File.ReadAt(p[:fromDisk], off)
		if err != nil {
			return n, err
		}
	}
	if n += fromHeld; n < len(p) {
		return n, io.EOF
	}
	return n, nil
}

func (f *volatileFile) Append(data []byte) error {
	f.writing.Lock()
	defer f.writing.Unlock()
	base, held := f.view()
	if len(held) == 0 {
		held, f.spare = f.spare[:0], nil
	}
	f.set(base, append(held, data...))
	return nil
}

func (f *volatileFile) Sync() error {
	f.writing.Lock()
	defer f.writing.Unlock()
	return f.sync()
}

func (f *volatileFile) sync() error {
	defer f.set(0, nil)
	const mostSpare = 4 << 20
	_, held := f.view()
	if cap(held) <= mostSpare {
		f.spare = held
	}
	if err := f.File.Append(held); err != nil {
		return err
	}
	return f.File.Sync()
}

func (f *volatileFile) Truncate(size int64) error {
	f.writing.Lock()
	defer f.writing.Unlock()
	if _, held := f.view(); len(held) > 0 {
		if err := f.sync(); err != nil {
			return err
		}
	}
	return f.File.Truncate(size)
}

func (f *volatileFile) Overwrite(data []byte, at int64) error {
	if err := f.Sync(); err != nil {
		return err
	}
	return f.File.Overwrite(data, at)
}
