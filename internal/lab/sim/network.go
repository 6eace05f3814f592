package sim

import (
	"time"

	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/trust"
	"github.com/ark-registry/ark/roster"
)

// The network joins the machines of each shard. As with TCP, a connection keeps its order, and loses messages only by breaking.
type network struct {
	*world
	latency time.Duration
	spikes  float64 // the chance that a message, or a piece of work, takes very long
	encodes bool    // messages travel as bytes, which is slower
	doubles bool    // the channel of votes has two connections, and each message goes over both
	blocked [roster.MaxSeats]roster.Set
	// drops lets a scenario lose single messages, which no real network does without breaking a connection.
	drops func(from, to *machine, m wire.Message) bool
}

// A route is the connections on which one machine speaks to another: one for each channel, and a second for votes.
type route struct {
	from, to    *machine
	connections [wire.Channels + 1]connection
}

const secondVotes = wire.Channels

type connection struct {
	up       bool
	session  int
	busyTill time.Duration
}

func (n *network) delay() time.Duration {
	if n.chance(n.spikes) {
		return n.upTo(700 * ms)
	}
	return n.latency/2 + n.upTo(n.latency)
}

// open reports whether the two machines can reach each other, and take each other for peers.
func (r *route) open() bool {
	from, to := r.from, r.to
	return from.node != nil && to.node != nil && !from.network.blocked[from.seat].Has(to.seat) && from.adversary.joins(from, to) &&
		from.takes(to.seat, to.public) && to.takes(from.seat, from.public)
}

// maintain makes the connections that can be made, and breaks the others, again and again.
func (n *network) maintain() {
	for _, m := range n.machines {
		if m.node != nil && len(n.changes) > 0 && n.chance(0.2) {
			m.askForRosters()
			if m.shards > 1 && m.node.Stats().TakenUp < m.verifier.Roster().Version() || m.isLeaving() {
				m.seeShard()
			}
		}
		for _, r := range m.routes {
			r.maintain()
		}
	}
	n.after(n.upTo(80*ms), n.maintain)
}

func (r *route) maintain() {
	if !r.open() {
		r.cut()
		return
	}
	for i := range r.connections {
		if c := &r.connections[i]; !c.up && r.from.chance(0.8) {
			c.up, c.busyTill = true, 0
			r.from.turn(0, func() { r.from.node.Connected(r.to.seat) })
		}
	}
}

func (r *route) cut() {
	for i := range r.connections {
		r.connections[i].cut()
	}
}

func (c *connection) cut() { c.up, c.session = false, c.session+1 }

func (r *route) send(m wire.Message) {
	n := &r.from.network
	if n.drops != nil && n.drops(r.from, r.to, m) {
		return
	}
	genuine, late := m, time.Duration(0)
	if r.from.lies || r.to.lies {
		if m, late = n.adversary.tamper(r.from, r.to, m); m == nil {
			return
		}
	}
	verify := r.mustVerify(m) || m != genuine && !r.to.lies
	if n.encodes {
		m = must(wire.Decode(must(wire.Append(nil, m))))
	}
	channel := wire.ChannelOf(m)
	if r.carry(channel, m, late, verify); channel == wire.Votes && n.doubles {
		r.carry(secondVotes, m, late, verify)
	}
}

// mustVerify reports whether the receiver should check a message's signatures. Most checks of the commonest messages
// are skipped, if the receiver knows the roster that they were made under. They would take most of a run's time.
func (r *route) mustVerify(m wire.Message) bool {
	switch m.(type) {
	case *wire.Batch, *wire.Reports, *wire.Proposal, *wire.Passed, *wire.Heartbeat, *wire.Checkpoint, *wire.NewView, *wire.Leave, *wire.Blocks:
		return r.to.node == nil || r.from.verifier.Roster().Version() != r.to.verifier.Roster().Version() || r.from.chance(0.02) || r.to.lacksRosterOf(m)
	}
	return true
}

// lacksRosterOf reports whether a message is a checkpoint under a roster that the machine does not know. Its sender may not either, if it
// has lost its changes of roster and kept its ledger.
func (m *machine) lacksRosterOf(message wire.Message) bool {
	k, ok := message.(*wire.Checkpoint)
	return ok && trust.RosterOf(m.verifier, k.Certified) > m.verifier.Roster().Version()
}

func (r *route) carry(channel wire.Channel, m wire.Message, late time.Duration, verify bool) {
	from, to, c := r.from, r.to, &r.connections[channel]
	if !c.up {
		return
	}
	session, arrival := c.session, max(c.busyTill, from.now+late)
	if _, inTheBatchsPacket := m.(*wire.Progress); !inTheBatchsPacket {
		arrival = max(c.busyTill, from.now+late+from.network.delay())
	}
	if channel != wire.Claims { // Their bundles travel over several connections, and so in any order.
		c.busyTill = arrival
	}
	to.turn(arrival-from.now, func() {
		switch {
		case c.session != session:
		case !to.takes(from.seat, from.public):
			r.cut()
		default:
			_, isRosters := m.(*wire.Rosters) // One that has been shown a rival of a change passes it on in good faith.
			if err := to.receive(from.seat, m, verify); err != nil && !from.lies && !(from.exposed && isRosters) {
				to.violate("%v takes %v for a liar: %T: %v", to, from, m, err)
			}
		}
	})
}

// cut breaks some routes, and loses what is on its way over them.
func (n *network) cut(which func(*route) bool) {
	for _, m := range n.machines {
		for _, r := range m.routes {
			if which(r) {
				r.cut()
			}
		}
	}
}

// reset breaks single connections.
func (n *network) reset() {
	n.note("resets")
	for _, m := range n.machines {
		for _, r := range m.routes {
			for i := range r.connections {
				if n.chance(0.3) {
					r.connections[i].cut()
				}
			}
		}
	}
}

// stall holds up a machine's connections to some seats: all of them, or one, which the others then overtake.
func (n *network) stall() {
	from, to, length := oneOf(n.world, n.machines...), n.someSeats(), n.upTo(2500*ms)
	only := n.IntN(2 * int(secondVotes))
	n.note("stalls", from, to, length, only)
	for _, r := range from.routes {
		for i := range r.connections {
			if c := &r.connections[i]; to.Has(r.to.seat) && (i == only || only > int(secondVotes)) {
				c.busyTill = max(c.busyTill, n.now+length)
			}
		}
	}
}

// split keeps some seats from reaching the others, and unless oneWay from being reached. The liars' seats reach both sides.
func (n *network) split(side roster.Set, oneWay bool) {
	n.note("partitions", side, oneWay)
	honest := n.size.All() &^ n.adversary.seatsIn(n.referee.roster())
	n.heal()
	for seat := range honest.Seats() {
		if side.Has(seat) {
			n.blocked[seat] = honest &^ side
		} else if !oneWay {
			n.blocked[seat] = honest & side
		}
	}
	n.cut(func(r *route) bool { return n.blocked[r.from.seat].Has(r.to.seat) })
}

// isolate keeps a seat from reaching any other, and from being reached.
func (n *network) isolate(seat int) {
	n.note("isolations", seat)
	for other := range int(n.size) {
		n.blocked[other] = n.blocked[other].With(seat)
	}
	n.blocked[seat] = n.size.All()
}

func (n *network) heal() { n.blocked = [roster.MaxSeats]roster.Set{} }
