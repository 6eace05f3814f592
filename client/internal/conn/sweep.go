package conn

import (
	"math/rand/v2"
	"sync/atomic"
	"time"
)

const (
	// sweepAfter is how long a program must go on reading before it asks every seat for changes of roster. One that
	// reads once and exits is spared those handshakes, whose news would come too late for it.
	sweepAfter = time.Second
	// sweepPause is the time between two seats of a sweep, which spreads the handshakes of a crowd that starts
	// together. Thirteen seats take five seconds.
	sweepPause = 400 * time.Millisecond
)

// A sweep asks every seat once for changes of roster. If most seats' keys are retired, askAround alone would take
// minutes to reach the one honest seat.
type sweep struct {
	firstRead atomic.Pointer[time.Time]
	begun     atomic.Bool
}

// NoteRead must be told of each lookup that the program makes, and begins the sweep if it goes on making them. The lookups that a write
// needs do not count, since a rush of claimants has no handshakes to spare.
func (p *Pool) NoteRead() {
	if p.sweep.begun.Load() {
		return
	}
	p.sweep.firstRead.CompareAndSwap(nil, new(time.Now()))
	if time.Since(*p.sweep.firstRead.Load()) < sweepAfter || p.sweep.begun.Swap(true) {
		return
	}
	seats := p.Shards[0].Operators
	for turn, seat := range rand.Perm(len(seats)) {
		p.Spawn(func() {
			if p.Sleep(p.Ctx, time.Duration(turn)*sweepPause) != nil {
				return
			}
			if open, _ := seats[seat].State(); open == nil { // Every connection begins by asking.
				_ = seats[seat].askForNews(p.Ctx)
			}
		})
	}
}
