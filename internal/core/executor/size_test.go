package executor

import (
	"testing"

	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/core/limits"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
)

// An operator that is behind goes on only from a peer's state, so one that could not be sent would keep it out for good.
func TestTheLargestStateFitsASnapshot(t *testing.T) {
	const seats = roster.MaxSeats
	open := &tally{
		key: wire.BundleKey{Count: wire.MaxBundle, Price: wire.MaxBundle}, began: codec.MaxUint64,
		voters: []int{0}, goods: []wire.Selection{{1}},
	}
	waiting := Due{Key: wire.BundleKey{Count: 2, Price: 2}, Items: wire.Selection{1}, Holders: ^roster.Set(0)}
	sizeOf := func(tallies []*tally, waiting []Due) int {
		return len(codec.Append(nil, &State{tallies: tallies, Gate: Gate{Phase: Drawing, Waiting: waiting}}))
	}
	empty := sizeOf(nil, nil)
	forATally, forAClaim := sizeOf([]*tally{open}, nil)-empty, sizeOf(nil, []Due{waiting})-empty
	const finishedTallies = 4 << 20 // Those of a hundred seconds take less. Each needs honest receipts, which come only at the lanes' rates.
	if largest := seats*seats*limits.Default().OpenReceipts*forATally + MostWaiting*forAClaim + finishedTallies; largest > wire.MaxState {
		t.Errorf("a state can have %d bytes", largest)
	}
}
