package fold

import (
	"github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/internal/store/frozen"
)

// DebtsOf returns how far each seat's allowance is from full in an encoded State, but for the claims that wait for a draw. A rescue drops those.
func DebtsOf(encoded []byte) frozen.Debts {
	g := &peek(encoded).Gate
	g.index()
	for key := range g.holders {
		g.owed[key.Seat] -= min(g.owed[key.Seat], uint64(key.Price)*secondsInADay)
	}
	return g.owed
}

// resumeAllowances gives the empty state of a restart the debts that its rescue has carried over.
func (s *State) resumeAllowances(t *world.Term) {
	if v := t.Verifier; s.Ended > 0 && s.Ended == v.LastRestart(t.Shard) {
		var err error
		s.Gate.owed, err = frozen.Rescue{Version: v.LastRescue(), Shard: t.Shard, Shards: v.Shards()}.DebtsIn(t.Ledger)
		t.Fail(err)
	}
}
