package node

import (
	"slices"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
)

const (
	// recentHeaders is how many of a peer's headers are kept, to compare with those that others were shown.
	recentHeaders = 128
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
	newest      *cert.Header
	recent      [recentHeaders]*cert.Header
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

	barrier   barrier
	rejoining bool // it waits to be cleared

	nextDraft, nextRosters, nextResend time.Duration
}

func (p *peer) incarnation() uint64 {
	if p.newest == nil {
		return 0
	}
	return p.newest.Incarnation()
}

// headers returns the newest header seen of each operator.
func (n *Node) headers() []*cert.Header {
	headers := make([]*cert.Header, 0, n.size)
	for i := range n.peers {
		if h := n.peers[i].newest; h != nil {
			headers = append(headers, h)
		}
	}
	return headers
}

func (n *Node) pulse() *wire.Pulse {
	m := &wire.Pulse{
		Remembers: !n.recovery.lost, Live: n.state == wire.Live, Roster: n.roster, Checkpoint: n.checkpointNumber(),
		Headers: n.headers(), Stamps: make([]uint64, n.size), Shed: n.admission.own,
	}
	if !m.Live {
		// A restored disk may hold a batch that was never sent, whose number has since been used again. That would convict.
		m.Headers = slices.DeleteFunc(m.Headers, func(h *cert.Header) bool { return h.Seat == n.self })
	}
	for seat := range m.Stamps {
		m.Stamps[seat] = n.peers[seat].stamp
	}
	m.Stamps[n.self] = uint64(n.now.Milliseconds())
	return m
}

// sendPulses also shows a few peers the headers that came and went between pulses. Otherwise a liar could hide a
// two-faced batch by following it at once with an honest one.
func (n *Node) sendPulses() {
	m := n.pulse()
	n.broadcast(m)
	if len(n.overtaken) > 0 {
		gossip := *m
		gossip.Headers, n.overtaken = append(n.overtaken, m.Headers...), nil
		n.sendToSome(gossipTo, n.view.Awaited, &gossip)
	}
}

func (n *Node) hearPulse(seat int, m *wire.Pulse) {
	for _, h := range m.Headers {
		n.hearHeader(h)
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
	if m.Roster < n.roster && n.now >= p.nextRosters {
		p.nextRosters = n.now + time.Second
		n.sendRosters(seat, m.Roster)
	}
	// Under a roster that this operator has yet to learn, some of the headers could not be read.
	if m.Remembers && m.Roster <= n.roster && n.state == wire.Starting {
		n.recovery.answered = n.recovery.answered.With(seat)
	}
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

// hearHeader takes a verified header, from its signer or from anyone else.
func (n *Node) hearHeader(h *cert.Header) {
	p := &n.peers[h.Seat]
	switch seen := p.recent[h.Number%recentHeaders]; {
	case h.Roster > n.roster || n.cfg.Verifier.Retired(h):
	case h.Seat == n.self:
		n.hearOwnHeader(h)
	case seen != nil && seen.Compare(h) == 0:
		if seen.Signature != h.Signature {
			var e cert.Evidence
			e.A.Header, e.B.Header = seen, h
			n.accuse(&e)
		}
	default:
		if seen == nil || seen.Compare(h) < 0 {
			p.recent[h.Number%recentHeaders] = h
		}
		if p.newest == nil || p.newest.Compare(h) < 0 {
			n.wal.speak = n.wal.speak || h.Incarnation() > p.incarnation()
			if p.newest != nil && len(n.overtaken) < wire.MaxGossip-roster.MaxSeats && !n.convicted().Has(h.Seat) {
				n.overtaken = append(n.overtaken, p.newest)
			}
			n.adoptHeader(h)
			n.headersUnsaved = true
		}
	}
}

func (n *Node) adoptHeader(h *cert.Header) {
	p := &n.peers[h.Seat]
	if p.newest == nil || p.newest.Suspects != h.Suspects {
		if n.panelStale = true; p.newest != nil {
			for seat := range p.newest.Suspects.Seats() {
				p.complaints[seat] = n.now + complaintLingers
			}
		}
	}
	p.newest = h
}
