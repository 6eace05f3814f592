package fold

import (
	"slices"
	"testing"

	"github.com/ark-registry/ark/internal/core/lanes"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

func inLane(seat int) lanes.Item {
	return lanes.Item{Bundle: &lanes.Bundle{Bundle: &wire.Bundle{Seat: seat}}}
}

func TestALaneWithAForgeryIsVerifiedApartForAWhile(t *testing.T) {
	const liar = 4
	l := newLog(t)
	f := New(l.Term, l.Signer, nil, l.State)
	forged, err := l.Claim("example").Sign(record.Digest{1}, nil, l.Owner)
	first := &job{height: 1, opening: opening{claims: []*record.Record{l.Claim("other"), forged}, envelopes: []lanes.Item{inLane(0), inLane(liar)}}}
	if err != nil || f.nominate(first) != nil {
		t.Fatal("the first block cannot be opened")
	}
	for height, wantApart := range map[uint64][]int{2: {liar}, 1 + apartFor: nil} {
		j := &job{height: height}
		var claims, apart []int
		for i := range 500 {
			j.envelopes, claims = append(j.envelopes, inLane(i%int(l.Size))), append(claims, i)
		}
		batches := f.forgers.batches(j, claims)
		for _, batch := range batches {
			if lane := j.laneOf(batch[0]); !slices.ContainsFunc(batch, func(claim int) bool { return j.laneOf(claim) != lane }) {
				apart = append(apart, lane)
			}
		}
		if !slices.Equal(apart, wantApart) {
			t.Errorf("at height %d the lanes %v have batches of their own, want %v", height, apart, wantApart)
		}
		if !slices.Equal(slices.Sorted(slices.Values(slices.Concat(batches...))), claims) {
			t.Errorf("at height %d the batches do not have each claim once", height)
		}
	}
}
