package rescue

import (
	"cmp"
	"slices"

	"github.com/ark-registry/ark/internal/core/fold"
	"github.com/ark-registry/ark/internal/store/frozen"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/record"
)

// carryDebts returns the markers that keep a rescue from refilling the seats' allowances, or from beginning an opening again.
func (t *tally) carryDebts(l *ledger.Ledger, rescue frozen.Rescue) (markers []*record.Record, _ error) {
	debts, times, err := t.debts(l)
	var marker *record.Record
	if err == nil && debts != (frozen.Debts{}) {
		marker, err = rescue.DebtsMarker(t.verifier.ID(), debts)
		markers = append(markers, marker)
	}
	if rules := t.verifier.Roster().Rules; err == nil && times.Agreed != 0 && (marker != nil || rules.OpensAt != 0 || rules.DrawUntil != 0) {
		marker, err = rescue.TimesMarker(t.verifier.ID(), times)
		markers = append(markers, marker)
	}
	return markers, err
}

// debts returns those of the newest certified state in any survey, or else those with which the last rescue has left the shard.
func (t *tally) debts(l *ledger.Ledger) (frozen.Debts, frozen.Times, error) {
	v, shard := t.verifier, t.base.Shard
	proven := slices.DeleteFunc(slices.Clone(t.surveys), func(s *Survey) bool {
		return len(s.Fold) == 0 || s.Checkpoint == nil || fold.Hash(s.Fold) != s.Checkpoint.Fold || !usable(v, s.Checkpoint, shard)
	})
	if len(proven) == 0 {
		last := frozen.Rescue{Version: v.LastRescue(), Shard: shard, Shards: v.Shards()}
		debts, unreadDebts := last.DebtsIn(l)
		times, unreadTimes := last.TimesIn(l)
		return debts, times, cmp.Or(unreadDebts, unreadTimes)
	}
	state := slices.MaxFunc(proven, func(a, b *Survey) int {
		return cmp.Or(compareAge(v, a.Checkpoint, b.Checkpoint), slices.Compare(a.Fold, b.Fold))
	}).Fold
	return fold.DebtsOf(state), fold.TimesOf(state), nil
}
