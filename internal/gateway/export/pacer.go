package export

import (
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ark-registry/ark/record"
)

const (
	// timePerRecord paces the changes of an included name. Its next change waits this long for each record that its
	// last change altered in other names, and for each of those names. So a change of one address for 100,000 customers
	// is followed by a wait of five minutes.
	timePerRecord = time.Millisecond
	// maxWait bounds how long an included name's change waits.
	maxWait = time.Hour
	// sampled is how many of a change's names are parsed to estimate its records.
	sampled = 16
)

// A Pacer keeps one included name from filling every increment. A write of 4 KiB can change a hundred records in each
// of a million names that include it, and every other owner's change would wait behind those. So a name's first change
// goes out at once, and its next one waits in proportion to the first's size. Names that wait at the same time share
// one pace, or a manager could spread its customers over many names. The zero Pacer is ready for use, by one goroutine.
type Pacer struct {
	waits map[string]wait // of each name that has to wait
}

type wait struct {
	cost int // of the name's last change, in records
	due  time.Time
}

// shares returns how long a change of each cost must wait, if all the waiting names share the pace equally. So a small
// change is not held for as long as a large one.
func (p *Pacer) shares() map[int]time.Duration {
	var costs []int
	for _, w := range p.waits {
		costs = append(costs, w.cost)
	}
	slices.Sort(costs)
	shares, ofCheaper := map[int]time.Duration{}, 0
	for i, cost := range costs {
		shares[cost] = min(time.Duration(ofCheaper+cost*(len(costs)-i))*timePerRecord, maxWait)
		ofCheaper += cost
	}
	return shares
}

// Next returns the snapshot of some pages that is to follow the last one. Call Sent if it is published.
func (p *Pacer) Next(x *Index, last Snapshot, pages []uint64, now time.Time) Snapshot {
	maps.DeleteFunc(p.waits, func(_ string, w wait) bool { return !now.Before(w.due) })
	next := Snapshot{Pages: pages, Held: map[string]uint64{}}
	x.mu.RLock()
	for name := range p.waits {
		if t := x.timelines[name]; t != nil && t.lent(last) != t.at(pages).version && !t.endsLines(t.lent(last), pages) {
			next.Held[name] = t.lent(last)
		}
	}
	x.mu.RUnlock()
	if x.holdsOthersUp(last, next) {
		clear(next.Held)
	}
	return next
}

// endsLines reports whether a name has been released after some version, and that has ended an $INCLUDE line which
// would still count with that version. Such a change is never held back, or the includers would keep name servers in a
// name that a stranger has claimed. A line ends only once, so this cannot fill the increments. The caller has the lock.
func (t *timeline) endsLines(version uint64, pages []uint64) bool {
	var before, after uint64 // the last releases up to that version, and since
	for _, s := range t.steps {
		if isRelease := s.tenure.IsZero() && s.pages <= pages[t.shard]; isRelease && s.version <= version {
			before = s.version
		} else if isRelease {
			after = s.version
		}
	}
	if after == 0 {
		return false
	}
	for includer := range t.includers {
		if line := includer.at(pages); line.includes == t && before < line.since && line.since < after {
			return true
		}
	}
	return false
}

// holdsOthersUp reports whether holding a name back in the next snapshot would delay other names' writes too. A
// snapshot with a hold takes the serial just below that of its pages. If it is only one page after a snapshot with no
// hold, that serial is taken, so it could not be published at all.
func (x *Index) holdsOthersUp(last, next Snapshot) bool {
	if len(last.Held) > 0 || len(next.Held) == 0 {
		return false
	}
	added := slices.Collect(places(last.Pages, next.Pages, forwards))
	if len(added) != 1 {
		return false
	}
	page, _ := x.page(added[0]) // Extend has just read it.
	return slices.ContainsFunc(page, func(r *record.Record) bool { return next.Held[r.Name] == 0 })
}

// Sent starts the wait of each name whose change the next snapshot has passed on.
func (p *Pacer) Sent(ctx context.Context, x *Index, last, next Snapshot, now time.Time) error {
	if p.waits == nil {
		p.waits = map[string]wait{}
	}
	costs := map[string]int{}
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
		costs[r.name] = len(r.reaches) * (sampled + len(deleted) + len(added)) / sampled
		p.waits[r.name] = wait{cost: costs[r.name]}
	}
	shares := p.shares()
	for name, cost := range costs {
		p.waits[name] = wait{cost, now.Add(shares[cost])}
	}
	return nil
}
