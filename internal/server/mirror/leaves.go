package mirror

import (
	"github.com/ark-registry/ark/internal/crowd"
	"github.com/ark-registry/ark/internal/net/wire"
)

// leavesPerLookup is how many leaves count as one lookup.
const leavesPerLookup = 4

// leaves returns the subtrees of as many branches as make a large reply, and how many lookups that is worth.
func (s *Service) leaves(m *wire.GetLeaves) (_ wire.Message, lookups int) {
	reply, count := &wire.Leaves{ID: m.ID, Checkpoint: s.Ledger.Checkpoint()}, 0
	if reply.Checkpoint == nil {
		return refusal(m.ID, wire.NotReady), 0
	}
	if reply.Checkpoint.Number < m.From {
		return reply, 0
	}
	for i, b := range m.Branches {
		checkpoint, subtree, err := s.Ledger.Subtree(b)
		if count += len(subtree.Leaves) + leavesPerLookup; subtree.Depth() > b.Depth {
			count += crowd.MaxLeaves // So many were read, however few are sent.
		}
		if err != nil {
			return refusal(m.ID, wire.NotReady), count / leavesPerLookup
		}
		if i > 0 && checkpoint != reply.Checkpoint {
			break
		}
		if reply.Checkpoint, reply.Subtrees = checkpoint, append(reply.Subtrees, subtree); count >= crowd.MaxLeaves {
			break
		}
	}
	return reply, count / leavesPerLookup
}
