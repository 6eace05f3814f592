package node

import (
	"slices"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/wire"
	"github.com/ark-registry/ark/roster"
)

const (
	// recentHeaders is how many of a peer's headers are kept, to compare with those that others were shown.
	recentHeaders = 128
	gossipTo      = 3
	maxEchoLag    = 1500 * time.Millisecond
	farBehind     = 3 * time.Second
	// sunset is for how many checkpoints after a change of roster a quorum with the retired key is still honoured.
	sunset = 16
)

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
	if p.current = p.current && m.Live; m.Live && !p.current && n.live() && n.now >= p.nextResend && (p.echo == 0 || p.behind(n.now) < farBehind) {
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
		if p := &n.peers[seat]; p.echo != 0 && len(b.Entries) > 0 && p.behind(n.now) > farBehind {
			p.current = false
		} else {
			n.send(seat, m)
		}
	}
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
			n.journal.speak = n.journal.speak || h.Incarnation() > p.incarnation()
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

// accuse convicts an operator if what looks like a clash really is one.
func (n *Node) accuse(e *cert.Evidence) {
	if e != nil && !n.convicted().Has(e.Seat()) && n.cfg.Verifier.Evidence(e) == nil {
		n.convict(e)
	}
}

// convict keeps verified evidence and passes it on, unless there is some against that key already.
func (n *Node) convict(e *cert.Evidence) {
	v := n.cfg.Verifier
	if slices.ContainsFunc(n.evidence, func(held *cert.Evidence) bool { return v.Key(held.A.Header) == v.Key(e.A.Header) }) {
		return
	}
	n.cfg.Log.Warn("evidence of lying", "evidence", e.String())
	n.evidence = append(slices.Clip(n.evidence), e)
	n.journal.dirty, n.panelStale = true, true
	n.broadcast(&wire.Evidence{Cases: []*cert.Evidence{e}})
}

func (n *Node) convicted() (seats roster.Set) {
	for _, e := range n.evidence {
		if !n.cfg.Verifier.Retired(e.A.Header) {
			seats = seats.With(e.Seat())
		}
	}
	return seats
}

func (n *Node) sendRosters(seat int, after uint64) {
	if changes := n.cfg.Verifier.Changes(after); len(changes) > 0 {
		n.send(seat, &wire.Rosters{Changes: changes})
	}
}

// followRoster moves on to the newest roster that the Verifier knows, from whomever it learned it. Locks and rounds stay.
func (n *Node) followRoster() {
	v := n.cfg.Verifier
	newest := v.Roster()
	if n.roster == newest.Version() {
		return
	}
	for seat := range int(n.size) {
		n.sendRosters(seat, n.roster)
	}
	lost := false
	for ; n.roster < newest.Version(); n.roster++ {
		for seat, o := range v.RosterAt(n.roster + 1).Operators {
			if o.Key != v.RosterAt(n.roster).Operators[seat].Key {
				n.peers[seat] = peer{}
				lost = lost || seat == n.self // the seat's votes so far are another's
			}
		}
	}
	n.cfg.Log.Info("following a new roster", "version", n.roster)
	n.sunsetAt = n.checkpointNumber() + sunset
	n.journal.speak, n.journal.dirty, n.panelStale = true, true, true
	if lost {
		n.loseMemory()
	}
	n.checkSeat()
}

func (n *Node) checkSeat() {
	if n.cfg.Verifier.RosterAt(n.roster).Operators[n.self].Key != n.cfg.Key.Public() {
		n.state = wire.Retired
		n.witness.close()
	}
}

// standing reports whether all of a verified quorum's keys are still in the roster.
func (n *Node) standing(q *cert.Quorum) bool {
	return q == nil || !slices.ContainsFunc(q.Members, func(m cert.Member) bool { return n.cfg.Verifier.Retired(m.Header) })
}

// honours reports whether a verified quorum counts. One with a retired key must, while slots that were open at the change
// are being settled. Later it must not: nobody guards retired keys, and enough of them could sign anything.
func (n *Node) honours(q *cert.Quorum) bool {
	return n.standing(q) || n.state == wire.Live && q.Members[0].Header.Roster+1 == n.roster && n.checkpointNumber() < n.sunsetAt
}
