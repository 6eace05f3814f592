package lanes

import (
	"slices"
	"time"

	"github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/roster"
)

// holdups is what an operator knows of the feeds that are behind. It says which of the operator's own feeds the
// admission controller must wait for, and whether its peers' feeds are held up by its link. A liar can always let the
// feed to it fall behind, so a feed counts only if a quorum needs it.
type holdups struct {
	// gauges time each peer's receipts for this seat's bundles, and ninth times the ninth receipt of each bundle. Liars
	// can make the ninth sooner, but no later than some honest operator's. The distance of ninth is that of the
	// farthest of the nine. Otherwise it would show a queue as soon as nearby liars fell silent.
	gauges [roster.MaxSeats]gauge
	ninth  gauge
	// quickest holds the nine operators whose receipts came first, for the last bundle of this seat's to have had nine.
	// It leaves out any that this seat had not yet sent the bundle. A liar could get the bundle from another liar, and
	// so stay among the quickest while its own slow feed held this seat up.
	quickest roster.Set
	// doubting limits the time for which the seat holds its claims back because some are in doubt: see mayAwaitDoubts.
	// It last did so at doubtedAt.
	doubting  world.Pace
	doubtedAt time.Duration
	// jammed holds the peers that say that their bundles are held up on the way here.
	jammed roster.Set
}

// feedsAreBehind reports whether this seat's claims are waiting for a peer's link. More bundles would only wait behind them, whereas claims
// that stay at the admission controller take their turns fairly.
//
// That is so if one of the quickest nine is behind, and receipts are late. A liar is among those only while it is quicker than some
// honest operator. Liars can also give prompt receipts that mark nothing good, and so leave claims in doubt until a slow operator's come.
// They can do so until a distant operator's come too, so a doubt counts only once those are overdue.
func (l *Lanes) feedsAreBehind() bool {
	sess, inDoubt := l.session, false
	for peer := range sess.Live.Seats() {
		f := &l.feeds[peer]
		var overdue *Bundle
		if len(f.flight) > 0 && l.isOverdue(f, f.flight[0]) {
			overdue = f.flight[0].Bundle
		}
		if l.quickest.Has(peer) && (len(f.waiting) > 0 && l.Queue() > sess.QueueAim/2 || overdue != nil && !overdue.Carried(sess.Size)) {
			return true
		}
		for _, b := range f.waiting {
			inDoubt = inDoubt || sess.Now > b.since+l.Carriage() && !b.answered.Has(peer) && b.Carried(sess.Size) && b.isInDoubt()
		}
	}
	return inDoubt && l.mayAwaitDoubts()
}

// isInDoubt reports whether a bundle of this seat's has a claim that the receipts so far have neither made sure nor ruled out.
func (b *Bundle) isInDoubt() bool {
	return b.Assured.With(b.Due).With(b.void).Len() < b.key.Count
}

// mayAwaitDoubts reports whether the seat may go on holding its claims back for a slow peer whose receipt some claim
// needs, and counts the time that it has. A mob can spoil envelopes so that they need a liar's receipt, and the liar
// can pose as a slow link. So such waits may take an eighth of the time at most.
func (l *Lanes) mayAwaitDoubts() bool {
	const oneIn, saved = 8, 5 * time.Second
	sess := l.session
	if sess.Now < l.doubting.Next(oneIn*saved) {
		return false
	}
	l.doubting.Spend(sess.Now, oneIn*min(sess.Now-l.doubtedAt, sess.QueueAim))
	l.doubtedAt = sess.Now
	return true
}

// Jammed returns the peers whose links seem full, for this operator's heartbeat. Those are the peers to which its
// bundles queue for longer than to most. A queue that all its bundles meet is on its own link, and does not count.
func (l *Lanes) Jammed() (peers roster.Set) {
	sess := l.session
	var queues [roster.MaxSeats]time.Duration
	for peer := range sess.Live.Seats() {
		if f := &l.feeds[peer]; len(f.waiting) > 0 {
			queues[peer] = max(f.trips.queue(), sess.Now-f.waiting[0].since)
		} else if sess.Now < f.trips.readAt+sess.Patience {
			queues[peer] = f.trips.queue()
		}
	}
	sorted := queues
	slices.Sort(sorted[:sess.Size])
	for peer := range sess.Live.Seats() {
		if queues[peer] > sorted[sess.Size/2]+sess.QueueAim/4 {
			peers = peers.With(peer)
		}
	}
	return peers
}

// isJammed reports whether so many peers say that this operator's link is full that several of them must be honest.
func (l *Lanes) isJammed() bool {
	return l.jammed.Len() >= max(l.session.Size.Quorum()-2, l.session.Size.OneHonest())
}
