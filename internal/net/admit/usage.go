package admit

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// usageHalfLife is how fast a Usage decays. A Gate remembers a source for about as long after it has left, so a source
// gains little by reconnecting.
const usageHalfLife = 2 * time.Second

// started is the origin from which Usage counts time, by the monotonic clock. With the wall clock, a step backwards
// would make the sources from before the step seem the heaviest users of all, and they would never get another turn.
var started = time.Now()

// A Usage measures how much a source has lately taken of the budgets that all share, as the time that those took to
// earn it. The source with the least usage is served first. If sources simply took turns, a few dozen with costly
// requests would keep everybody else waiting.
type Usage struct {
	// level holds the bits of a float64, which says when the usage will have decayed to a nanosecond, in half-lives
	// since 1970. So two levels can be compared without first decaying both to the present.
	level atomic.Uint64
}

// Add notes that the source has had some more.
func (u *Usage) Add(cost time.Duration) { u.addAt(time.Now(), cost) }

func (u *Usage) addAt(t time.Time, cost time.Duration) {
	now := float64(started.Add(t.Sub(started)).UnixNano()) / float64(usageHalfLife)
	for {
		old := u.level.Load()
		left := math.Exp2(math.Float64frombits(old) - now)
		if u.level.CompareAndSwap(old, math.Float64bits(now+math.Log2(left+float64(max(cost, time.Microsecond))))) {
			return
		}
	}
}

// Compare orders two usages, the lesser first.
func (u *Usage) Compare(other *Usage) int {
	return cmp.Compare(math.Float64frombits(u.level.Load()), math.Float64frombits(other.level.Load()))
}

// A Turnstile is a budget of time that all sources share. It earns one second each second, and saves up one at most.
// Sources that wait for it are served in the order of their Usage, the least first. The zero Turnstile is ready for
// use.
type Turnstile struct {
	mu      sync.Mutex
	spent   time.Time // what was earned up to this time has been spent
	waiting []*passage
	timer   *time.Timer
}

type passage struct {
	source *Source
	cost   time.Duration
	ended  chan error
}

// Pass waits until a source may spend cost from the budget, or ctx ends. At most room callers may wait. If there would
// be more, the one that would be served last gets an error at once.
func (t *Turnstile) Pass(ctx context.Context, source *Source, cost time.Duration, room int) error {
	p := &passage{source, cost, make(chan error, 1)}
	t.change(func() {
		if t.waiting = append(t.waiting, p); len(t.waiting) > room {
			t.turnAwayLast()
		}
	})
	select {
	case err := <-p.ended:
		return err
	case <-ctx.Done():
		t.change(func() { t.remove(p) })
		return ctx.Err()
	}
}

var errNoRoom = errors.New("too many are waiting")

// turnAwayLast fails one waiting call: the newest of the source that has the most waiting. Between equal sources, it
// takes the one with the higher Usage.
func (t *Turnstile) turnAwayLast() {
	last, counts := t.waiting[0], map[*Source]int{}
	for _, p := range t.waiting {
		if counts[p.source]++; cmp.Or(counts[p.source]-counts[last.source], p.source.Usage.Compare(&last.source.Usage)) >= 0 {
			last = p
		}
	}
	last.source.Usage.Add(last.cost) // Otherwise a source that keeps asking would look like a newcomer until its first turn.
	t.remove(last)
	last.ended <- errNoRoom
}

// Drain spends all that has been saved up.
func (t *Turnstile) Drain() {
	t.change(func() {
		if now := time.Now(); t.spent.Before(now) {
			t.spent = now
		}
	})
}

func (t *Turnstile) remove(p *passage) {
	t.waiting = slices.DeleteFunc(t.waiting, func(other *passage) bool { return other == p })
}

// change calls edit under the lock, and lets through all that the budget has room for.
func (t *Turnstile) change(edit func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if edit(); t.timer != nil {
		t.timer.Stop()
	}
	if whole := time.Now().Add(-time.Second); t.spent.Before(whole) {
		t.spent = whole
	}
	for len(t.waiting) > 0 {
		next := slices.MinFunc(t.waiting, func(a, b *passage) int { return a.source.Usage.Compare(&b.source.Usage) })
		if wait := time.Until(t.spent.Add(min(next.cost, time.Second))); wait > 0 {
			t.timer = time.AfterFunc(wait, func() { t.change(func() {}) })
			return
		}
		t.spent = t.spent.Add(next.cost)
		next.source.Usage.Add(next.cost)
		t.remove(next)
		next.ended <- nil
	}
}
