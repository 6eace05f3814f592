package pace

import (
	"math"
	"sync"
	"time"
)

// A Ramp says how many requests of a long list may be under way, judging by the rate at which they are being answered.
// If thousands were queued for a slow link, they would all time out there, and their retries would fill it again. It is
// safe for concurrent use.
type Ramp struct {
	First int           // how many, before any has been answered
	Queue time.Duration // how long a request may have to wait behind the others

	mu   sync.Mutex
	rate float64 // the answers of about the last second
	at   time.Time
}

// Answered counts an answer.
func (r *Ramp) Answered() { r.add(1) }

// Room returns how many requests may be under way.
func (r *Ramp) Room() int { return r.First + int(r.add(0)*r.Queue.Seconds()) }

func (r *Ramp) add(answers float64) (rate float64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Now()
	r.rate, r.at = r.rate*math.Exp(-now.Sub(r.at).Seconds())+answers, now
	return r.rate
}
