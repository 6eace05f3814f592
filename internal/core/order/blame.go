package order

import (
	"time"

	"github.com/ark-registry/ark/internal/core/world"
)

// blame holds the state that keeps an operator from complaining of a leader for slowness that any leader would have. A
// needless change of view adds to the backlog, and brings a liar's turn to lead nearer.
type blame struct {
	// longestLag is the delay that now sets the operator's lag, and laggedAt is when that delay ended.
	longestLag, laggedAt time.Duration
	// excusedAt is the last moment at which no leader could have got anything decided: a report was waiting, and either
	// fewer than nine operators were heard from or the votes were overdue. The leader's time to show reports begins
	// again from then.
	excusedAt time.Duration
	// deafAt is when this operator last heard from fewer than five peers. The fault may then be its own, so it does not
	// even hold silence against the leader.
	deafAt time.Duration
}

// lagsToShow is the least time that a leader is allowed to show a report, as a multiple of this operator's own lag:
// once to store its block, and once to spare.
const lagsToShow = 2

// noteLag records a delay, such as a slow disk's, that any leader's blocks would have met too. It is capped, so that
// one stall cannot give a lying leader many seconds.
func (l *Log) noteLag(took time.Duration) {
	if took = min(took, l.session.Patience/2); took > l.lag() {
		l.longestLag, l.laggedAt = took, l.session.Now
	}
}

// lag returns the longest recent delay in storing this operator's votes or in the queues that its bundles meet. The
// leader is allowed for that. A busy shard is slow by fits, so the last reading alone would say little.
func (l *Log) lag() time.Duration { return max(l.longestLag-(l.session.Now-l.laggedAt)/lagFades, 0) }

// lagFades says how fast the lag is forgotten: it loses one second in this many.
const lagFades = 8

// noteExcuses records whether anything but the leader could be holding the log up: too few operators have spoken within
// half of the patience, or the votes are overdue. It is called while a report waits.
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

// HeldUp reports whether a report has waited for so long that peers will soon judge who is silent. The node then sends
// heartbeats at the full rate.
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
		// While reports wait, every operator sends several heartbeats within half of the patience, so a leader that is
		// silent for that long is at fault.
		return min(max(heard, waiting, l.deafAt)+patience/2, max(heard, l.deafAt)+patience)
	}
}

// lastResort returns when the operator complains whatever the excuses, or world.Never. If messages came in bursts for
// ever, the excuses would never end, and a bad leader must still be replaced.
func (l *Log) lastResort() time.Duration {
	waiting := l.oldestOwed()
	if waiting == world.Never {
		return world.Never
	}
	return waiting + l.session.Patience<<mostDoublings
}
