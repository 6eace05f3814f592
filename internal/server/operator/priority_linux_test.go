package operator

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/parallel"
)

// inOwnProcess runs the test again in a process with so many processors, since PutVotesFirst cannot be undone. It reports whether the
// caller is that process.
func inOwnProcess(t *testing.T, procs int) bool {
	const mark = "ARK_TEST_OWN_PROCESS"
	if os.Getenv(mark) != "" {
		return true
	}
	child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), mark+"=1", fmt.Sprint("GOMAXPROCS=", procs))
	if out, err := child.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	return false
}

func TestModestWorkTakesEveryCoreAtALowPriorityAndStrangersWaitForIt(t *testing.T) {
	if !inOwnProcess(t, runtime.NumCPU()) {
		return
	}
	usual, cores := niceness(), runtime.NumCPU()
	PutVotesFirst()
	if parallel.Cores() != cores || runtime.GOMAXPROCS(0) <= cores {
		t.Errorf("%d cores count as %d, with %d processors", cores, parallel.Cores(), runtime.GOMAXPROCS(0))
	}
	var begun sync.WaitGroup
	begun.Add(cores)
	finish, gaveWay := make(chan struct{}), make(chan struct{})
	go parallel.Modestly(cores, true, func(int) {
		if got, want := niceness(), min(usual+nicer, 19); got != want {
			t.Errorf("modest work has niceness %d, want %d", got, want)
		}
		begun.Done()
		<-finish
	})
	begun.Wait()
	if niceness() != usual {
		t.Error("other work has been lowered too")
	}
	go func() {
		parallel.GiveWay(1)
		close(gaveWay)
	}()
	select {
	case <-gaveWay:
		t.Error("a stranger went on while every core was busy")
	case <-time.After(50 * time.Millisecond):
	}
	close(finish)
	<-gaveWay
}

func TestAProcessWithAPartOfItsCoresStaysWithinThem(t *testing.T) {
	if runtime.NumCPU() == 1 || !inOwnProcess(t, 1) {
		return
	}
	PutVotesFirst()
	if procs := runtime.GOMAXPROCS(0); procs != 1 || parallel.Cores() != 1 {
		t.Errorf("it has %d processors, and counts %d cores", procs, parallel.Cores())
	}
}
