//go:build linux || darwin

package disk

import (
	"errors"
	"math"
	"runtime"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// maxMappedRead is the most that is read through a mapping. A longer read is worth a system call, which lets the system read ahead.
const maxMappedRead = 4096

type mappedFile struct {
	*file
	data    []byte
	cleanup runtime.Cleanup
}

func (f *file) Mapped() File {
	data, err := unix.Mmap(int(f.Fd()), 0, int(f.Size()), unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return f
	}
	_ = unix.Madvise(data, unix.MADV_RANDOM) // It is only advice.
	m := &mappedFile{file: f, data: data}
	m.cleanup = runtime.AddCleanup(m, func(data []byte) { _ = unix.Munmap(data) }, data)
	return m
}

func (m *mappedFile) ReadAt(p []byte, off int64) (int, error) {
	if len(p) <= maxMappedRead && off >= 0 && off+int64(len(p)) <= int64(len(m.data)) && m.copy(p, off) {
		return len(p), nil
	}
	return m.file.ReadAt(p, off)
}

// copy reports whether it has filled p. The system signals a bad sector, or a file that has been cut short, as a fault of memory, which
// would otherwise end the process.
func (m *mappedFile) copy(p []byte, off int64) (ok bool) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() { ok = recover() == nil }()
	copy(p, m.data[off:])
	return true
}

func (m *mappedFile) Close() (err error) {
	if m.cleanup.Stop(); m.data != nil {
		err, m.data = unix.Munmap(m.data), nil
	}
	return errors.Join(err, m.file.Close())
}

// Room is for the function of that name.
func (d *Dir) Room() int64 {
	var system unix.Statfs_t
	if unix.Statfs(d.dir.Name(), &system) != nil {
		return math.MaxInt64
	}
	return int64(system.Bavail) * int64(system.Bsize)
}
