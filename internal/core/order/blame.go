package order

import (
	"time"

	"github.com/ark-registry/ark/internal/core/world"
)

// blame holds what keeps an operator from blaming a leader for slowness that its successor would share. A needless
// change of view adds to the backlog, and brings the lead nearer to the liars.
type blame struct {
	// longestLag and laggedAt are the length and the end of the delay that sets the operator's lag.
	longestLag, laggedAt time.Duration
	// excusedAt is when a report last waited while fewer than nine operators were heard from, or while the votes were
	// overdue. No leader can get anything decided then, and an honest one runs out of room for blocks. So its time for
	// the report begins again afterwards.
	excusedAt time.Duration
	// deafAt is when fewer than five peers were last heard from. The fault may then be this operator's own, so not even
	// the leader's silence counts.
	deafAt time.Duration
}

// lagsToShow is how many lags a leader is allowed at least to show a report: one to store its block, and one to spare.
const lagsToShow = 2

// noteLag takes a delay that any leader's blocks would have met too. The bound keeps one stall from giving a lying
// leader many seconds.
func (l *Log) noteLag(took time.Duration) {
	if took = min(took, l.session.Patience/2); took > l.lag() {
		l.longestLag, l.laggedAt = took, l.session.Now
	}
}

// lag returns the longest of late that this operator's votes have taken to be stored, or that its bundles have been
// queued. A busy shard is slow by fits, so the last reading alone would say little.
func (l *Log) lag() time.Duration { return max(l.longestLag-(l.session.Now-l.laggedAt)/lagFades, 0) }

// lagFades is the ratio of the time that passes to what the lag loses.
const lagFades = 8

// noteExcuses is called while a report waits. It counts the operators that have spoken within half of the patience.
func (l *Log) noteExcuses() {
	sess, since, heard := l.session, l.session.Now-l.Patience()/2, 1
	for seat := range sess.Size.All().Without(sess.Self).Seats() {
		if l.heardFrom[seat] > since {
			heard++
		}
	}
	if heard < sess.Size.Quorum() || l.Awaited() > sess.Patience {
		l.excusedAt = sess.Now
	}
	if heard <= sess.Size.OneHonest() {
		l.deafAt = sess.Now
	}
}

// HeldUp reports whether a report has waited for so long that peers will soon need to hear this operator.
func (l *Log) HeldUp() bool {
	oldest := l.OldestHeard()
	return oldest != world.Never && l.session.Reached(oldest+l.session.Patience/4)
}

// silenceDue returns when a seat will have been silent for too long to lead, or world.Never.
func (l *Log) silenceDue(seat int) time.Duration {
	sess, heard, patience := l.session, l.heardFrom[seat], l.Patience()
	if sess.Gone.Has(seat) { // It has hung up and can say no more, so its silence need not be waited out.
		heard = min(heard, sess.Now-patience)
	}
	switch waiting := l.OldestHeard(); {
	case heard == longAgo:
		return longAgo
	case seat == sess.Self:
		return world.Never
	case waiting == world.Never:
		return heard + patience
	default:
		// While reports wait, every operator sends several heartbeats in half of the patience.
		return min(max(heard, waiting, l.deafAt)+patience/2, max(heard, l.deafAt)+patience)
	}
}

// lastResort returns when the operator complains whatever the excuses, or world.Never. No leader is known to be able to
// hold up a block that it has shown. But messages may come in bursts for ever, and a bad leader must still be replaced.
func (l *Log) lastResort() time.Duration {
	waiting := l.oldestOwed()
	if waiting == world.Never {
		return world.Never
	}
	return waiting + l.session.Patience<<mostDoublings
}
