package parallel

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// This file keeps bulk work, here called modest, from delaying votes. Go's scheduler has no priorities, so a vote would
// wait behind whatever else could run. To keep some cores free for votes would waste them just when a backlog needs
// them. But the kernel does have priorities. So an operator runs its modest work on all the cores, on threads of low
// priority. It also tells the Go runtime of more processors than there are, so that a vote can always start at once.
// journal/votes-under-load.md has the measurements.

// mostSpare bounds the extra processors that the runtime is told of. More would do harm, as the garbage collector runs
// on all idle ones, at the usual priority.
const mostSpare = 12

// background is nil until UseEveryCore has started it.
var background atomic.Pointer[threads]

// UseEveryCore starts the threads of low priority, and lets modest work use all the cores. It must be called once at
// most, before there is any work. lowerThread must lower the priority of the calling thread.
func UseEveryCore(lowerThread func()) {
	cores := Cores()
	background.Store(startThreads(cores, lowerThread))
	for range cores - ModestCores(cores) {
		modest.leave()
	}
	runtime.GOMAXPROCS(cores + min(2*cores, mostSpare))
}

// Cores returns how many the process can keep busy. Whatever an operator sizes by its cores must ask here, and not the runtime.
func Cores() int {
	if threads := background.Load(); threads != nil {
		return threads.count
	}
	return runtime.GOMAXPROCS(0)
}

// threads run work at a low priority. A thread cannot raise its priority again, so they are used for nothing else.
type threads struct {
	count int
	jobs  chan func()
}

func startThreads(count int, lowerThread func()) *threads {
	t := &threads{count, make(chan func())}
	for range count {
		go func() {
			runtime.LockOSThread()
			lowerThread()
			for job := range t.jobs {
				job()
			}
		}()
	}
	return t
}

// run returns when work has.
func (t *threads) run(work func()) {
	var done sync.Mutex // not a channel, for the same reason as in a waiter
	done.Lock()
	t.jobs <- func() {
		defer done.Unlock()
		work()
	}
	done.Lock()
}

// stepsPerTurn is how many small steps GiveWay lets through for each turn that it gets among the modest work. Together
// they take a fraction of the time of one modest job.
const stepsPerTurn = 16

var givingWay struct {
	sync.Mutex
	steps int // that are left of the last turn
}

// GiveWay is called before some small steps of work that must not hold up votes, but cannot leave their goroutine, such as those of a
// stranger's connection. It waits while the cores are busy. Thousands of such goroutines then sleep here, and not in the scheduler's
// queues ahead of a vote. It returns at once in a process that has not called UseEveryCore.
func GiveWay(steps int) {
	if background.Load() == nil {
		return
	}
	givingWay.Lock()
	defer givingWay.Unlock()
	if givingWay.steps <= 0 {
		Soon(func() {})
		givingWay.steps = stepsPerTurn
	}
	givingWay.steps -= steps
}
