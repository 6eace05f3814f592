// Package parallel spreads a loop over the machine's cores.
package parallel

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// For calls do(0) to do(n-1), and returns when all have returned. Unless the job is large enough to be worth it, no
// goroutine is started.
func For(n int, large bool, do func(i int)) { spread(runtime.GOMAXPROCS(0), n, large, do) }

// modest holds a token for each call that Modestly is making, on behalf of any caller.
var modest = make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/2))

// Modestly is For on half of the cores, for jobs that more urgent ones must not wait for. All its callers share that half.
func Modestly(n int, large bool, do func(i int)) {
	spread(cap(modest), n, large, func(i int) {
		modest <- struct{}{}
		defer func() { <-modest }()
		do(i)
	})
}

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
