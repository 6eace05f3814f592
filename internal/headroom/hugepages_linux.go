package headroom

import (
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// adviseHugePages asks the kernel to back the heap with 2 MiB pages. Trees and slots are read all over, and in a virtual
// machine each miss of the TLB walks two sets of page tables.
//
// The runtime has no setting for this. So the address space is claimed by one allocation, which is never touched, and
// keeps the advice after it is freed.
func adviseHugePages() {
	var system unix.Sysinfo_t
	if err := unix.Sysinfo(&system); err != nil {
		return
	}
	space := make([]byte, min(uint64(system.Totalram)*uint64(system.Unit)/4, 6<<30))
	_ = unix.Madvise(space, unix.MADV_HUGEPAGE) // without it, all is merely slower
	debug.FreeOSMemory()
}
