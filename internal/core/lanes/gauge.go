package lanes

import "time"

// A gauge measures a queueing delay, as the difference between how long a round trip now takes and the least that it
// has taken.
type gauge struct {
	distance time.Duration    // the shortest round trip, which is taken to have met no queue
	took     [2]time.Duration // the last two times. A queue delays both, and a lost packet seldom does.
	readAt   time.Duration
}

// The distance rises by one part in drift of the time that passes. Otherwise a route that has grown longer would pass for a queue for ever.
const drift = 400

func (g *gauge) add(now, took time.Duration) {
	if g.readAt == 0 {
		g.distance = took
	}
	g.distance = min(g.distance+(now-g.readAt)/drift, took)
	g.took, g.readAt = [2]time.Duration{g.took[1], took}, now
}

func (g *gauge) queue() time.Duration { return max(min(g.took[0], g.took[1])-g.distance, 0) }

// Queue returns how long this seat's bundles have lately waited on their way to nine receipts. One that was last seen long
// ago has probably drained.
func (l *Lanes) Queue() time.Duration {
	if l.session.Now > l.ninth.readAt+l.session.Patience {
		return 0
	}
	return l.ninth.queue()
}

// beyondEarth returns by how much nine receipts take longer, with no queue, than FetchAfter. The timers assume that no
// round trip is longer than that, so on slower links they are extended by this much.
func (l *Lanes) beyondEarth() time.Duration { return max(l.ninth.distance-l.session.FetchAfter, 0) }

// Carriage returns how long nine receipts for one of this seat's bundles may take while all is well.
func (l *Lanes) Carriage() time.Duration {
	return l.session.FetchAfter + l.beyondEarth() + l.session.QueueAim
}
