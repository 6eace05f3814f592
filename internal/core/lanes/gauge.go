package lanes

import (
	"cmp"
	"slices"
	"time"

	"github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/roster"
)

// A gauge tells a queue from mere lateness. Distance and lying leaders make claims late although nothing waits anywhere, and to refuse
// claims then would help nobody. A receipt for one of this seat's bundles has waited for the peer's link, road, processor and disk, and
// for no leader. So a peer's queue is how much longer its receipts take than they can, much as in TCP Vegas (Brakmo and Peterson, 1995).
type gauge struct {
	peers  [roster.MaxSeats]delays
	voting time.Duration // how long the votes on the last block took

	reading
	readAt time.Duration
}

// A reading is how the operators stand, as far as a quorum needs them. Liars can make either time shorter by being quick, but neither longer
// than some honest operator's.
type reading struct {
	queue    time.Duration
	distance time.Duration // how long nine receipts take with no queue
	own      time.Duration // the queue that most receipts meet, and which is therefore likely to be at this seat
}

// delays holds how long one peer's receipts take.
type delays struct {
	least  time.Duration
	recent []sample // oldest first
}

type sample struct{ at, took time.Duration }

const (
	// The least of a peer's delays rises by one part in leastDrift of the time that passes. Otherwise a route that has grown longer
	// would pass for a queue for ever.
	leastDrift = 100
	// The quickest receipt of sampleSpan counts. A queue delays them all, and a lost packet only some.
	sampleSpan = 200 * time.Millisecond
)

func (d *delays) add(now, took time.Duration) {
	if len(d.recent) == 0 {
		d.least = took
	} else {
		d.least = min(d.least+(now-d.heardAt())/leastDrift, took)
	}
	d.recent = append(slices.DeleteFunc(d.recent, func(s sample) bool { return s.at < now-sampleSpan }), sample{now, took})
}

func (d *delays) heardAt() time.Duration { return d.recent[len(d.recent)-1].at }

func (d *delays) queue() time.Duration {
	quickest := slices.MinFunc(d.recent, func(a, b sample) int { return cmp.Compare(a.took, b.took) })
	return max(quickest.took-d.least, 0)
}

// hear takes the time that a peer's receipt has taken.
func (g *gauge) hear(t *world.Term, peer int, took time.Duration) {
	g.peers[peer].add(t.Now, took)
	queues, distances := make([]time.Duration, 0, roster.MaxSeats), make([]time.Duration, 0, roster.MaxSeats)
	for seat := range int(t.Size) {
		if d := &g.peers[seat]; len(d.recent) > 0 && t.Now < d.heardAt()+t.Patience {
			queues, distances = append(queues, d.queue()), append(distances, d.least)
		}
	}
	if len(queues) < t.Size.Quorum() {
		return
	}
	slices.Sort(queues)
	slices.Sort(distances)
	// Liars can hide a slow operator by giving their receipts at once, and still leave the votes to it. One liar can as easily pose as
	// that operator. So the longest queue counts only as far as the votes are slower than a lying leader can make them, by showing its blocks
	// to some operators sooner than to others.
	hidden := min(queues[len(queues)-1], g.voting-2*t.FetchAfter)
	ninth := t.Size.Quorum() - 1
	g.reading, g.readAt = reading{max(queues[ninth], hidden), distances[ninth], queues[t.Size.Liars()]}, t.Now
}

// read returns how the operators stand. A queue that was last seen long ago has probably drained, and must not hold up the next rush.
func (g *gauge) read(t *world.Term) reading {
	if t.Now > g.readAt+t.Patience {
		return reading{distance: g.distance}
	}
	return g.reading
}
