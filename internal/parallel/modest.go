package parallel

import (
	"runtime"
	"slices"
	"sort"
	"sync"
)

// ModestCores returns how many of a machine's cores all callers of Modestly and InTurn share, unless UseEveryCore has given them all.
// The rest are left for the operator's loop, its connections and the garbage collector.
func ModestCores(cores int) int { return (3*cores + 2) / 4 }

// modest admits the calls of Modestly and InTurn.
var modest = turnstile{free: ModestCores(runtime.GOMAXPROCS(0))}

// Soon is Modestly for one piece of work.
func Soon(work func()) { Modestly(1, false, func(int) { work() }) }

// Modestly is like For, for bulk work that must not delay votes. It uses only the cores that ModestCores allows, and
// goes before any caller of InTurn.
func Modestly(n int, large bool, do func(i int)) { InTurn(0, n, large, do) }

// InTurn is like Modestly, for jobs whose results are used in the order of their ranks. If a backlog of those shared
// the cores evenly, none would be finished until nearly all were. So a core that becomes free goes to the lowest rank.
//
// A job must wait for nothing while it has a core. In particular it must not read a ledger, which could deadlock with a
// writer that is waiting for a core.
func InTurn(rank uint64, n int, large bool, do func(i int)) {
	cores, run := ModestCores(Cores()), func(work func()) { work() }
	if threads := background.Load(); threads != nil {
		cores, run = threads.count, threads.run
	}
	spread(cores, n, large, func(i int) {
		modest.enter(rank)
		defer modest.leave()
		run(func() { do(i) })
	})
}

// A turnstile is a semaphore that admits the lowest rank first, and equals in the order in which they came.
type turnstile struct {
	mu      sync.Mutex
	free    int
	waiting []*waiter // in the order of admission
}

type waiter struct {
	rank uint64
	// admitted stays locked until the waiter is admitted. A channel would not do, since tests on separate simulated
	// clocks may not share one.
	admitted sync.Mutex
}

func (t *turnstile) enter(rank uint64) {
	t.mu.Lock()
	if t.free > 0 {
		t.free--
		t.mu.Unlock()
		return
	}
	w := &waiter{rank: rank}
	w.admitted.Lock()
	t.waiting = slices.Insert(t.waiting, sort.Search(len(t.waiting), func(i int) bool { return t.waiting[i].rank > rank }), w)
	t.mu.Unlock()
	w.admitted.Lock()
}

func (t *turnstile) leave() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.waiting) == 0 {
		t.free++
		return
	}
	t.waiting[0].admitted.Unlock()
	t.waiting = t.waiting[1:]
}
