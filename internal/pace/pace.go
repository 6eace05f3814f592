// Package pace groups a stream of requests: one that comes alone leaves at once, and under load they gather and leave
// together.
package pace

import (
	"context"
	"time"
)

const (
	// The pause after a group grows with its size, so above 500 requests a second it settles at the longest.
	pausePerRequest = 2 * time.Millisecond
	longestPause    = 25 * time.Millisecond
	// tick is how often a step runs while it has timeouts to watch.
	tick = 20 * time.Millisecond
)

// A Loop runs one step over and over, as long as there is work.
type Loop chan struct{}

// New returns an idle Loop.
func New() Loop { return make(Loop, 1) }

// Wake asks for a step. It never blocks.
func (l Loop) Wake() {
	select {
	case l <- struct{}{}:
	default:
	}
}

// After returns the pause that should follow a group of sent requests. The pause is at least least, but never above
// longestPause.
func After(sent int, least time.Duration) time.Duration {
	if sent == 0 {
		return 0
	}
	return min(max(time.Duration(sent)*pausePerRequest, least), longestPause)
}

// Run calls step until ctx ends. A step returns how long the next must wait, and whether it needs to run again unasked.
func (l Loop) Run(ctx context.Context, step func(now time.Time) (pause time.Duration, again bool)) {
	timer := time.NewTimer(tick)
	defer timer.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-l:
		case <-timer.C:
		}
		now := time.Now()
		pause, again := step(now)
		time.Sleep(pause - time.Since(now))
		timer.Stop()
		if again {
			timer.Reset(tick)
		}
	}
}

// Sleep waits for d, or until ctx ends. It reports whether ctx is still live.
func Sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}
