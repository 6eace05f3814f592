package sim

import (
	"time"

	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
)

// The network joins the honest operators. As with TCP, a link keeps its order, and loses messages only by breaking. There is
// a link for each wire.Channel, and each is delayed and broken by itself.
type network struct {
	*world
	latency  time.Duration
	spikes   float64 // the chance that a message, or a piece of work, takes very long
	encodes  bool    // messages travel as bytes, which is slower
	pageless bool    // catch-up gets no replies
	blocked  [roster.MaxSeats]roster.Set
}

// A link is one of the connections on which one operator speaks to a seat.
type link struct {
	from     *operator
	seat     int
	channel  wire.Channel
	to       *operator // nil while it is down
	stranger bool      // the other end did not know the caller's key
	session  int
	busyTill time.Duration
}

func (n *network) delay() time.Duration {
	if n.chance(n.spikes) {
		return n.upTo(700 * ms)
	}
	return n.latency/2 + n.upTo(n.latency)
}

// callee returns the honest operator that the caller takes for the seat's holder, or nil.
func (l *link) callee() *operator {
	key := l.from.verifier.Roster().Operators[l.seat].Key
	for _, o := range l.from.operators {
		if o.key.Public() == key {
			return o
		}
	}
	return nil
}

func (l *link) redial(within time.Duration) {
	from := l.from
	from.turn(from.upTo(within), func() {
		to := l.callee()
		if to == nil && from.world.verifier != nil {
			return // a liar's seat, for good
		}
		if to == nil || to.node == nil || from.network.blocked[from.seat].Has(l.seat) {
			l.redial(min(2*within, 500*ms))
			return
		}
		_, known := to.verifier.Roster().Seat(from.key.Public())
		l.to, l.stranger, l.busyTill = to, !known, 0
		if l.stranger {
			from.verifier.Follow(to.verifier.Changes(1)...)
		}
		from.node.Connected(l.seat, l.channel)
	})
}

func (l *link) send(m wire.Message) {
	from, to, session := l.from, l.to, l.session
	if to == nil {
		return
	}
	m = from.network.carry(m)
	l.busyTill = max(l.busyTill, from.now+from.network.delay())
	to.turn(l.busyTill-from.now, func() {
		if l.session == session {
			if err := to.receive(from.seat, from.key.Public(), m); err != nil {
				to.violate("%v takes %v for faulty: %T: %v", to, from, m, err)
			}
		}
	})
}

func (n *network) carry(m wire.Message) wire.Message {
	if n.encodes {
		return must(wire.Decode(must(wire.Append(nil, m))))
	}
	return m
}

// cut breaks some links, and loses what is on its way over them.
func (n *network) cut(which func(*link) bool) {
	for _, o := range n.operators {
		for l := range o.linksTo(n.size.All()) {
			if l.to != nil && which(l) {
				l.to, l.session = nil, l.session+1
				o.turn(0, func() { o.node.Disconnected(l.seat, l.channel) })
				l.redial(50 * ms)
			}
		}
	}
}

func (n *network) reset() {
	n.note("reset")
	n.cut(func(*link) bool { return n.chance(0.4) })
}

// stall holds up an operator's links to some seats: all of them, or those of one channel, which the others then overtake.
func (n *network) stall() {
	from, to, length := n.anyone(), n.someOf(n.size.All()), n.upTo(1500*ms)
	if n.chance(0.5) {
		n.hold(from, to, length)
		return
	}
	channel := wire.Channel(n.IntN(int(wire.Channels)))
	n.note("stall of one channel", from, channel, length)
	for l := range from.linksTo(to) {
		if l.channel == channel {
			l.busyTill = max(l.busyTill, n.now+length)
		}
	}
}

// hold delays, and does not lose, what an operator sends to some seats from now on.
func (n *network) hold(from *operator, to roster.Set, length time.Duration) {
	n.note("stall", from, length)
	for l := range from.linksTo(to) {
		l.busyTill = max(l.busyTill, n.now+length)
	}
}

// partition splits the operators for a while, sometimes in one direction only. The liars reach both sides.
func (n *network) partition() {
	side, oneWay := n.someOf(n.size.All()), n.chance(0.3)
	n.note("partition", side, oneWay)
	for seat := range int(n.size) {
		n.blocked[seat] = 0
		if side.Has(seat) {
			n.blocked[seat] = n.size.All() &^ side
		} else if !oneWay {
			n.blocked[seat] = side
		}
	}
	n.cut(func(l *link) bool { return n.blocked[l.from.seat].Has(l.seat) })
	n.after(n.upTo(3*time.Second), n.heal)
}

func (n *network) heal() { n.blocked, n.pageless = [roster.MaxSeats]roster.Set{}, false }
