package disk

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// Region is for Append. It returns nil if it fails, or would take over a tenth of the room that is left, which the ledger needs more.
func (d *Dir) Region(size int) *Region {
	descriptor, err := unix.Open(d.dir.Name(), unix.O_TMPFILE|unix.O_RDWR|unix.O_CLOEXEC, 0o600)
	if err != nil {
		return nil
	}
	defer unix.Close(descriptor)
	// The room is taken first, since a write to a mapping that finds the disk full ends the process.
	if int64(size) > d.Room()/10 || unix.Fallocate(descriptor, 0, 0, int64(size)) != nil {
		return nil
	}
	bytes, err := unix.Mmap(descriptor, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil
	}
	r, views := &Region{bytes: bytes}, [2][]byte{bytes}
	cleanup := runtime.AddCleanup(r, unmap, views)
	r.free = func() {
		cleanup.Stop()
		unmap(views)
		runtime.KeepAlive(r) // until its bytes have been copied
	}
	return r
}
