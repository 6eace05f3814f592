package membership

import (
	"slices"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/wire"
)

// A peer is what this operator knows of one seat's holder.
type peer struct {
	newest    *cert.Header
	sightings sightings

	barrier     barrier
	rejoining   bool // it waits to be cleared
	nextRosters time.Duration
	report      report
}

func (p *peer) incarnation() uint64 {
	if p.newest == nil {
		return 0
	}
	return p.newest.Incarnation()
}

// Newest returns the newest header seen of a seat, or nil.
func (m *Membership) Newest(seat int) *cert.Header { return m.peers[seat].newest }

// Headers returns the newest header seen of each operator.
func (m *Membership) Headers() []*cert.Header {
	headers := make([]*cert.Header, 0, m.size)
	for i := range m.peers {
		if h := m.peers[i].newest; h != nil {
			headers = append(headers, h)
		}
	}
	return headers
}

// Incarnations returns the newest that this operator has seen signed, for each seat.
func (m *Membership) Incarnations() []uint64 {
	incarnations := make([]uint64, m.size)
	for seat := range incarnations {
		incarnations[seat] = m.peers[seat].incarnation()
	}
	return incarnations
}

// Pulse returns the part of a pulse that says where this operator stands, with any headers that a peer is owed.
func (m *Membership) Pulse(seat int) *wire.Pulse {
	p := &wire.Pulse{Remembers: !m.recovery.lost, Live: m.state == wire.Live, Roster: m.roster, Open: m.open, Headers: m.Headers()}
	if p.Live {
		p.Unsettled = m.unsettled
	} else {
		// A restored disk may hold a batch that was never sent, whose number has since been used again. That would convict.
		p.Headers = slices.DeleteFunc(p.Headers, func(h *cert.Header) bool { return h.Seat == m.self })
	}
	p.Headers = append(p.Headers, m.rebuttals(seat)...)
	return p
}

// HearPulse takes a peer's word on where it stands. The pulse's headers go to HearHeader first.
func (m *Membership) HearPulse(now time.Duration, seat int, pulse *wire.Pulse) {
	m.peers[seat].report.hear(pulse, m.roster)
	m.compare(seat, pulse.Sightings)
	if p := &m.peers[seat]; pulse.Roster < m.roster && now >= p.nextRosters {
		p.nextRosters = now + time.Second
		m.SendRosters(seat, pulse.Roster)
	}
	// Under a roster that this operator has yet to learn, some of the headers could not be read.
	if pulse.Remembers && pulse.Roster <= m.roster && m.state == wire.Starting {
		m.recovery.answered = m.recovery.answered.With(seat)
	}
}

// HearHeader takes a verified header, from its signer or from anyone else.
func (m *Membership) HearHeader(h *cert.Header) {
	p := &m.peers[h.Seat]
	switch {
	case h.Roster > m.roster || m.cfg.Verifier.Retired(h):
	case h.Seat == m.self:
		m.hearOwnHeader(h)
	default:
		m.sight(h)
		if p.newest == nil || p.newest.Compare(h) < 0 {
			m.advance(p, h)
		}
	}
}

// advance moves on to a peer's newer header.
func (m *Membership) advance(p *peer, h *cert.Header) {
	if h.Incarnation() > p.incarnation() {
		m.signer.Speak()
	}
	m.Adopt(h)
	m.unsaved = true
}

// Adopt makes a header its signer's newest. From outside, it is for the operator's own, once that is durable.
func (m *Membership) Adopt(h *cert.Header) { m.peers[h.Seat].newest = h }
