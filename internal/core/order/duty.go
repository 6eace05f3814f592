package order

import (
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
)

// This file says when the leader must take a report into a block. The leader proposes by it, and its followers judge by it.
//
// If a follower held the leader to a report that the leader cannot take, or cannot take as soon, a liar could depose any
// leader. What an operator has heard is no basis for that duty, since a liar can show each operator other reports, at
// other times. So the duty rests only on what the leader and its followers share: the blocks of the view, and the lives
// that the log has accepted. The leader sees those at another moment, so it takes a margin more than is asked of it.

// turns says when each seat's next report has its turn. A report in a block puts off its seat's next turn by the time
// that it takes at ReportBytes.
type turns [roster.MaxSeats]time.Duration

// dueAt returns from when the leader must take a seat's next report, or world.Never if it need not.
func (l *Log) dueAt(t *turns, r *wire.Report) time.Duration {
	if l.session.Self != l.Leader() && !l.isOwable(r) {
		return world.Never
	}
	return t[r.Seat()]
}

// isOwable reports whether a follower may count on the leader to have room for a report. The leader's executor may be
// one request to rejoin ahead of the follower's, so this leaves out the oldest life that isNear.
func (l *Log) isOwable(r *wire.Report) bool {
	seat, life := r.Seat(), cert.LifeOf(r.Number)
	return life == cert.LifeOf(l.decided.Next[seat]) || l.isNear(seat, life) && life+1 >= l.lives[seat]
}

// spendTurn notes that a block has a report, which was to be taken at some time.
//
// The leader may run further ahead of the rate than its followers expect. It can then make up for a report that came
// late, and would otherwise stay that late for as long as a liar kept the rate full. It may also take what it has heard
// out of turn, as after a stall. That puts the next turn off by one report at most, or a lying leader could earn a pause.
func (l *Log) spendTurn(t *turns, r *wire.Report, at time.Duration) {
	sess, seat := l.session, r.Seat()
	from := at - sess.FetchAfter
	if sess.Self == l.Leader() {
		from = at - sess.Patience
	} else if l.openable != world.Never { // A new leader is asked for a backlog only at the rate.
		from = max(from, l.answerable())
	}
	t[seat] = min(max(t[seat], from), sess.Now) + l.timeToHear(r)
}

// noteTaken spends the turns of a block that the operator has just prepared, or seen decided. A follower counts a late
// report from when it was owed, so that a leader gains no time for one report by being late with another.
func (l *Log) noteTaken(b *wire.Block) {
	for _, r := range b.Reports {
		if r.Number >= max(l.shown[r.Seat()], l.decided.Next[r.Seat()]) {
			l.spendTurn(&l.turns, r, min(l.owedSince(r.Seat(), r.Number), l.session.Now))
		}
	}
}
