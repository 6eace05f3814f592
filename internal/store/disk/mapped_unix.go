//go:build linux || darwin

package disk

import (
	"bytes"
	"math"
	"runtime"
	"runtime/debug"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/ark-registry/ark/internal/simd"
)

const (
	// longRead is the length from which a read is taken to be one of a pass through the whole file.
	longRead = 4096
	// releaseEvery is after how many bytes of such a pass they are unmapped from the process, so that they cease to
	// count as its own memory. They stay in the system's cache.
	releaseEvery = 512 << 10
)

// A mapping maps a file twice: once for short reads, and once for long ones, ahead of which the system reads.
type mapping struct {
	short, long []byte
	passed      atomic.Int64
	cleanup     runtime.Cleanup
}

func (f *file) Mapped() Reader {
	var views [2][]byte
	for i := range views {
		var err error
		if views[i], err = unix.Mmap(int(f.Fd()), 0, int(f.Size()), unix.PROT_READ, unix.MAP_SHARED); err != nil {
			unmap(views)
			return f
		}
	}
	f.Close()                                    // It will not be written.
	_ = unix.Madvise(views[0], unix.MADV_RANDOM) // It is only advice.
	m := &mapping{short: views[0], long: views[1]}
	m.cleanup = runtime.AddCleanup(m, unmap, views)
	return m
}

func unmap(views [2][]byte) {
	for _, view := range views {
		_ = unix.Munmap(view) // It fails only for what is not mapped.
	}
}

func (m *mapping) Size() int64 { return int64(len(m.short)) }

func (m *mapping) ReadAt(p []byte, off int64) (n int, err error) {
	// The system signals a bad sector, or a file that has been cut short, as a fault of memory, which would otherwise end the process.
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if recover() != nil {
			n, err = 0, unix.EIO
		}
		runtime.KeepAlive(m)
	}()
	if len(p) < longRead {
		return bytes.NewReader(m.short).ReadAt(p, off)
	}
	n, err = bytes.NewReader(m.long).ReadAt(p, off)
	if m.passed.Add(int64(n)) >= releaseEvery {
		m.passed.Store(0)
		_ = unix.Madvise(m.long, unix.MADV_DONTNEED)
	}
	return n, err
}

func (m *mapping) prefetch(offset int64, size int) {
	if rest := m.short[min(offset, m.Size()):]; len(rest) > 0 {
		simd.Prefetch(rest[:min(size, len(rest))])
	}
}

func (m *mapping) Close() error {
	m.cleanup.Stop()
	unmap([2][]byte{m.short, m.long})
	m.short, m.long = nil, nil
	return nil
}

// Room returns how many more bytes the directory can take.
func (d *Dir) Room() int64 {
	var system unix.Statfs_t
	if unix.Statfs(d.dir.Name(), &system) != nil {
		return math.MaxInt64
	}
	return int64(system.Bavail) * int64(system.Bsize)
}
