package dnstest

import "runtime"

// LiveHeap returns the bytes that the test's process holds on to.
func LiveHeap() int {
	runtime.GC()
	runtime.GC() // empties the pools
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}
