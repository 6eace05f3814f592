package node

import (
	"slices"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/wire"
)

// sunset is for how many checkpoints after a change of roster a quorum with the retired key is still honoured.
const sunset = 16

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
				n.vacate(seat)
				lost = lost || seat == n.self // the seat's votes so far are another's
			}
		}
	}
	n.cfg.Log.Info("following a new roster", "version", n.roster)
	n.sunsetAt = n.checkpointNumber() + sunset
	n.wal.speak, n.wal.dirty, n.panelStale = true, true, true
	if lost {
		n.loseMemory()
	}
	n.checkSeat()
}

// vacate forgets a seat's last holder.
func (n *Node) vacate(seat int) {
	n.peers[seat] = peer{}
	for _, s := range n.open {
		if s.winner == nil && !s.isCheckpoint() {
			s.Retire(seat)
		}
	}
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
