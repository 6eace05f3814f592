package node

import (
	"container/heap"
	"time"

	"github.com/ark-registry/ark/internal/core/agree"
)

type timer struct {
	at   time.Duration
	slot *slot
}

// timers is a heap. A timer is never moved or removed: waking a slot needlessly does no harm, and costs less.
type timers []timer

func (t timers) Len() int           { return len(t) }
func (t timers) Less(i, j int) bool { return t[i].at < t[j].at }
func (t timers) Swap(i, j int)      { t[i], t[j] = t[j], t[i] }
func (t *timers) Push(x any)        { *t = append(*t, x.(timer)) }
func (t *timers) Pop() any {
	last := (*t)[len(*t)-1]
	(*t)[len(*t)-1], *t = timer{}, (*t)[:len(*t)-1]
	return last
}

// setTimer sees to it that a slot wakes by then.
func (n *Node) setTimer(s *slot, at time.Duration) {
	if at = max(at, n.now+1); at < s.wake {
		s.wake = at
		heap.Push(&n.timers, timer{at, s})
	}
}

// runTimers wakes the slots that are due.
func (n *Node) runTimers() {
	for len(n.timers) > 0 && n.timers[0].at <= n.now {
		if t := heap.Pop(&n.timers).(timer); t.at == t.slot.wake && !t.slot.gone {
			t.slot.wake = agree.Never
			n.expire(t.slot)
		}
	}
}
