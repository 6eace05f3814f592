package lanes

import (
	"slices"
	"testing"

	"github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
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

func TestANarrowedWindowGrowsBackEvenly(t *testing.T) {
	r := newRig(t)
	whole := r.window(1)
	r.Narrow(world.One(1))
	for _, want := range []int{whole / 16, whole / 2, whole} {
		if r.window(1) != want || r.window(2) != whole {
			t.Errorf("the window is %d, not %d", r.window(1), want)
		}
		r.Pass(r.Backlog / 2)
	}
}

// The log counts a bundle against its lane even at the operators that the lane's seat has left out.
func TestABundleThatNeverCameFillsItsLanesWindow(t *testing.T) {
	r := newRig(t)
	for id := range byte(r.window(1)/(wire.MaxBundle*seal.SignatureCost) + 1) {
		r.Need(wire.BundleKey{Seat: 1, Count: wire.MaxBundle, ID: record.Digest{id}}, wire.All(wire.MaxBundle), 0)
	}
	if r.isOpen(1) {
		t.Error("the window is open")
	}
}

func TestAStandstillOfTheLogShutsAWindowOnlyUntilItsReceiptsAreDecided(t *testing.T) {
	r := newRig(t)
	r.Roster.Rules.ClaimBytes = 20 * r.envelope.Cost()
	var reports []*wire.Report
	for r.isOpen(1) {
		r.send(1)
		r.Pass(100 * ms)
		report := r.report(0)
		reports = append(reports, r.Report(r.Self, *report))
	}
	if r.Decide(&wire.Block{Height: 1, Reports: reports}); r.sharedRates[Claims].lanes[1].open != 0 {
		t.Errorf("%d is still open", r.sharedRates[Claims].lanes[1].open)
	}
}
