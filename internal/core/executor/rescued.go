package executor

import (
	"cmp"

	"github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/internal/store/frozen"
	"github.com/ark-registry/ark/record"
)

// Markers returns the records by which a rescue carries the state of a replayed executor over. Without them the rescue
// would refill the seats' allowances, lose the last bills, or begin an opening again. The claims that wait for a draw
// are dropped, and their price is given back.
func (ex *Executor) Markers(rescue frozen.Rescue) (markers []*record.Record, err error) {
	v, g := ex.session.Verifier, &ex.state.Gate
	debts, times := frozen.Debts(g.owed), frozen.Times{Agreed: ex.state.Clocks.Time, Filled: g.filled}
	for key := range g.holders {
		debts[key.Seat] -= min(debts[key.Seat], uint64(key.Price)*secondsInADay)
	}
	var marker *record.Record
	if debts != (frozen.Debts{}) {
		marker, err = rescue.DebtsMarker(v.ID(), debts)
		markers = append(markers, marker)
	}
	hasOpening := v.Roster().Rules.OpensAt != 0 || v.Roster().Rules.DrawUntil != 0
	if err == nil && times.Agreed != 0 && (marker != nil || hasOpening) {
		marker, err = rescue.TimesMarker(v.ID(), times)
		markers = append(markers, marker)
	}
	markers = append(markers, ex.lastSheets()...)
	return markers, cmp.Or(err, ex.session.Err())
}

// resumeAllowances fills in the empty state with which a shard restarts after a rescue. It restores the allowances'
// debts and the times that the rescue has carried over.
func (s *State) resumeAllowances(sess *world.Session) {
	if v := sess.Verifier; s.Ended > 0 && s.Ended == v.LastRestart(sess.Shard) {
		rescue := frozen.Rescue{Version: v.LastRescue(), Shard: sess.Shard, Shards: v.Shards()}
		debts, err := rescue.DebtsIn(sess.Ledger)
		sess.Fail(err)
		times, err := rescue.TimesIn(sess.Ledger)
		sess.Fail(err)
		s.Gate.owed, s.Gate.filled, s.Clocks.Time = debts, times.Filled, times.Agreed
		if sess.Roster.Rules.Revised() {
			s.Clocks.stood = max(times.Filled*1000, times.Agreed) - times.Agreed
		}
		for seat := range int(sess.Size) { // A state in which no seat has a clock is stored without its time.
			s.Clocks.Seats[seat] = times.Agreed
		}
	}
}
