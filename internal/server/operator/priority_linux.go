package operator

import (
	"runtime"
	"sync"
	"syscall"

	"github.com/ark-registry/ark/internal/parallel"
)

// PutVotesFirst sets a process up for an operator, before that has any work: see parallel.UseEveryCore. It does nothing if the process
// may use only a part of its cores, since running into a container's quota would stop the votes together with all else.
var PutVotesFirst = sync.OnceFunc(func() {
	if runtime.GOMAXPROCS(0) == runtime.NumCPU() {
		parallel.UseEveryCore(lowerThread)
	}
})

// nicer is added to the niceness of background threads, which leaves each a third of the weight of the others. With
// much less, any other busy program on the machine would starve the operator's work.
const nicer = 5

// lowerThread lowers the calling thread alone, which is how Linux reads this call. If it is refused, votes are merely slower.
func lowerThread() { _ = syscall.Setpriority(syscall.PRIO_PROCESS, 0, niceness()+nicer) }

// niceness returns the niceness of the calling thread.
func niceness() int {
	const offset = 20 // The kernel returns this less the niceness.
	priority, err := syscall.Getpriority(syscall.PRIO_PROCESS, 0)
	if err != nil {
		return 0
	}
	return offset - priority
}
