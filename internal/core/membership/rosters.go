package membership

import (
	"slices"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/wire"
)

// sunset is for how many checkpoints after a change of roster a quorum with the retired key is still honoured.
const sunset = 16

// SendRosters shows a peer the changes after a version.
func (m *Membership) SendRosters(seat int, after uint64) {
	if changes := m.cfg.Verifier.Changes(after); len(changes) > 0 {
		m.host.Send(seat, &wire.Rosters{Changes: changes})
	}
}

// FollowRoster moves on to the newest roster that the Verifier knows, from whomever it learned it. Locks and rounds stay.
func (m *Membership) FollowRoster() {
	v := m.cfg.Verifier
	newest := v.Roster()
	if m.roster == newest.Version() {
		return
	}
	for seat := range int(m.size) {
		m.SendRosters(seat, m.roster)
	}
	lost := false
	for ; m.roster < newest.Version(); m.roster++ {
		for seat, o := range v.RosterAt(m.roster + 1).Operators {
			if o.Key != v.RosterAt(m.roster).Operators[seat].Key {
				m.peers[seat] = peer{}
				m.host.Vacate(seat)
				lost = lost || seat == m.self // the seat's votes so far are another's
			}
		}
	}
	m.cfg.Log.Info("following a new roster", "version", m.roster)
	m.sunsetAt = m.checkpointNumber() + sunset
	m.signer.Speak()
	m.signer.Save()
	m.host.Changed(nil, nil)
	if lost {
		m.loseMemory()
	}
	m.checkSeat()
}

func (m *Membership) checkSeat() {
	if m.cfg.Verifier.RosterAt(m.roster).Operators[m.self].Key != m.cfg.Key {
		m.state = wire.Retired
		m.signer.Hush()
	}
}

// Current reports whether all of a verified quorum's keys are still in the roster.
func (m *Membership) Current(q *cert.Quorum) bool {
	return q == nil || !slices.ContainsFunc(q.Members, func(member cert.Member) bool { return m.cfg.Verifier.Retired(member.Header) })
}

// Honours reports whether a verified quorum counts. One with a retired key must, while slots that were open at the change
// are being settled. Later it must not: nobody guards retired keys, and enough of them could sign anything.
func (m *Membership) Honours(q *cert.Quorum) bool {
	return m.Current(q) || m.state == wire.Live && q.Members[0].Header.Roster+1 == m.roster && m.checkpointNumber() < m.sunsetAt
}
