package rescue

import (
	"cmp"
	"slices"

	"github.com/ark-registry/ark/internal/core/fold"
	"github.com/ark-registry/ark/internal/store/frozen"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/record"
)

// carryDebts returns the marker that keeps a rescue from refilling the seats' allowances, if they have spent any.
func (t *tally) carryDebts(l *ledger.Ledger, rescue frozen.Rescue) ([]*record.Record, error) {
	debts, err := t.debts(l)
	if err != nil || debts == (frozen.Debts{}) {
		return nil, err
	}
	marker, err := rescue.DebtsMarker(t.verifier.ID(), debts)
	return []*record.Record{marker}, err
}

// debts returns those of the newest certified state in any survey, or else those with which the last rescue has left the shard.
func (t *tally) debts(l *ledger.Ledger) (frozen.Debts, error) {
	v, shard := t.verifier, t.base.Shard
	proven := slices.DeleteFunc(slices.Clone(t.surveys), func(s *Survey) bool {
		return len(s.Fold) == 0 || s.Checkpoint == nil || fold.Hash(s.Fold) != s.Checkpoint.Fold || !usable(v, s.Checkpoint, shard)
	})
	if len(proven) == 0 {
		return frozen.Rescue{Version: v.LastRescue(), Shard: shard, Shards: v.Shards()}.DebtsIn(l)
	}
	return fold.DebtsOf(slices.MaxFunc(proven, func(a, b *Survey) int {
		return cmp.Or(compareAge(v, a.Checkpoint, b.Checkpoint), slices.Compare(a.Fold, b.Fold))
	}).Fold), nil
}
