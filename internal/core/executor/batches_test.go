package executor

import (
	"slices"
	"testing"

	"github.com/ark-registry/ark/internal/core/lanes"
	"github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

func inLane(seat int) lanes.Item {
	return lanes.Item{Bundle: &lanes.Bundle{Bundle: &wire.Bundle{Seat: seat}}}
}

func TestALaneWithAForgeryIsVerifiedApartForAWhile(t *testing.T) {
	const liar = 4
	l := newLog(t)
	ex := New(l.Session, l.Signer, nil, l.State)
	forged, err := l.Claim("example").Sign(record.Digest{1}, nil, l.Owner)
	first := &job{height: 1, opening: opening{claims: []*record.Record{l.Claim("other"), forged}, envelopes: []lanes.Item{inLane(0), inLane(liar)}}}
	if err != nil || ex.nominate(first) != nil {
		t.Fatal("the first block cannot be opened")
	}
	for _, singly := range []bool{false, true} {
		if errs := (batch{[]int{0, 1}, singly}).verify(l.Session, first); !slices.Equal(errs, []error{nil, record.ErrBadSignature}) {
			t.Errorf("the verdicts are %v, when singly is %t", errs, singly)
		}
	}
	type treatment struct{ apart, singly roster.Set }
	only := world.One(liar)
	for height, want := range map[uint64]treatment{2: {only, only}, 1 + singlyFor: {only, 0}, 1 + apartFor: {}} {
		j := &job{height: height}
		var claims, batched []int
		for i := range 500 {
			j.envelopes, claims = append(j.envelopes, inLane(i%int(l.Size))), append(claims, i)
		}
		var got treatment
		for _, b := range ex.forgers.batches(j, claims) {
			var from roster.Set
			for _, claim := range b.claims {
				from, batched = from.With(j.laneOf(claim)), append(batched, claim)
			}
			if from.Len() == 1 {
				got.apart |= from
			}
			if b.singly {
				got.singly |= from
			}
		}
		if got != want {
			t.Errorf("at height %d the lanes are verified %+v, want %+v", height, got, want)
		}
		if slices.Sort(batched); !slices.Equal(batched, claims) {
			t.Errorf("at height %d the batches do not have each claim once", height)
		}
	}
}
