package report

import (
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"github.com/ark-registry/ark/internal/lab/workload"
	"github.com/ark-registry/ark/roster"
)

// A Recorder counts operations as they happen. It is safe for concurrent use. Times are since the first phase began.
type Recorder struct {
	// An operation is counted in one row of its phase. The phase's totals are added up only when they are asked for.
	phases  [][workload.Operators]bySort
	seconds []row
	leaving []Histogram // by phase

	delayed   roster.Set // cities
	undelayed []row      // the seconds again, without those cities; nil if there are none

	shards [][]row // the phases again, by shard; nil if the registry has only one
}

type bySort struct{ resident, oneShot row }

type row [classes]cell

type cell struct {
	offered, refused, completions atomic.Int64
	latencies                     Histogram
}

// NewRecorder has room for operations that end within longest.
func NewRecorder(phases int, longest time.Duration) *Recorder {
	return &Recorder{phases: make([][workload.Operators]bySort, phases), seconds: make([]row, longest/time.Second+1), leaving: make([]Histogram, phases)}
}

// SetDelayed names the cities that Span.Undelayed leaves out. It must be called before anything is counted.
func (r *Recorder) SetDelayed(cities roster.Set) {
	if cities != 0 {
		r.delayed, r.undelayed = cities, make([]row, len(r.seconds))
	}
}

// SetShards says how many shards the registry has. It must be called before anything is counted.
func (r *Recorder) SetShards(shards int) {
	if shards == 1 {
		return
	}
	for range r.phases {
		r.shards = append(r.shards, make([]row, shards))
	}
}

// A Ticket stands for an operation that has been offered. It is unresolved until it is completed or refused.
type Ticket struct {
	Class   Class
	Phase   int
	Due     time.Duration
	City    int
	Shard   int  // of its name
	OneShot bool // its client connected for this one operation
	Victim  bool // it is a lookup or an update of a name that the liars try to freeze
}

func (r *Recorder) second(at time.Duration) int { return min(int(at/time.Second), len(r.seconds)-1) }

// inSeconds adds to a list the rows that hold what happens in a city at a time.
func (r *Recorder) inSeconds(rows []*row, city int, at time.Duration) []*row {
	rows = append(rows, &r.seconds[r.second(at)])
	if r.undelayed != nil && !r.delayed.Has(city) {
		rows = append(rows, &r.undelayed[r.second(at)])
	}
	return rows
}

// count applies a change to every cell that holds the ticket's operation.
func (r *Recorder) count(t Ticket, change func(*cell)) {
	inPhase := &r.phases[t.Phase][t.City].resident
	if t.OneShot {
		inPhase = &r.phases[t.Phase][t.City].oneShot
	}
	rows := append(make([]*row, 0, 4), inPhase)
	if r.shards != nil {
		rows = append(rows, &r.shards[t.Phase][t.Shard])
	}
	for _, row := range r.inSeconds(rows, t.City, t.Due) {
		change(&row[t.Class])
		switch {
		case t.Victim && t.Class == Lookup:
			change(&row[VictimLookup])
		case t.Victim && t.Class == Update:
			change(&row[VictimUpdate])
		}
	}
}

// Offer counts an operation as scheduled.
func (r *Recorder) Offer(t Ticket) { r.count(t, func(c *cell) { c.offered.Add(1) }) }

// Move puts an offered operation in another class.
func (r *Recorder) Move(t Ticket, to Class) Ticket {
	r.count(t, func(c *cell) { c.offered.Add(-1) })
	t.Class = to
	r.Offer(t)
	return t
}

// Complete counts a verified outcome.
func (r *Recorder) Complete(t Ticket, now time.Duration) {
	r.count(t, func(c *cell) { c.latencies.Add(now - t.Due) })
	for _, row := range r.inSeconds(make([]*row, 0, 2), t.City, now) {
		row[t.Class].completions.Add(1)
	}
}

// Leave counts a claim that has been sent to its first seat.
func (r *Recorder) Leave(t Ticket, now time.Duration) { r.leaving[t.Phase].Add(now - t.Due) }

// Leaving returns what Leave has counted, by phase.
func (r *Recorder) Leaving() (phases []Stats) {
	for i := range r.leaving {
		phases = append(phases, Stats{Offered: r.leaving[i].Count(), Histogram: &r.leaving[i]})
	}
	return phases
}

// Refuse counts a refusal that the client has stopped retrying.
func (r *Recorder) Refuse(t Ticket) { r.count(t, func(c *cell) { c.refused.Add(1) }) }

func period(cells *row) (p Period) {
	for class := range classes {
		c, s := &cells[class], Stats{}
		s.Offered, s.Refused = c.offered.Load(), c.refused.Load()
		if s.Offered > 0 {
			s.Histogram = &c.latencies
		}
		p.Of(class).merge(&s)
		if n := c.completions.Load(); n > 0 {
			p.Completions.Add(Counts{class.String(): uint64(n)})
		}
	}
	return p
}

func (r *Recorder) phase(cities *[workload.Operators]bySort) Phase {
	p := Phase{Cities: make([]Period, len(cities))}
	if r.delayed != 0 {
		p.Undelayed = new(Period)
	}
	for city := range cities {
		resident, oneShot := period(&cities[city].resident), period(&cities[city].oneShot)
		p.OneShot.merge(&oneShot)
		p.Cities[city].merge(&resident)
		p.Cities[city].merge(&oneShot)
		p.Period.merge(&p.Cities[city])
		if p.Undelayed != nil && !r.delayed.Has(city) {
			p.Undelayed.merge(&p.Cities[city])
		}
	}
	return p
}

// Periods returns what has been counted, by phase and by second.
func (r *Recorder) Periods() (phases []Phase, series []Span) {
	for i := range r.phases {
		phases = append(phases, r.phase(&r.phases[i]))
	}
	for i, shards := range r.shards {
		for shard := range shards {
			phases[i].Shards = append(phases[i].Shards, period(&shards[shard]))
		}
	}
	busy := 0
	for i := range r.seconds {
		series = append(series, Span{Period: period(&r.seconds[i])})
		if r.undelayed != nil {
			series[i].Undelayed = new(period(&r.undelayed[i]))
		}
		for c := range classes {
			if p := &series[i]; p.Of(c).Offered > 0 || p.Completions != nil {
				busy = i + 1
			}
		}
	}
	return phases, series[:busy]
}

// Progress describes, in one line, the operations scheduled in the second that holds at.
func (r *Recorder) Progress(at time.Duration) string {
	p := period(&r.seconds[r.second(at)])
	var line strings.Builder
	for c := range VictimUpdate {
		if s := p.Of(c); s.Offered > 0 {
			fmt.Fprintf(&line, "  %v %d/%d p99 %.0f ms", c, s.Completed, s.Offered, s.P99)
		}
	}
	return line.String()
}
