package node

import (
	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/desk"
	"github.com/ark-registry/ark/internal/core/slots"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
)

// Status returns the operator's account of itself.
func (n *Node) Status() wire.Status {
	return wire.Status{
		State: n.members.State(), Roster: n.members.Roster(), Checkpoint: n.world.Ledger.Checkpoint(), Incarnation: n.signer.Incarnation(),
		OpenSlots: n.slots.Len() - n.slots.Unlisted(), Present: n.world.Present, Convicted: n.members.Convicted(),
	}
}

// Evidence returns the evidence held, one case for each key. It must not be modified.
func (n *Node) Evidence() []*cert.Evidence { return n.members.Evidence() }

// Outcomes returns the certificates of the slots that wait for a checkpoint, if too few operators are present to make one.
func (n *Node) Outcomes() (outcomes []*cert.Certified) {
	if n.world.Quorate() {
		return nil
	}
	for _, r := range n.slots.Winners(n.slots.Unlisted()) {
		outcomes = append(outcomes, n.slots.Outcome(r.Slot()))
	}
	return outcomes
}

// Stats are what the operator has done since it started, and how its parts stand.
type Stats struct {
	Batches, Recoveries uint64
	Slots               slots.Counters
	Desk                desk.Counters

	InMemory   int // slots, of names and of checkpoints
	Unlisted   int // those that are decided, and wait for a checkpoint
	Waiting    [slots.Waits]int
	Outbox     desk.Gauges
	Notices    int
	Held       [roster.MaxSeats]int // bytes of each seat's bundles
	Barred     roster.Set
	OpenRoster uint64 // the oldest whose retired keys may still count here; soon after a change it is the newest
}

// Stats returns what the operator has done, and how it stands.
func (n *Node) Stats() Stats {
	s := Stats{
		Batches: n.batches, Recoveries: n.members.Recoveries(), Slots: n.slots.Counters(), Desk: n.desk.Counters(),
		InMemory: n.slots.Len() + n.checkpoints.Len(), Unlisted: n.slots.Unlisted(), Waiting: n.slots.Waiting(),
		Outbox: n.desk.Gauges(), Notices: n.ripeness.Len(), OpenRoster: n.members.OldestOpen(),
	}
	for seat := range int(n.world.Size) {
		s.Held[seat] = n.lanes[seat].Held()
		if n.lanes[seat].Barred(n.world.Now) {
			s.Barred = s.Barred.With(seat)
		}
	}
	return s
}
