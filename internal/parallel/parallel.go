// Package parallel spreads a loop over the machine's cores.
package parallel

import (
	"sync"
	"sync/atomic"
)

// For calls do(0) to do(n-1), and returns when all have returned. Unless the job is large enough to be worth it, no
// goroutine is started.
func For(n int, large bool, do func(i int)) { spread(Cores(), n, large, do) }

func spread(cores, n int, large bool, do func(i int)) {
	var next atomic.Int64
	work := func() {
		for i := int(next.Add(1)) - 1; i < n; i = int(next.Add(1)) - 1 {
			do(i)
		}
	}
	var workers sync.WaitGroup
	if large {
		for range min(n, cores) - 1 {
			workers.Go(work)
		}
	}
	work()
	workers.Wait()
}
