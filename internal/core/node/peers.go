package node

import (
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
)

const (
	// gossipTo is how many peers are shown the headers that came and went between two pulses.
	gossipTo = 3
	// A peer that reads its messages later than maxEchoLag is told nothing twice, and later than farBehind, no entries.
	maxEchoLag = 1500 * time.Millisecond
	farBehind  = 3 * time.Second
	// A slot has stalled if it is undecided after stalledAfter.
	stalledAfter = 2 * farBehind
)

// A peer is what this operator knows of one seat.
type peer struct {
	heardAt     time.Duration
	checkpoint  uint64 // as it claims
	shed        int
	live        bool
	current     bool   // it has been sent every batch that still matters
	stamp, echo uint64 // the last of its own, and of this operator's, in its pulses

	late                    uint32  // one bit for each of the last probes
	lateness                float64 // the share of many more
	blamedUntil, blameLasts time.Duration
	complaints              [roster.MaxSeats]time.Duration // until when its complaint about each of the others stands

	nextDraft, nextResend time.Duration
}

func (n *Node) pulse() *wire.Pulse {
	m := n.members.Pulse()
	m.Checkpoint, m.Stamps, m.Shed = n.checkpointNumber(), make([]uint64, n.size), n.admission.own
	for seat := range m.Stamps {
		m.Stamps[seat] = n.peers[seat].stamp
	}
	m.Stamps[n.self] = uint64(n.now.Milliseconds())
	return m
}

// sendPulses also shows a few peers the headers that came and went between pulses.
func (n *Node) sendPulses() {
	m := n.pulse()
	n.broadcast(m)
	if overtaken := n.members.Overtaken(); len(overtaken) > 0 {
		gossip := *m
		gossip.Headers = append(overtaken, m.Headers...)
		n.sendToSome(gossipTo, n.view.Awaited, &gossip)
	}
}

func (n *Node) hearPulse(seat int, m *wire.Pulse) {
	for _, h := range m.Headers {
		n.members.HearHeader(h)
	}
	p := &n.peers[seat]
	p.checkpoint, p.live, p.shed = m.Checkpoint, m.Live, m.Shed
	if len(m.Stamps) == int(n.size) {
		p.stamp, p.echo = m.Stamps[seat], m.Stamps[n.self]
	}
	p.current = p.current && m.Live
	missedSome := m.Live && !p.current
	if missedSome && n.live() && n.now >= p.nextResend && !n.spares(p) {
		p.current, p.nextResend = true, n.now+time.Second
		n.resend(seat)
	}
	n.members.HearPulse(n.now, seat, m)
}

// keepingUp returns the peers that take part, and have read what was sent to them a moment ago. Saying things again to
// the others would only put them further behind.
func (n *Node) keepingUp() (seats roster.Set) {
	for seat := range n.active().Without(n.self).Seats() {
		if n.peers[seat].behind(n.now) < maxEchoLag {
			seats = seats.With(seat)
		}
	}
	return seats
}

// sendBatch sends to all but those that have not read their messages for seconds. More would only keep them behind: they
// do better to fetch pages, and be sent what still matters when they are back.
func (n *Node) sendBatch(b *cert.Batch) {
	m := &wire.Batch{Batch: b}
	for seat := range int(n.size) {
		if p := &n.peers[seat]; len(b.Entries) > 0 && n.spares(p) {
			p.current = false
		} else {
			n.send(seat, m)
		}
	}
}

// spares reports whether to keep batches from a peer. Not while a slot has stalled: the peer may be needed, and its link
// may just be that slow.
func (n *Node) spares(p *peer) bool {
	return p.echo != 0 && p.behind(n.now) > farBehind && !n.stalled
}

// behind returns the age of the last pulse of this operator's that the peer is known to have read.
func (p *peer) behind(now time.Duration) time.Duration {
	return now - time.Duration(min(p.echo, uint64(now.Milliseconds())))*time.Millisecond
}
