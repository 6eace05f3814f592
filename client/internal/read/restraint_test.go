package read

import (
	"slices"
	"testing"
	"time"

	"github.com/ark-registry/ark/client/internal/limits"
	"github.com/ark-registry/ark/internal/net/wire"
)

// Each of these guards a rule by which a crowd of Clients keeps from making a slow registry slower.

func TestAReaderInDebtHedgesNothing(t *testing.T) {
	r := newRig(t, 2)
	r.step(0, 0)
	r.debt = 1e6
	for i := range 10 { // each is an ask of its own, and none is answered
		r.step(time.Millisecond, 1, i+1, 0)
		r.speak(0, 1)
	}
	for range 4 {
		r.step(raceEvery, 0, 10, 0)
		r.speak(0, 1)
	}
}

func TestAReaderLeavesTheOperatorsAloneForHalfOfItsTime(t *testing.T) {
	r := newRig(t, 3)
	r.step(0, 1)
	if r.bypass(r.now.Add(limits.LookupTimeout/2 - time.Millisecond)); !r.bypassed.IsZero() {
		t.Fatal("it turned to the operators too soon")
	}
	first := r.now.Add(limits.LookupTimeout/2 + time.Millisecond)
	if r.bypass(first); !r.bypassed.Equal(first) {
		t.Fatal("it did not turn to the operators")
	}
	if r.bypass(first.Add(raceEvery / 2)); !r.bypassed.Equal(first) {
		t.Fatal("it turned to them twice in a second")
	}
}

func TestAServerIsLeftAloneForTheTimeThatItNames(t *testing.T) {
	r := newRig(t, 2)
	r.step(0, 1, 1, 0)
	r.Refused(r.Servers[0], &wire.Refusal{ID: 1, Reason: wire.Overloaded, RetryMS: 900})
	r.speak(0, 1)
	r.step(0, 0, 1, 1)
	clear(r.asks)
	r.speak(0, 1)
	r.step(800*time.Millisecond, 1, 1, 2)
}

// Two of the rig's four seats are more than can lie.
func TestLookupsThatTheNearestSeatsHaveNoRoomForGoNoFarther(t *testing.T) {
	r := newRig(t, 4)
	full := func(seat int) {
		r.standing(r.Servers[seat]).refused(r.now.Add(time.Second), true)
	}
	full(0)
	if got := r.sparingFarSeats(r.now); !slices.Equal(got, r.Servers[:2]) {
		t.Errorf("%d servers are asked beside one that is full", len(got))
	}
	r.standing(r.Servers[1]).strike(r.now, outrunBan)
	if got := r.sparingFarSeats(r.now); !slices.Contains(got, r.Servers[2]) {
		t.Error("no seat takes the place of one that is banned")
	}
	if got := r.sparingFarSeats(r.now.Add(time.Second)); len(got) != 4 {
		t.Errorf("%d servers are asked when none is full", len(got))
	}
}

func TestABanOutweighsBeingNearest(t *testing.T) {
	r := newRig(t, 2)
	r.standing(r.Servers[0]).strike(r.now, outrunBan)
	if list := r.candidates(r.Servers, r.now.Add(outrunBan-time.Millisecond)); list[0].Server != r.Servers[1] {
		t.Fatal("the banned server still comes first")
	}
	if list := r.candidates(r.Servers, r.now.Add(outrunBan)); list[0].Server != r.Servers[0] {
		t.Fatal("the ban has not ended")
	}
}
