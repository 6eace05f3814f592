package headroom

import "golang.org/x/sys/unix"

// adviseHugePages asks the kernel to back a part of the heap with 2 MiB pages, and the advice outlasts the allocation. Trees and slots
// are read all over, and in a virtual machine each miss of the TLB walks two sets of page tables.
func adviseHugePages(space []byte) {
	_ = unix.Madvise(space, unix.MADV_HUGEPAGE) // without it, all is merely slower
}
