package lanes

import (
	"slices"
	"testing"

	"github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/seal"
)

// fill has the log make so much of a seat's claims due that its window is full.
func (r *rig) fill(seat int) {
	r.Decide(&wire.Block{Height: r.height + 1})
	for r.isOpen(seat) {
		r.noteDue(&Bundle{key: wire.BundleKey{Seat: seat, Count: wire.MaxBundle}}, wire.MaxBundle)
	}
}

// served returns the seats whose waiting bundles get receipts.
func (r *rig) served() (seats []int) {
	r.Pass(r.BundleEvery)
	r.Tick(0)
	r.Work()
	for _, receipt := range world.Take(&r.receipts) {
		seats = append(seats, receipt.Bundle.Seat)
	}
	return seats
}

func TestALaneWhoseWindowIsFullWaitsAloneUntilItsClaimsAreFinished(t *testing.T) {
	r := newRig(t)
	r.fill(1)
	for _, seat := range []int{1, 2} {
		r.Receive(seat, &wire.Bundle{Seat: seat, Envelopes: []seal.Envelope{r.envelope}})
	}
	if seats := r.served(); !slices.Equal(seats, []int{2}) {
		t.Errorf("the lanes %v were served", seats)
	}
	r.Finished(r.height)
	if seats := r.served(); !slices.Equal(seats, []int{1}) {
		t.Errorf("once the claims were finished, the lanes %v were served", seats)
	}
}

func TestASeatBundlesNothingWhileItsOwnWindowIsFull(t *testing.T) {
	r := newRig(t)
	if r.fill(r.Self); r.Free(Claims) || !r.Free(Updates) {
		t.Error("a full window should hold back claims, and no updates")
	}
	if r.Finished(r.height); !r.Free(Claims) {
		t.Error("the window has not opened")
	}
}
