package order

import (
	"slices"
	"time"

	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
)

// probes times the leader and the peers by some of this operator's own bundles of claims.
//
// The race has to allow for a lost packet, and for liars who claim to have heard everything. So a lying leader can add
// its whole slack to every claim. The ninth receipt for a bundle is a finer clock, which liars cannot put back, and can
// put forward only by helping. An honest leader hears nine at about the same time, and so shows them soon afterwards.
// Only the operator's own bundles serve, since a liar can choose who gets the others.
type probes struct {
	open     []probe // oldest first
	probedAt time.Duration
	// missed holds, for each seat, the share of the latest probes that got their nine receipts without it.
	missed [roster.MaxSeats]float64
}

// A probe follows the receipts that find one claim of a bundle good. The nanoseconds of the clock say which, so no peer
// can tell, and a receipt that is of no use does not pass for help.
type probe struct {
	key          wire.BundleKey
	item         int
	gap          time.Duration // since the probe before
	sent         time.Duration
	heard, shown roster.Set
	ninth        time.Duration // when that receipt was heard, or 0
}

const (
	probeEvery = 50 * time.Millisecond
	maxProbes  = 64
	// A leader dallies if it was tardy for more than this share of the time, in a moving average over tardySpan. A leader
	// that is always tardy gets there in 1.7 s. One stall that the race forgives is not enough.
	mostTardy, tardySpan = 1.0 / 8, 256 * probeEvery
	// longestGap is the most time that one probe stands for, so that it takes four to show that.
	longestGap = 10 * probeEvery
	// A peer is idle if it has missed more than this share, in a moving average over missedSpan. Three probes in a row
	// change that in a rush, and one does when they are far apart.
	mostMissed, missedSpan = 1.0 / 2, 4 * probeEvery
)

// Published takes a bundle of claims that the operator has just sent.
func (l *Log) Published(key wire.BundleKey) {
	gap := l.term.Now - l.probedAt
	if gap < probeEvery {
		return
	}
	p := probe{key: key, item: int(gap) % key.Count, gap: min(gap, longestGap), sent: l.term.Now}
	l.open, l.probedAt = append(l.open[max(len(l.open)+1-maxProbes, 0):], p), l.term.Now
}

// probesIn calls f with each open probe that a report finds good.
func (l *Log) probesIn(r *wire.Report, f func(*probe)) {
	for i := range r.Receipts {
		receipt := &r.Receipts[i]
		if receipt.Bundle.Seat != l.term.Self {
			continue
		}
		at := slices.IndexFunc(l.open, func(p probe) bool { return p.key == receipt.Bundle })
		if at >= 0 && receipt.Good.Has(l.open[at].item) {
			f(&l.open[at])
		}
	}
}

// noteHeard takes a report that the operator has just heard.
func (l *Log) noteHeard(r *wire.Report) {
	l.probesIn(r, func(p *probe) {
		if p.heard = p.heard.With(r.Seat()); p.ninth != 0 || p.heard.Len() < l.term.Size.Quorum() {
			return
		}
		p.ninth = l.term.Now
		// Beyond the longest round trip the receipts have met queues, half of them each way, and so would anybody's blocks.
		l.noteLag((p.ninth - p.sent - l.term.FetchAfter) / 2)
		for seat := range l.missed {
			blend(&l.missed[seat], p.gap, missedSpan, !p.heard.Has(seat))
		}
	})
}

// noteShown takes a block that the operator has just prepared, or seen decided.
func (l *Log) noteShown(b *wire.Block) {
	t := l.term
	for _, r := range b.Reports {
		l.probesIn(r, func(p *probe) {
			if p.shown.Len() < t.Size.Quorum() {
				if p.shown = p.shown.With(r.Seat()); p.shown.Len() == t.Size.Quorum() {
					l.judgeProbe(p)
				}
			}
		})
	}
	l.open = slices.DeleteFunc(l.open, func(p probe) bool { return p.ninth != 0 && p.shown.Len() == t.Size.Quorum() })
}

// judgeProbe is called once the leader has shown nine receipts. Half of the slack covers the way round by a leader that
// is not badly placed. A new leader is not judged while it may be working off what its predecessor left.
func (l *Log) judgeProbe(p *probe) {
	t := l.term
	switch {
	case t.Self == l.Leader():
	case p.ninth == 0: // The block was the first to bring some of them.
		blend(&l.tardy, p.gap, tardySpan, false)
	case p.ninth > l.excusedAt && p.ninth-t.Patience > l.openable:
		blend(&l.tardy, p.gap, tardySpan, t.Now > p.ninth+t.Slack<<l.doublings()/2+l.lag())
	}
}

// noteSupplied is called when a peer is the first to bring a block. That counts as tardy, however soon it is.
func (l *Log) noteSupplied() {
	blend(&l.tardy, min(l.term.Now-l.suppliedAt, 2*probeEvery), tardySpan, true)
	l.suppliedAt = l.term.Now
}

// blend adds a yes or a no, which stands for some time, to a moving average over a span.
func blend(share *float64, stands, span time.Duration, yes bool) {
	weight := min(float64(stands)/float64(span), 1)
	if *share *= 1 - weight; yes {
		*share += weight
	}
}

// dallies reports whether the leader is tardy too often.
func (l *Log) dallies() bool { return l.tardy > mostTardy }

// idlers returns the peers without which most of the latest probes got their nine receipts. They may lie, or be down,
// slow or far away. A receipt after the ninth does not count, since it would cost a liar nothing.
func (l *Log) idlers() (seats roster.Set) {
	for seat := range l.term.Size.All().Without(l.term.Self).Seats() {
		if l.missed[seat] > mostMissed {
			seats = seats.With(seat)
		}
	}
	return seats
}
