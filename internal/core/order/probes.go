package order

import (
	"slices"
	"time"

	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
)

// probes times the leader and the peers by following some of this operator's own bundles of claims.
//
// The race has to allow for a lost packet, and for liars who claim to have heard everything. So a lying leader could
// add the race's whole slack to every claim. The moment of a bundle's ninth receipt is a finer clock: liars cannot
// delay it, and can make it sooner only by helping. An honest leader hears nine at about the same time, and shows them
// in a block soon afterwards. Only the operator's own bundles serve, since a liar can choose who gets its bundles.
type probes struct {
	open     []probe // the probes that are being followed, oldest first
	probedAt time.Duration
	// missed holds, for each seat, the share of the latest probes that got a quorum of receipts without that seat's.
	missed [roster.MaxSeats]float64
	// twoFaced holds the seats that have signed rival reports. Their receipts do not count, since the leader may have been
	// shown the rivals.
	twoFaced roster.Set
}

// A probe follows the receipts that find one claim of a bundle good. The claim is picked by the clock's nanoseconds, so
// no peer can tell which it is. A peer that gives prompt receipts and marks nothing good therefore does not seem
// helpful.
type probe struct {
	key          wire.BundleKey
	item         int
	gap          time.Duration // the time since the probe before
	sent         time.Duration
	stored       roster.Set // who has given a receipt, whatever it says of the claim
	heard, shown roster.Set
	ninth        time.Duration // when the ninth good receipt was heard, or 0
}

const (
	probeEvery = 50 * time.Millisecond
	maxProbes  = 64
	// A leader counts as dallying if it was tardy for more than mostTardy of the time, in a moving average over
	// tardySpan. A leader that is always tardy gets there in 1.7 s. One short stall is not enough.
	mostTardy, tardySpan = 1.0 / 8, 256 * probeEvery
	// longestGap is the most time that one probe stands for, so that it takes at least four tardy probes to find that a
	// leader dallies.
	longestGap = 10 * probeEvery
	// A peer is idle if it has missed more than this share, in a moving average over missedSpan. Three probes in a row
	// change that in a rush, and one does when they are far apart.
	mostMissed, missedSpan = 1.0 / 2, 4 * probeEvery
)

// Published starts a probe on a bundle of claims that the operator has just sent, unless the last probe is too recent.
func (l *Log) Published(key wire.BundleKey) {
	gap := l.session.Now - l.probedAt
	if gap < probeEvery {
		return
	}
	p := probe{key: key, item: int(gap) % key.Count, gap: min(gap, longestGap), sent: l.session.Now}
	l.open, l.probedAt = append(l.open[max(len(l.open)+1-maxProbes, 0):], p), l.session.Now
}

// probesIn calls f with each open probe for which a report has a receipt, and says whether that finds it good.
func (l *Log) probesIn(r *wire.Report, f func(p *probe, good bool)) {
	for i := range r.Receipts {
		receipt := &r.Receipts[i]
		if receipt.Bundle.Seat != l.session.Self {
			continue
		}
		at := slices.IndexFunc(l.open, func(p probe) bool { return p.key == receipt.Bundle })
		if at >= 0 {
			f(&l.open[at], receipt.Good.Has(l.open[at].item) && !l.twoFaced.Has(r.Seat()))
		}
	}
}

// noteHeard counts a report that the operator has just heard towards its probes. At a probe's ninth good receipt, it
// notes which peers were not among the nine.
func (l *Log) noteHeard(r *wire.Report) {
	l.probesIn(r, func(p *probe, good bool) {
		if l.noteStored(p, r.Seat()); !good {
			return
		}
		if p.heard = p.heard.With(r.Seat()); p.ninth != 0 || p.heard.Len() < l.session.Size.Quorum() {
			return
		}
		p.ninth = l.session.Now
		for seat := range l.missed {
			blend(&l.missed[seat], p.gap, missedSpan, !p.heard.Has(seat))
		}
	})
}

