package report

import (
	"fmt"
	"strings"
	"sync/atomic"
	"time"
)

// A Recorder counts operations as they happen. It is safe for concurrent use. Times are since the first phase began.
type Recorder struct {
	phases, seconds [][classes]cell
}

type cell struct {
	offered, refused, completions atomic.Int64
	latencies                     Histogram
}

// NewRecorder has room for operations that end within longest.
func NewRecorder(phases int, longest time.Duration) *Recorder {
	return &Recorder{make([][classes]cell, phases), make([][classes]cell, longest/time.Second+1)}
}

// A Ticket stands for an operation that has been offered. It is unresolved until it is completed or refused.
type Ticket struct {
	Class Class
	Phase int
	Due   time.Duration
}

func (r *Recorder) second(at time.Duration) *[classes]cell {
	return &r.seconds[min(int(at/time.Second), len(r.seconds)-1)]
}

func (r *Recorder) cells(t Ticket) [2]*cell {
	return [2]*cell{&r.phases[t.Phase][t.Class], &r.second(t.Due)[t.Class]}
}

// Offer counts an operation as scheduled.
func (r *Recorder) Offer(t Ticket) {
	for _, c := range r.cells(t) {
		c.offered.Add(1)
	}
}

// Move puts an offered operation in another class.
func (r *Recorder) Move(t Ticket, to Class) Ticket {
	for _, c := range r.cells(t) {
		c.offered.Add(-1)
	}
	t.Class = to
	r.Offer(t)
	return t
}

// Complete counts a verified outcome.
func (r *Recorder) Complete(t Ticket, now time.Duration) {
	for _, c := range r.cells(t) {
		c.latencies.Add(now - t.Due)
	}
	r.second(now)[t.Class].completions.Add(1)
}

// Refuse counts a refusal that the client has stopped retrying.
func (r *Recorder) Refuse(t Ticket) {
	for _, c := range r.cells(t) {
		c.refused.Add(1)
	}
}

func period(cells *[classes]cell) (p Period) {
	for class := range classes {
		c, s := &cells[class], Stats{}
		if s.Offered, s.Refused = c.offered.Load(), c.refused.Load(); s.Offered > 0 {
			s.Histogram = &c.latencies
		}
		p.Of(class).merge(&s)
		if n := c.completions.Load(); n > 0 {
			p.Completions.Add(Counts{class.String(): uint64(n)})
		}
	}
	return p
}

// Periods returns what has been counted, by phase and by second.
func (r *Recorder) Periods() (phases, series []Period) {
	for i := range r.phases {
		phases = append(phases, period(&r.phases[i]))
	}
	busy := 0
	for i := range r.seconds {
		series = append(series, period(&r.seconds[i]))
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
	p := period(r.second(at))
	var line strings.Builder
	for c := range classes {
		if s := p.Of(c); s.Offered > 0 {
			fmt.Fprintf(&line, "  %v %d/%d p99 %.0f ms", c, s.Completed, s.Offered, s.P99)
		}
	}
	return line.String()
}
