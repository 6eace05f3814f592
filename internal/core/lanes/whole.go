package lanes

import (
	"time"

	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
)

// A slip is half the size of a whole envelope, but with slips a misdealt envelope holds its block up for a round of
// proofs, and a liar could put one in every block. So once a lane has brought a misdealt envelope, the operator takes
// only whole envelopes from it for a while. A whole envelope shows by itself whose share is false. See
// journal/whole-envelopes.md.

// wholeFor is how long a lane's envelopes must be whole after it has brought a misdealt one.
const wholeFor = 10 * time.Minute

// demands say which bundles must have whole envelopes.
type demands struct {
	// from and until say for what time this operator takes only whole envelopes from each lane. Its heartbeats announce
	// that before from, so that an honest seat hears of it in time.
	from, until [roster.MaxSeats]time.Duration
	ofPeers     [roster.MaxSeats]roster.Set // the lanes that each peer has named
}

// demandWhole starts or extends the demand for whole envelopes from a seat whose lane has brought a misdealt one.
func (l *Lanes) demandWhole(seat int) {
	sess := l.session
	if sess.Now >= l.demands.until[seat] {
		l.demands.from[seat] = sess.Now + sess.Patience/2
	}
	l.demands.until[seat] = sess.Now + wholeFor
}

// Whole returns the lanes from which this operator wants whole envelopes, for its heartbeat.
func (l *Lanes) Whole() (seats roster.Set) {
	for seat, until := range l.demands.until {
		if l.session.Now < until {
			seats = seats.With(seat)
		}
	}
	return seats
}

// demanding counts the seats that want whole envelopes from a lane, this one included.
func (l *Lanes) demanding(seat int) (count int) {
	for _, named := range l.demands.ofPeers {
		if named.Has(seat) {
			count++
		}
	}
	if l.session.Now < l.demands.until[seat] {
		count++
	}
	return count
}

// owesWhole reports whether a peer is to be sent whole envelopes from a lane. They are twice the size of slips, and
// liars could demand them for no reason. So five seats must ask, at least one of which is honest.
func (l *Lanes) owesWhole(peer, seat int) bool {
	return l.demands.ofPeers[peer].Has(seat) && l.demanding(seat) >= l.session.Size.OneHonest()
}

// copyFor returns the copy of a bundle to send a peer: whole if the peer has demanded that and this operator has it so,
// and otherwise cut short.
func (l *Lanes) copyFor(peer int, b *Bundle) *wire.Bundle {
	if l.owesWhole(peer, b.Seat) && l.isWhole(b.Hand.Bundle) {
		return b.Hand.Bundle
	}
	return b.Hand.CopyFor(peer)
}

// spurns reports whether a bundle must be dropped because its envelopes are not whole, although that has been demanded
// of its lane. Nine operators must have demanded it, so that an honest sender is sure to have heard five.
func (l *Lanes) spurns(m *wire.Bundle) bool { return l.spurnsAfter(m, 0) }

func (l *Lanes) spurnsAfter(m *wire.Bundle, grace time.Duration) bool {
	now := l.session.Now
	inForce := now >= l.demands.from[m.Seat]+grace && now < l.demands.until[m.Seat]
	return inForce && l.demanding(m.Seat) >= l.session.Size.Quorum() && !l.isWhole(m)
}

// spurnsCopy is spurns for a copy. It starts later, since the holders may have stored the bundle before their own
// demands began, and then have no whole one.
func (l *Lanes) spurnsCopy(m *wire.Bundle) bool { return l.spurnsAfter(m, l.session.Patience/2) }

// sheds reports whether a bundle that waits for its receipt must be dropped, since it would be spurned if it came now. A liar
// could otherwise keep a queue of misdealt slips, which would hold up every block for seconds more.
func (l *Lanes) sheds(b *Bundle) bool {
	if !b.cut || b.Seat == l.session.Self || !l.spurns(b.Hand.Bundle) {
		return false
	}
	l.session.Missed, b.Hand.dealt = l.session.Missed.With(b.Seat), false
	return true
}
