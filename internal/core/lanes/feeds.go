package lanes

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/internal/net/wire"
)

// A feed is this operator's flow of claims to one peer: its own bundles, and the copies that the peer has asked for.
//
// Votes share the links with bundles, and no router lets them pass. If bundles were sent as fast as they are made, a narrow
// link would gather a queue, and its votes would be late enough to depose any leader. So the peer acknowledges what comes,
// and only a window of it may be on the way. The window follows the round trip, as in FAST TCP (Wei, Jin, Low and Hegde,
// 2006). A peer that acknowledges late or never slows nothing but its own feed. See journal/feeds.md.
type feed struct {
	waiting  []unsent // the bundles for which the window has no room yet, oldest first
	flight   []unacknowledged
	inFlight int // the cost of the bundles in flight
	window   int // the most that inFlight may be; 0 stands for the widest
	trips    gauge
	queuedAt time.Duration // when a round trip last showed a longer queue than is aimed at
	settled  uint64        // the height of the peer's checkpoint
	pace     world.Pace    // spreads sending over a round trip; otherwise a window smaller than one bundle would hold nothing back

	// got is the acknowledgement that this operator has yet to send, for the last bundle that has come from the peer.
	got            *wire.Got
	gotAt, nextGot time.Duration
}

type unsent struct {
	*Bundle
	since time.Duration
}

type unacknowledged struct {
	*Bundle
	sent  time.Duration
	again bool // the peer had been sent it before
}

// widest returns the window with which a feed holds nothing back, even while the lane is full and copies flow beside it.
func (l *Lanes) widest(f *feed) int {
	sess := l.session
	return world.AmountIn(sess.FetchAfter+cmp.Or(f.trips.distance, sess.FetchAfter), Claims.Rate(sess.Roster.Rules))
}

// narrowest returns the smallest window of a feed. A window also grows by that much in each round trip.
func (l *Lanes) narrowest() int {
	return max(world.AmountIn(l.session.BundleEvery/2, Claims.Rate(l.session.Roster.Rules)), 1)
}

// mayFeed reports whether a peer's window has room for another bundle. A bundle or its acknowledgement may have been
// lost, so none is awaited for longer than LaneQueue. The peer may instead be paused, so the window then shrinks to its
// smallest.
func (l *Lanes) mayFeed(peer int) bool {
	sess, f := l.session, &l.feeds[peer]
	for f.inFlight >= cmp.Or(f.window, l.widest(f)) {
		if !sess.Reached(f.flight[0].sent + sess.LaneQueue) {
			return false
		}
		f.land(1)
		f.window = l.narrowest()
	}
	return sess.Reached(f.pace.Next(sess.BundleEvery))
}

// fed notes that a peer has been sent a bundle of claims, or a copy of one.
func (l *Lanes) fed(peer int, b *Bundle) {
	sess, f := l.session, &l.feeds[peer]
	for len(f.flight) > 0 && f.flight[0].sent+2*sess.LaneQueue < sess.Now {
		f.land(1)
	}
	spread := (f.trips.distance + sess.QueueAim/4) * time.Duration(b.Cost()) / time.Duration(cmp.Or(f.window, l.widest(f)))
	f.pace.Spend(sess.Now, min(spread, f.trips.distance+sess.FetchAfter))
	f.flight, f.inFlight = append(f.flight, unacknowledged{b, sess.Clock(), b.fedTo.Has(peer)}), f.inFlight+b.Cost()
	b.fedTo = b.fedTo.With(peer)
}

// land stops counting the oldest so many bundles as in flight, and returns their cost.
func (f *feed) land(count int) (cost int) {
	for _, b := range f.flight[:count] {
		cost += b.Cost()
	}
	f.flight, f.inFlight = f.flight[count:], f.inFlight-cost
	return cost
}

