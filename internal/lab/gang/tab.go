package gang

import (
	"sync"
	"time"

	"github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/internal/lab/liar"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
)

// A tab holds the member's bundles of junk that lack a receipt from some holder. A liar that sends by the clock overruns a lane that is
// served slowly, each holder then drops other bundles, and little becomes due. One that sends by its tab wastes nothing.
type tab struct {
	mu   sync.Mutex
	open map[wire.BundleKey]owed
}

type owed struct {
	by    roster.Set
	cost  int
	since time.Time
}

func keepTab(p *player) *tab {
	t := &tab{open: map[wire.BundleKey]owed{}}
	p.Learn(liar.Trick{In: func(_ *liar.Conn, m wire.Message) wire.Message {
		if reports, ok := m.(*wire.Reports); ok {
			t.mu.Lock()
			defer t.mu.Unlock()
			for _, r := range reports.Reports {
				for _, receipt := range r.Receipts {
					if o, open := t.open[receipt.Bundle]; open {
						o.by = o.by.Without(r.Seat())
						t.open[receipt.Bundle] = o
					}
				}
			}
		}
		return m
	}})
	return t
}

func (t *tab) add(b *wire.Bundle, holders roster.Set) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.open[b.Key()] = owed{holders, b.Cost(), time.Now()}
}

// hasRoom reports whether every holder's queue for the lane is short of what it can take.
func (t *tab) hasRoom(rate int) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	cost := 0
	for key, o := range t.open {
		if o.by == 0 || time.Since(o.since) > core.Places {
			delete(t.open, key)
		} else {
			cost += o.cost
		}
	}
	return cost < world.AmountIn(core.LaneQueue/2, rate)
}