// noteStored times a probe's ninth receipt, good or not. Whatever that takes beyond the longest round trip was spent in
// queues, half of it each way, and any leader's blocks would meet those too. The ninth good receipt would not do, since
// for a spoilt claim it comes when a liar likes.
func (l *Log) noteStored(p *probe, seat int) {
	sess := l.session
	if p.stored.Len() < sess.Size.Quorum() {
		if p.stored = p.stored.With(seat); p.stored.Len() == sess.Size.Quorum() {
			l.noteLag((sess.Now - p.sent - sess.FetchAfter) / 2)
		}
	}
}

// noteShown counts a block that the operator has just prepared, or seen decided, towards its probes.
func (l *Log) noteShown(b *wire.Block) {
	sess := l.session
	for _, r := range b.Reports {
		l.probesIn(r, func(p *probe, good bool) {
			if good && p.shown.Len() < sess.Size.Quorum() {
				if p.shown = p.shown.With(r.Seat()); p.shown.Len() == sess.Size.Quorum() {
					l.judgeProbe(p)
				}
			}
		})
	}
	l.open = slices.DeleteFunc(l.open, func(p probe) bool { return p.ninth != 0 && p.shown.Len() == sess.Size.Quorum() })
}

// judgeProbe records whether the leader was tardy, once it has shown a probe's nine receipts. A new leader is not
// judged while it may be working off its predecessor's backlog.
func (l *Log) judgeProbe(p *probe) {
	sess := l.session
	switch {
	case sess.Self == l.Leader():
	case p.ninth == 0: // The block was the first to bring some of them.
		blend(&l.tardy, p.gap, tardySpan, false)
	case p.ninth > l.excusedAt && p.ninth-sess.Patience > l.openable:
		blend(&l.tardy, p.gap, tardySpan, sess.Now > p.ninth+l.grace())
	}
}

// grace returns how long after a probe's ninth receipt the leader may show it. Half of the slack covers the way round
// by a leader that is not badly placed, and the lags cover the queues on that way.
func (l *Log) grace() time.Duration { return l.session.Slack<<l.doublings()/2 + lagsToShow*l.lag() }

// A supply is a block that came from a peer before it came from the leader. The operator follows one at a time.
//
// A leader that leaves an operator to be served by its peers is tardy, however quick those are. But merely being
// overtaken does not count, or a lost packet would, and so would a liar with a good link who passes on an honest
// leader's blocks.
type supply struct {
	block    *wire.Block // nil while none is being followed
	came     time.Duration
	proposed bool // The leader has sent it too.
}

// noteSupplied starts to follow a block that a peer has passed on and that the operator lacked, unless it is following
// one already.
func (l *Log) noteSupplied(b *wire.Block) {
	if l.supplied.block == nil {
		l.supplied = supply{b, l.session.Now, l.block(b.Height, b.Digest()) != nil}
	}
}

// noteProposed notes that the leader itself has sent a block, in case that is the one being followed.
func (l *Log) noteProposed(b *wire.Block) {
	if s := &l.supplied; s.block != nil && s.block.Digest() == b.Digest() {
		s.proposed = true
	}
}

// judgeSupply counts the leader as tardy if a peer has passed on a block, and the leader has not sent that block and
// its prepare within the grace.
func (l *Log) judgeSupply() {
	s := l.supplied
	if s.block == nil || !l.session.Reached(s.came+l.grace()) {
		return
	}
	box := l.prepares[s.block.Height] // nil once the block is decided
	if !s.proposed || box != nil && !box.Has(l.Leader()) {
		blend(&l.tardy, l.grace(), tardySpan, true)
	}
	l.supplied = supply{}
}

// blend adds one observation to a moving average over a span of time. The observation is a yes or a no, and is weighted
// by the time that it stands for.
func blend(share *float64, stands, span time.Duration, yes bool) {
	weight := min(float64(stands)/float64(span), 1)
	if *share *= 1 - weight; yes {
		*share += weight
	}
}

// dallies reports whether the leader is tardy too often.
func (l *Log) dallies() bool { return l.tardy > mostTardy }

// idlers returns the peers whose receipts were not among the first nine for most of the latest probes. They may be
// lying, down, slow or far away. A receipt after the ninth does not count, since a liar could send it without helping
// the bundle.
func (l *Log) idlers() (seats roster.Set) {
	for seat := range l.session.Size.All().Without(l.session.Self).Seats() {
		if l.missed[seat] > mostMissed {
			seats = seats.With(seat)
		}
	}
	return seats
}
