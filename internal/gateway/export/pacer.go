package export

import (
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"time"
)

const (
	// timePerRecord is how long an included name waits for each record that its last change has altered in other names, and for each of
	// those names. A change of one address for 100,000 customers is followed by a wait of five minutes.
	timePerRecord = time.Millisecond
	// maxWait bounds that wait.
	maxWait = time.Hour
	// sampled is how many of a change's names are parsed to estimate its records.
	sampled = 16
)

// A Pacer keeps one included name from filling every increment. A write of 4 KiB can change a hundred records in each of a million names,
// and every other owner's change would wait behind those. So a name's first change goes out at once, and its next waits in proportion.
// The zero Pacer is ready for use, by one goroutine.
type Pacer struct {
	due map[string]time.Time // of each name that has to wait
}

// Next returns the snapshot of some pages that is to follow the last one. Call Sent if it is published.
func (p *Pacer) Next(x *Index, last Snapshot, pages []uint64, now time.Time) Snapshot {
	maps.DeleteFunc(p.due, func(_ string, due time.Time) bool { return !now.Before(due) })
	next := Snapshot{Pages: pages, Held: map[string]uint64{}}
	x.mu.RLock()
	defer x.mu.RUnlock()
	for name := range p.due {
		if t := x.timelines[name]; t != nil && t.lent(last) != t.at(pages).version {
			next.Held[name] = t.lent(last)
		}
	}
	return next
}

// Sent starts the wait of each name whose change the next snapshot has passed on.
func (p *Pacer) Sent(ctx context.Context, x *Index, last, next Snapshot, now time.Time) error {
	if p.due == nil {
		p.due = map[string]time.Time{}
	}
	for _, r := range x.ripples(last, next) {
		// A name with few includers can do little more harm than they could by themselves.
		if len(r.reaches) <= sampled || next.Held[r.name] != 0 {
			continue
		}
		sample := make([]versioned, sampled)
		for i := range sample {
			sample[i] = r.reaches[rand.IntN(len(r.reaches))]
		}
		deleted, err := x.difference(ctx, sample, last, next)
		added, otherErr := x.difference(ctx, sample, next, last)
		if err := cmp.Or(err, otherErr); err != nil {
			return err
		}
		cost := len(r.reaches) * (sampled + len(deleted) + len(added)) / sampled
		p.due[r.name] = now.Add(min(time.Duration(cost)*timePerRecord, maxWait))
	}
	return nil
}
