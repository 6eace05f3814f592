package membership

import (
	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
)

// A quorum that holds a retired key may be the only thing that can free a lock, finish a slot or lead to a checkpoint, so
// operators must accept it for a while. Nobody guards retired keys, so they must not accept it for ever. The end is not a
// time or a count, which each operator would reach at another moment. It is a fact that a quorum reports: every slot of
// the old roster is in the ledger. The roster is then closed. journal/changing-the-roster.md has the argument in full.
//
//   - Each live operator reports the oldest roster that is unsettled for it: one under which it has spoken in a slot that is
//     not in its ledger, or which certified its checkpoint.
//   - An operator closes a roster once 9 operators, itself among them, have settled that roster, each by a checkpoint that
//     it has reached. Every real quorum of the roster has an honest member among the 9, so it can bring no more news.
//   - A quorum with a retired key counts only while its roster is open to 9 operators, the one that judges among them.
//
// So whoever has closed the most holds a checkpoint that all the honest accept, and progress needs no liar. And once 5
// honest operators have closed a roster, its retired keys cannot deceive even an operator that comes back from far behind.

// A report is what a peer's pulses have said about old rosters.
type report struct {
	open      uint64 // the oldest roster that the peer has not closed; 0 until it has said so under this operator's roster
	unsettled uint64 // the oldest roster that is unsettled for the peer; 0 until it has said so
	// settledBy is the peer's checkpoint when it first said that. Its later ones could stay ahead of this operator's for ever.
	settledBy uint64
}

func (r *report) hear(pulse *wire.Pulse, current uint64) {
	r.open = 0
	if pulse.Remembers && pulse.Roster >= current {
		r.open = pulse.Open
	}
	if pulse.Unsettled != r.unsettled {
		r.unsettled, r.settledBy = pulse.Unsettled, pulse.Checkpoint
	}
}

// OldestOpen returns the oldest roster that the operator has not closed.
func (m *Membership) OldestOpen() uint64 { return m.open }

// Honours reports whether a verified quorum counts.
func (m *Membership) Honours(q *cert.Quorum) bool {
	if !m.holdsRetiredKey(q) {
		return true
	}
	version := q.Members[0].Header.Roster
	openTo := m.peersWho(func(r report) bool { return r.open != 0 && r.open <= version })
	if !m.recovery.lost {
		openTo = openTo.With(m.self)
	}
	return m.open <= version && openTo.Len() >= m.size.Quorum()
}

// reviewClosing closes the rosters that a quorum has settled. The operator must be live.
func (m *Membership) reviewClosing() {
	if m.open == m.roster {
		m.unsettled = m.open
		return
	}
	m.unsettled = m.oldestUnsettled()
	reached := m.host.Reached()
	for m.open < m.unsettled {
		settled := m.peersWho(func(r report) bool { return r.unsettled > m.open && r.settledBy <= reached })
		if settled.With(m.self).Len() < m.size.Quorum() {
			return
		}
		m.cfg.Log.Info("closing an old roster; its retired keys no longer count", "version", m.open)
		m.open++
		m.signer.Save()
	}
}

// oldestUnsettled works out this operator's own report.
func (m *Membership) oldestUnsettled() uint64 {
	// Until a batch under the new roster is durable, one under the old may still be on its way to the disk.
	own := m.peers[m.self].newest
	if own == nil {
		return m.open
	}
	oldest := own.Roster
	if batches := m.signer.Issued(m.host.Floor()); len(batches) > 0 {
		oldest = batches[0].Header.Roster
	}
	if certificate := m.host.Checkpoint().Certificate; certificate != nil {
		oldest = min(oldest, certificate.Members[0].Header.Roster)
	}
	return max(oldest, m.open)
}

func (m *Membership) peersWho(said func(report) bool) (seats roster.Set) {
	for seat := range m.size.All().Without(m.self).Seats() {
		if said(m.peers[seat].report) {
			seats = seats.With(seat)
		}
	}
	return seats
}
