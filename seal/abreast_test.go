package seal

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/ark-registry/ark/internal/simd"
	"github.com/ark-registry/ark/roster"
)

func withoutVectors(do func()) {
	defer func(hashes, multiplies bool) { simd.Hashes, simd.Multiplies = hashes, multiplies }(simd.Hashes, simd.Multiplies)
	simd.Hashes, simd.Multiplies = false, false
	do()
}

// Operators with and without vector instructions must make the same of every envelope, or their folds would part.
func TestOfferAllDoesWhatOfferDoesWithoutVectors(t *testing.T) {
	dice, states := rand.New(rand.NewPCG(1, 2)), map[state]int{}
	for _, size := range []roster.Size{4, 7, 13, 16} {
		w := newWorld(size)
		claim := w.typical()
		shard := shardOf(claim)
		for range 6 {
			var plain []Opening
			columns := make([][]byte, size)
			for range 1 + dice.IntN(3*abreast) {
				shares, liar := w.sealer.drawShares(), dice.IntN(int(size))
				flaw := dice.IntN(8)
				if flaw == 0 { // The claimant misdeals.
					shares[liar][0] ^= 1
				}
				e := w.sealer.enclose(shard, shares, paddedBody(claim, size))
				switch flaw {
				case 1:
					shares[liar][dice.IntN(ShareSize)] ^= 1
				case 2:
					shares[liar] = Share{}
				}
				for seat := range columns {
					columns[seat] = append(columns[seat], shares[seat][:]...)
				}
				plain = append(plain, w.openers[shard][0].Begin([]Envelope{e, e.CopyFor(0), e.CopyFor(0).CopyFor(1)}[dice.IntN(3)]))
			}
			quick, seats := slices.Clone(plain), dice.Perm(int(size))[:size.OneHonest()+dice.IntN(2)]
			for _, seat := range slices.Insert(seats, 1, seats[0]) { // One column comes twice.
				OfferAll(quick, seat, columns[seat])
				withoutVectors(func() {
					for i := range plain {
						plain[i].Offer(seat, Share(columns[seat][i*ShareSize:]))
					}
				})
				if !reflect.DeepEqual(plain, quick) {
					t.Fatalf("among %d seats, the openings differ after the column of seat %d", size, seat)
				}
			}
			for i := range quick {
				states[quick[i].state]++
			}
		}
	}
	if len(states) != 4 {
		t.Errorf("the openings have ended in these states only: %v", states)
	}
}
