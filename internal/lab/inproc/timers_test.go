package inproc

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// Clients and servers often set timers that are already due. On a simulated clock, that crashes the race detector of Go 1.26
// unless the test is run by .ci/race. A simulated cluster crashes it only now and then, and this test nearly every time.
func TestManyGoroutinesMayFireSimulatedTimersAtOnce(t *testing.T) {
	synctest.Test(t, func(*testing.T) {
		var all sync.WaitGroup
		for range 64 {
			all.Go(func() {
				for range 500 {
					<-time.After(0)
					fired := make(chan struct{})
					time.AfterFunc(0, func() { close(fired) })
					<-fired
				}
			})
		}
		all.Wait()
	})
}
