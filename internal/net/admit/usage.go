package admit

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// usageHalfLife is about how long a Gate remembers a source that has left, so that leaving gains little.
const usageHalfLife = 2 * time.Second

// A Usage is how much of the budgets that all share a source has lately had, counted as the time that they took to earn it. If sources
// took turns by requests, a few dozen with costly ones would keep everybody else waiting. So whoever has had least goes first.
type Usage struct {
	// level is the bits of a float64: the half-life, counted from 1970, in which the usage will have decayed to a nanosecond. Levels
	// can be compared without regard to when each was last changed.
	level atomic.Uint64
}

// Add notes that the source has had some more.
func (u *Usage) Add(cost time.Duration) {
	now := float64(time.Now().UnixNano()) / float64(usageHalfLife)
	for {
		old := u.level.Load()
		left := min(math.Exp2(math.Float64frombits(old)-now), float64(time.Hour)) // The clock may have been set back.
		if u.level.CompareAndSwap(old, math.Float64bits(now+math.Log2(left+float64(max(cost, time.Microsecond))))) {
			return
		}
	}
}

// Compare orders two usages, the lesser first.
func (u *Usage) Compare(other *Usage) int {
	return cmp.Compare(math.Float64frombits(u.level.Load()), math.Float64frombits(other.level.Load()))
}

// A Turnstile is a budget that all sources share, and wait for in the order of their Usage. It earns a second each second, and saves up
// one at most. The zero Turnstile is ready for use.
type Turnstile struct {
	mu      sync.Mutex
	spent   time.Time // all that was earned until then
	waiting []*passage
	timer   *time.Timer
}

type passage struct {
	source *Source
	cost   func() time.Duration
	open   chan struct{}
}

// Pass waits until a source may spend some time of the budget, or ctx ends. The cost may change while it waits.
func (t *Turnstile) Pass(ctx context.Context, source *Source, cost func() time.Duration) error {
	p := &passage{source, cost, make(chan struct{})}
	t.change(func() { t.waiting = append(t.waiting, p) })
	select {
	case <-p.open:
		return nil
	case <-ctx.Done():
		t.change(func() { t.remove(p) })
		return ctx.Err()
	}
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
		cost := next.cost()
		if wait := time.Until(t.spent.Add(min(cost, time.Second))); wait > 0 {
			t.timer = time.AfterFunc(wait, func() { t.change(func() {}) })
			return
		}
		t.spent = t.spent.Add(cost)
		next.source.Usage.Add(cost)
		t.remove(next)
		close(next.open)
	}
}
