package order

import (
	"time"

	"github.com/ark-registry/ark/internal/core/world"
)

// blame holds what keeps an operator from blaming a leader for slowness that its successor would share. A needless
// change of view adds to the backlog, and brings the lead nearer to the liars.
type blame struct {
	// lag is how long this operator's last prepare or leave took to be stored. Had it led, its block would have
	// waited as long.
	lag time.Duration
	// unheardAt is when a report last waited while fewer than nine operators were heard from. No leader can decide
	// anything then, so its time for the report begins again afterwards.
	unheardAt time.Duration
	// deafAt is the same for fewer than five peers. The fault may then be this operator's own, so not even the
	// leader's silence counts.
	deafAt time.Duration
}

// lagsToShow and lagsToDecide are how many lags a leader is allowed at least, to show a report and to have it decided.
// A report is stored once on its way into a block, and three times on its way to a decision. The rest is margin.
const lagsToShow, lagsToDecide = 2, 6

// noteLag takes when the operator said something that has just become durable. The bound keeps one stall of the disk
// from giving a lying leader many seconds.
func (l *Log) noteLag(said time.Duration) { l.lag = min(l.term.Now-said, l.term.Patience/2) }

// noteWhoIsHeard is called while a report waits. It counts the operators that have spoken within half of the patience.
func (l *Log) noteWhoIsHeard() {
	t, since, heard := l.term, l.term.Now-l.Patience()/2, 1
	for seat := range t.Size.All().Without(t.Self).Seats() {
		if l.heardFrom[seat] > since {
			heard++
		}
	}
	if heard < t.Size.Quorum() {
		l.unheardAt = t.Now
	}
	if heard <= t.Size.OneHonest() {
		l.deafAt = t.Now
	}
}

// HeldUp reports whether a report has waited for so long that peers will soon need to hear this operator.
func (l *Log) HeldUp() bool {
	oldest := l.OldestHeard()
	return oldest != world.Never && l.term.Reached(oldest+l.term.Patience/4)
}

// leaderHeard returns when the leader last spoke. One that has hung up can say no more, so its silence need not be waited out.
func (l *Log) leaderHeard() time.Duration {
	heard := l.heardFrom[l.Leader()]
	if l.term.Gone.Has(l.Leader()) {
		return min(heard, l.term.Now-l.Patience())
	}
	return heard
}

// complaintDue returns when the operator is to complain, unless the leader loses the race sooner, or world.Never.
func (l *Log) complaintDue() time.Duration {
	t, patience, waiting := l.term, l.Patience(), l.oldestOwed()
	heard := l.leaderHeard()
	switch {
	case heard == longAgo:
		return longAgo
	case t.Self == l.Leader() && waiting == world.Never:
		return world.Never
	case waiting == world.Never:
		return heard + patience
	}
	l.noteWhoIsHeard()
	waiting = max(waiting, l.entered+t.Settle)
	due := max(waiting, l.unheardAt) + max(patience, lagsToDecide*l.lag)
	if t.Self != l.Leader() {
		// While reports wait, every operator pulses several times in this time. A successor that has been silent
		// all along is passed over at once.
		due = min(due, max(heard, l.OldestHeard(), l.deafAt)+patience/2, max(heard, l.deafAt)+patience)
	}
	// Messages may come in bursts for ever, and a bad leader must still be replaced.
	return min(due, waiting+t.Patience<<mostDoublings)
}
