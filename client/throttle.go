package client

import (
	"math/rand/v2"
	"time"
)

const (
	throttleEvery = 200 * time.Millisecond
	// fewWrites in that time are never held back: they are no burden, and each should get its own answer.
	fewWrites = 20
)

// A throttle keeps back a share of the writes while the operators refuse many. Even a refusal costs each of them a tenth of
// a write, so a crowd that retries could otherwise take all their time.
type throttle struct {
	share         float64
	sent, refused int
	since         time.Time
}

// holdsBack reports whether to refuse a write without sending it.
func (t *throttle) holdsBack(now time.Time) bool {
	if elapsed := now.Sub(t.since); elapsed >= throttleEvery {
		passing := 1 - t.share
		if t.sent > fewWrites && 3*t.refused > t.sent {
			passing *= 0.85
		} else {
			passing += 0.06 * float64(elapsed) / float64(throttleEvery)
		}
		*t = throttle{share: max(0, 1-passing), since: now}
	}
	if t.share > 0 && rand.Float64() < t.share {
		return true
	}
	t.sent++
	return false
}
