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

// TimesOf returns those of an encoded State.
func TimesOf(encoded []byte) frozen.Times {
	s := peek(encoded)
	return frozen.Times{Agreed: s.Clocks.Time, Filled: s.Gate.filled}
}

// resumeAllowances gives the empty state of a restart the debts and times that its rescue has carried over.
func (s *State) resumeAllowances(t *world.Term) {
	if v := t.Verifier; s.Ended > 0 && s.Ended == v.LastRestart(t.Shard) {
		rescue := frozen.Rescue{Version: v.LastRescue(), Shard: t.Shard, Shards: v.Shards()}
		debts, err := rescue.DebtsIn(t.Ledger)
		t.Fail(err)
		times, err := rescue.TimesIn(t.Ledger)
		t.Fail(err)
		s.Gate.owed, s.Gate.filled, s.Clocks.Time = debts, times.Filled, times.Agreed
		if t.Roster.Rules.Revised() {
			s.Clocks.stood = max(times.Filled*1000, times.Agreed) - times.Agreed
		}
		for seat := range int(t.Size) { // A state in which no seat has a clock is stored without its time.
			s.Clocks.Seats[seat] = times.Agreed
		}
	}
}
