package parallel

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// Go's scheduler has no priorities, so a vote waits behind whatever else could run. Keeping cores free for votes wastes them just when a
// backlog needs them. The kernel does have priorities. So an operator gives its modest work all the cores, on threads that the kernel
// sets aside for any other, and tells the runtime of more processors than there are, on which votes can always start.
// journal/votes-under-load.md has the measurements.

// mostSpare bounds those processors. The collector puts all idle ones to work, at the usual priority.
const mostSpare = 12

// background is nil until UseEveryCore has started it.
var background atomic.Pointer[threads]

// UseEveryCore does that. It must be called once at most, before there is any work, with a function that lowers the calling thread.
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

// threads run work at a low priority. A thread cannot raise its own again, so they are kept for nothing else.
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

// stepsPerTurn is how many small steps may begin for each turn that they get among the modest work. They take a fraction of the time
// of one piece of that.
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
