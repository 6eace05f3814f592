package world

import "time"

// Timers is a heap of things to wake. A timer is never moved or removed: waking something needlessly does no harm, and
// costs less.
type Timers[T any] struct{ heap []timer[T] }

type timer[T any] struct {
	at   time.Duration
	what T
}

// Set adds a timer.
func (t *Timers[T]) Set(at time.Duration, what T) {
	t.heap = append(t.heap, timer[T]{at, what})
	for i := len(t.heap) - 1; i > 0 && t.heap[i].at < t.heap[(i-1)/2].at; i = (i - 1) / 2 {
		t.heap[i], t.heap[(i-1)/2] = t.heap[(i-1)/2], t.heap[i]
	}
}

// Next returns when the earliest timer is due, or Never.
func (t *Timers[T]) Next() time.Duration {
	if len(t.heap) == 0 {
		return Never
	}
	return t.heap[0].at
}

// Run removes the timers that are due, earliest first, and calls wake for each. That may set timers for later than now.
func (t *Timers[T]) Run(now time.Duration, wake func(at time.Duration, what T)) {
	for t.Next() <= now {
		due := t.pop()
		wake(due.at, due.what)
	}
}

func (t *Timers[T]) pop() timer[T] {
	top, last := t.heap[0], len(t.heap)-1
	t.heap[0], t.heap[last] = t.heap[last], timer[T]{}
	t.heap = t.heap[:last]
	for i, child := 0, 1; child < last; i, child = child, 2*child+1 {
		if child+1 < last && t.heap[child+1].at < t.heap[child].at {
			child++
		}
		if t.heap[i].at <= t.heap[child].at {
			break
		}
		t.heap[i], t.heap[child] = t.heap[child], t.heap[i]
	}
	return top
}
