package lanes

import (
	"slices"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/seal"
)

// Four liars keep their lanes full. In a rush each may have five claims for every four of the busiest honest seat.
func TestInARushNoLaneGetsMuchMoreThanTheFifthBusiest(t *testing.T) {
	const perTurn = 8
	even, uneven := slices.Repeat([]int{4}, 8), []int{2, 4, 1}
	for name, c := range map[string]struct {
		late   bool
		honest []int // what each seat sends in a turn
		want   int   // for a liar, in a turn
	}{
		"nobody else sends":                      {false, nil, perTurn},
		"all is well":                            {false, []int{5}, perTurn},
		"a rush":                                 {false, even, 5},
		"claims are late":                        {true, even, 5},
		"claims are late, and few seats send":    {true, uneven, 5},
		"claims are late, and nobody else sends": {true, nil, perTurn / 2},
	} {
		r := newRig(t)
		r.Roster.Rules.ClaimBytes = perTurn * r.envelope.Cost() * int(time.Second/r.BundleEvery)
		if c.late {
			r.unfinished.lateUntil = world.Never
		}
		const warmUp, turns = 300, 100
		served := 0
		for turn := range warmUp + turns {
			for seat, count := range append([]int{0, perTurn, perTurn, perTurn, perTurn}, c.honest...) {
				if count > 0 {
					r.Receive(seat, &wire.Bundle{Seat: seat, Number: uint64(turn), Envelopes: slices.Repeat([]seal.Envelope{r.envelope}, count)})
				}
			}
			for _, b := range r.all { // The log keeps up, so no window fills.
				r.discharge(b)
			}
			r.Pass(r.BundleEvery)
			r.Tick(0)
			r.Work()
			for _, receipt := range world.Take(&r.receipts) {
				if turn >= warmUp && receipt.Bundle.Seat == 1 {
					served += receipt.Bundle.Count
				}
			}
		}
		if served < (turns-5)*c.want || served > (turns+5)*c.want {
			t.Errorf("%s: a liar's lane had %d claims in %d turns, and should have had %d in each", name, served, turns, c.want)
		}
	}
}
