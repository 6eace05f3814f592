package desk

import (
	"time"

	"github.com/ark-registry/ark/internal/core/lanes"
	"github.com/ark-registry/ark/internal/net/wire"
)

// The window goes by nine answers, and liars can give four of those while the slowest honest operators fall ever further behind.
// Only a certificate cannot be faked. But a mob can make claims of its own that are slow to get one, so that sign must count against
// nobody else: each source whose claims are late is limited in how many it has in flight, and the others are not.
const (
	// lateAfter is when a bundled claim that has no rival is late. A lost packet does not make it so.
	lateAfter = 900 * time.Millisecond
	// leastFlight is how many claims a source may always have in flight, and how many must be late for it to be limited.
	leastFlight = 12
	// limitLasts is how long after its last late claim a source is limited.
	limitLasts = 2500 * time.Millisecond
)

// flights is the clients' claims that this seat has queued or bundled, and that are undecided.
type flights struct {
	of       map[Source]*flight
	departed []*ticket // those that have been bundled and are not yet due, oldest first
	limits   []*flight // those that have a limit
}

// A flight is one source's.
type flight struct {
	source      Source
	count, late int
	limit       float64 // 0 for none. Each late claim takes one off, and four prompt ones add one
	lateAt      time.Duration
}

func (fs *flights) full(source Source) bool {
	if len(fs.limits) == 0 {
		return false
	}
	f := fs.of[source]
	return f != nil && f.limit != 0 && float64(f.count) >= f.limit
}

// board counts a ticket that is being queued.
func (fs *flights) board(t *ticket) {
	if t.flight != nil || t.client == nil || lanes.ClassOf(t.record) != lanes.Claims {
		return
	}
	t.flight = fs.of[t.source]
	if t.flight == nil {
		if fs.of == nil {
			fs.of = map[Source]*flight{}
		}
		t.flight = &flight{source: t.source}
		fs.of[t.source] = t.flight
	}
	t.flight.count++
}

// depart notes that a ticket's record is being bundled.
func (fs *flights) depart(t *ticket, now time.Duration) {
	if t.flight != nil && t.bundledAt == 0 {
		t.bundledAt = now
		fs.departed = append(fs.departed, t)
	}
}

// land stops counting a ticket.
func (fs *flights) land(t *ticket, now time.Duration) {
	f := t.flight
	if f == nil {
		return
	}
	t.flight = nil
	f.count--
	switch {
	case t.late:
		f.late--
	case f.limit != 0 && t.bundledAt != 0 && now < t.bundledAt+lateAfter:
		f.limit += 0.25
	}
	fs.tidy(f)
}

func (fs *flights) tidy(f *flight) {
	if f.count == 0 && f.limit == 0 {
		delete(fs.of, f.source)
	}
}

// reviewFlights limits the sources whose claims have become late, and frees those that have had none for a while.
func (d *Desk) reviewFlights() {
	fs := &d.flights
	for len(fs.departed) > 0 && d.Now >= fs.departed[0].bundledAt+lateAfter {
		t := fs.departed[0]
		fs.departed[0], fs.departed = nil, fs.departed[1:]
		switch {
		case t.flight == nil:
		case d.Slots.Standing(t.record).Contested: // liars can drag a race out
			fs.land(t, d.Now)
		default:
			t.late = true
			fs.noteLate(t.flight, d.Now)
		}
	}
	kept := fs.limits[:0]
	for _, f := range fs.limits {
		if f.late < leastFlight && d.Now >= f.lateAt+limitLasts {
			f.limit = 0
			fs.tidy(f)
		} else {
			kept = append(kept, f)
		}
	}
	clear(fs.limits[len(kept):])
	fs.limits = kept
}

func (fs *flights) noteLate(f *flight, now time.Duration) {
	f.late, f.lateAt = f.late+1, now
	switch {
	case f.limit != 0:
		f.limit = max(leastFlight, f.limit-1)
	case f.late >= max(leastFlight, f.count/8):
		f.limit = float64(max(leastFlight, f.count-f.late))
		fs.limits = append(fs.limits, f)
	}
}

// ground deals with a claim whose source has all that it may in flight. One that had the lead has given its name away, so it waits.
func (d *Desk) ground(t *ticket) {
	if t.led() && d.Now < t.ripeAt+d.Ripeness.Patience(d.Rules())-overdueAfter {
		d.wakeBy(t, d.Now+d.Jitter(backupAfter/3))
	} else {
		d.turnAway(t, wire.Overloaded)
	}
}