// Got takes a peer's acknowledgement. It stands for all earlier bundles too, so one that waits for a lost packet holds up no others.
//
// The round trip is timed between the sockets. A busy loop at either end makes no vote late on the link, and must not narrow the window.
func (l *Lanes) Got(peer int, m *wire.Got) {
	sess, f := l.session, &l.feeds[peer]
	at := slices.IndexFunc(f.flight, func(b unacknowledged) bool { return b.key == m.Key })
	if at < 0 {
		return
	}
	// If the bundle was sent again, this acknowledgement may be for the earlier sending (Karn and Partridge, 1987). The
	// peer would then seem nearer than it is, and for minutes its true distance would be taken for a queue. So a bundle
	// that was sent again never sets the distance.
	took := max(sess.Came()-f.flight[at].sent-time.Duration(m.Held)*time.Millisecond, 1)
	if !f.flight[at].again || f.trips.distance > 0 && took >= f.trips.distance {
		f.trips.add(sess.Now, took)
	}
	window, queue, aim := cmp.Or(f.window, l.widest(f)), f.trips.queue(), sess.QueueAim/2
	if queue > aim {
		f.queuedAt = sess.Now
	}
	if queue > sess.QueueAim { // Shrinking the unused part of the window would slow nothing for several rounds.
		window = min(window, f.inFlight)
	}
	// In one round trip the window moves to the size that would have kept the queue at its aim, and also grows by its
	// smallest size. That growth evens out the feeds that share a link, and keeps this one flowing if the delay has
	// some other cause.
	least := l.narrowest()
	haste := min(float64(f.trips.distance+aim)/float64(max(f.trips.distance+queue, 1)), 2)
	// With next to no queue the window doubles instead, so that a link which has recovered is soon fully used again.
	if landed := f.land(at + 1); queue < aim/3 && sess.Now > f.queuedAt+f.trips.distance+sess.QueueAim {
		window, f.pace = window+landed, world.Pace{}
	} else {
		window += int(float64(min(landed, window)) * (haste - 1 + float64(least)/float64(window)))
	}
	f.window = min(max(window, least), l.widest(f))
}

// giveUp is called when a peer asks for a bundle. If that was sent long ago, it has been lost. It then ceases to count
// as in flight, or it could fill the window and keep its own copy from being sent.
func (l *Lanes) giveUp(peer int, key wire.BundleKey) {
	f := &l.feeds[peer]
	if at := slices.IndexFunc(f.flight, func(u unacknowledged) bool { return u.key == key }); at >= 0 && l.isOverdue(f, f.flight[at]) {
		f.land(at + 1)
	}
}

// isOverdue reports whether a bundle should have been acknowledged by now, even after a lost packet.
func (l *Lanes) isOverdue(f *feed, u unacknowledged) bool {
	return l.session.Now > u.sent+f.trips.distance+l.session.FetchAfter
}

// acknowledge notes that a bundle, or a copy, has come from a peer.
func (l *Lanes) acknowledge(peer int, m *wire.Bundle) {
	if classOf(m) == Claims {
		f := &l.feeds[peer]
		f.got, f.gotAt = &wire.Got{Key: m.Key()}, l.session.Came()
	}
}

// serveFeeds acknowledges what has come, and sends each peer what its window has room for. Copies go first, since the peer's executor waits for those.
//
// A bundle that has long waited for receipts is passed over, or a peer that had fallen behind would get every bundle too late for its receipt
// to count. So is one that the peer's checkpoint has left behind.
func (l *Lanes) serveFeeds() {
	sess := l.session
	for peer := range int(sess.Size) {
		f := &l.feeds[peer]
		if f.got != nil && sess.Reached(f.nextGot) {
			f.got.Held = uint16(min((sess.Clock() - f.gotAt).Milliseconds(), math.MaxUint16))
			sess.Send(world.One(peer), f.got)
			f.got, f.nextGot = nil, sess.Now+sess.BundleEvery*3/2
		}
		f.waiting = slices.DeleteFunc(f.waiting, func(b unsent) bool {
			stale := sess.Now > b.since+2*sess.LaneQueue && !b.allAssured()
			needless := b.dropped || b.allDue() && b.until <= f.settled
			return stale || needless || !sess.Live.Has(peer)
		})
		for len(l.wanted[peer]) > 0 && l.mayFeed(peer) && sess.MayHelp(peer) {
			l.serveCopy(peer)
		}
		for len(f.waiting) > 0 && l.mayFeed(peer) {
			b := f.waiting[0].Bundle
			f.waiting[0], f.waiting = unsent{}, f.waiting[1:]
			l.fed(peer, b)
			l.deal(peer, b)
		}
	}
}

func (l *Lanes) deal(peer int, b *Bundle) {
	if l.owesWhole(peer, b.Seat) {
		l.session.Send(world.One(peer), b.Bundle)
	} else {
		l.session.Deal(world.One(peer), b.Bundle)
	}
}

// isOnItsWay reports whether a peer that asks for a bundle is about to get it through its feed anyway. If the bundle is
// still waiting in the feed and needs no more receipts, it is taken out of the feed instead, and a copy is sent.
func (l *Lanes) isOnItsWay(peer int, b *Bundle) bool {
	f := &l.feeds[peer]
	at := slices.IndexFunc(f.waiting, func(u unsent) bool { return u.Bundle == b })
	if at >= 0 && b.allAssured() {
		f.waiting = slices.Delete(f.waiting, at, at+1)
		return false
	}
	justSent := func(u unacknowledged) bool {
		return u.Bundle == b && !l.isOverdue(f, u)
	}
	return at >= 0 || b.Seat == l.session.Self && slices.ContainsFunc(f.flight, justSent)
}
