package membership

import (
	"slices"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// SendRosters shows a peer the changes after a version.
func (m *Membership) SendRosters(seat int, after uint64) {
	if changes := m.cfg.Verifier.Changes(after); len(changes) > 0 {
		m.host.Send(seat, &wire.Rosters{Changes: changes})
	}
}

// FollowRoster moves on to the newest roster that the Verifier knows, from whomever it learned it. Locks and rounds stay.
func (m *Membership) FollowRoster() {
	v := m.cfg.Verifier
	newest, rescue := v.Roster(), uint64(0)
	if m.roster == newest.Version() {
		return
	}
	for _, change := range v.Rescues() {
		if change.Record.Version <= newest.Version() { // another goroutine may have followed one more
			rescue = change.Record.Version
		}
	}
	for seat := range int(m.size) {
		m.SendRosters(seat, m.roster)
		m.peers[seat].report.open = 0 // it may date from long before the change
	}
	// An operator that has applied a rescue starts under its roster. One that only hears of it joins as if it had lost its
	// memory, since nothing that it remembers counts any more, and its ledger may hold what the rescue gave up.
	rescued := m.roster < rescue
	m.open = max(m.open, rescue)
	lost := false
	for ; m.roster < newest.Version(); m.roster++ {
		for seat, o := range v.RosterAt(m.roster + 1).Operators {
			outgoing := v.RosterAt(m.roster).Operators[seat].Key
			if !rescued && (o.Key == outgoing || seat == m.self && m.canHandOver(outgoing)) {
				continue
			}
			m.peers[seat] = peer{}
			m.host.Vacate(seat)
			lost = lost || seat == m.self // the seat's votes so far are another's
		}
	}
	m.cfg.Log.Info("following a new roster", "version", m.roster)
	m.signer.Speak()
	m.signer.Save()
	m.host.Restate()
	if lost {
		m.loseMemory()
	}
	m.checkSeat()
}

// canHandOver reports whether this operator is the one that a change retires, and knows its log to hold all that it has
// said. It then keeps the log. The seat's next key can start from that directory as from its own, with no need of the 9
// peers that clear a newcomer: where 4 lie, only 8 would be left to do so. A copy from before the change, or from after a
// further change of the seat, is lost memory to whoever starts from it.
func (m *Membership) canHandOver(outgoing record.PublicKey) bool {
	return outgoing == m.cfg.Key && m.state == wire.Live
}

func (m *Membership) checkSeat() {
	if m.cfg.Verifier.RosterAt(m.roster).Operators[m.self].Key != m.cfg.Key {
		m.state = wire.Retired
		m.signer.Hush()
	}
}

// Outdated reports whether a checkpoint was certified under an older roster. Another is then due: readers refuse one with
// a retired key, and the old roster cannot be closed while the operator's checkpoint rests on it.
func (m *Membership) Outdated(k *cert.CertifiedCheckpoint) bool {
	return k.Certificate != nil && k.Certificate.Members[0].Header.Roster < m.roster
}

func (m *Membership) holdsRetiredKey(q *cert.Quorum) bool {
	return slices.ContainsFunc(q.Members, func(member cert.Member) bool { return m.cfg.Verifier.Retired(member.Header) })
}
