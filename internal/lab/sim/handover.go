package sim

import (
	"slices"

	"github.com/ark-registry/ark/record"
)

// noteTrueEnd keeps the digest that an outgoing operator logs, which its party still has when the machine is off.
func (m *machine) noteTrueEnd() {
	if end := m.node.TrueEnd(); !end.IsZero() {
		m.trueEnd = end
	}
}

// hasBeenTold stands in for a newcomer's IsTrueEnd, the administrator's --true-end. It is false unless the scenario has
// set outgoingCalls. An honest party that has held the seat then passes on the digest that its own operator has logged,
// and no other.
func (m *machine) hasBeenTold(end record.Digest) bool {
	return m.outgoingCalls && slices.ContainsFunc(m.machines, func(outgoing *machine) bool {
		return outgoing.seat == m.seat && outgoing.shard == m.shard && !outgoing.lies && outgoing.trueEnd == end
	})
}
