package bulk

import (
	"sync/atomic"
	"time"

	"github.com/ark-registry/ark/internal/pace"
)

// A throttle begins rows no faster than the link carries them.
type throttle struct {
	ramp pace.Ramp
	head chan struct{} // holds a value while a row is the next to begin
	open atomic.Int64  // the rows that are under way
}

func newThrottle() *throttle {
	return &throttle{ramp: pace.Ramp{First: 256, Queue: 4 * time.Second}, head: make(chan struct{}, 1)}
}

// enter waits until there is room for a row, or it need not wait.
func (t *throttle) enter(needNotWait func() bool) {
	t.head <- struct{}{}
	for int(t.open.Load()) >= t.ramp.Room() && !needNotWait() {
		time.Sleep(5 * time.Millisecond)
	}
	t.open.Add(1)
	<-t.head
}

func (t *throttle) leave() {
	t.open.Add(-1)
	t.ramp.Answered()
}
