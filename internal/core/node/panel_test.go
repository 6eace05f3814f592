package node

import (
	"testing"
	"time"

	"github.com/ark-registry/ark/roster"
)

func setOf(seats ...int) (set roster.Set) {
	for _, seat := range seats {
		set = set.With(seat)
	}
	return set
}

func (r *rig) wantPanel(without roster.Set) {
	r.t.Helper()
	if want := thirteen.All() &^ without; r.view.Panel != want {
		r.t.Fatalf("the panel is %013b, want %013b", r.view.Panel, want)
	}
}

func (r *rig) wantComplaints(about roster.Set) {
	r.t.Helper()
	if signed := r.members.Newest(0).Suspects; signed != about {
		r.t.Fatalf("its header complains of %013b, want %013b", signed, about)
	}
}

func TestPanelFromComplaints(t *testing.T) {
	honest := thirteen.All() &^ liars
	for _, c := range []struct {
		name           string
		by, about, out roster.Set
	}{
		{"no complaints", 0, 0, 0},
		{"two complain of one", setOf(1, 2), setOf(5), setOf(5)},
		{"one complains of two", setOf(5), setOf(1, 2), setOf(5)},
		{"the liars complain of everyone", liars, honest, liars},
		{"the honest complain of the liars", honest, liars, liars},
		// Nobody else can tell who is at fault, so this much the liars can always do.
		{"the liars gang up on one", liars, setOf(3), setOf(3)},
	} {
		t.Run(c.name, func(t *testing.T) {
			r := newRig(t, 64)
			for seat := range c.by.Seats() {
				r.last[seat].Suspects = c.about
			}
			r.batch(c.by)
			r.pass(200 * ms)
			r.wantPanel(c.out)
			if r.view.Awaited != thirteen.All() {
				t.Errorf("it awaits %013b, though it has no complaint of its own", r.view.Awaited)
			}
		})
	}
}

func TestPanelIsAQuorumEvenIfAllQuarrel(t *testing.T) {
	var d disputes
	for seat := range int(thirteen) {
		d.with[seat] = thirteen.All().Without(seat)
	}
	for _, d.excluded = range []roster.Set{0, liars, liars.With(1)} {
		if panel := d.panel(thirteen); panel.Len() != thirteen.Quorum() {
			t.Errorf("with %013b convicted, the panel is %013b", d.excluded, panel)
		}
	}
}

func TestItComplainsOfSilentPeersUntilTheyAreBack(t *testing.T) {
	r := newRig(t, 64)
	pulse := r.pulses[7]
	r.pulses[7], r.pulses[8] = nil, nil
	r.pass(silentAfter + 2*pulseEvery)
	r.wantComplaints(setOf(7, 8))
	r.pulses[7], r.pulses[8] = pulse, pulse
	r.pass(2 * pulseEvery)
	r.wantComplaints(0)
}

func TestItComplainsForAWhileOfPeersThatDoNotVote(t *testing.T) {
	r := newRig(t, 64)
	claim := r.claim(1)
	r.Submit(new(caller), claim)
	r.batch(thirteen.All()&^liars, vote(claim))
	r.pass(grace + 2*pulseEvery)
	r.wantComplaints(liars)
	r.pass(blameLasts)
	r.wantComplaints(0)
}

func TestAWithdrawnComplaintLingers(t *testing.T) {
	r := newRig(t, 64)
	for _, r.last[5].Suspects = range []roster.Set{setOf(1, 2), 0} {
		r.batch(setOf(5))
		r.pass(complaintLingers / 2)
		r.wantPanel(setOf(5))
	}
	r.pass(complaintLingers)
	r.wantPanel(0)
}

func TestAnEquivocatorLeavesThePanelForGood(t *testing.T) {
	r := newRig(t, 64)
	r.batch(setOf(4), vote(r.claim(1)))
	r.batch(setOf(4), vote(forge(claimOf(1), 0)))
	r.pass(blameLasts + 5*time.Second)
	if r.wantPanel(setOf(4)); len(r.Evidence()) != 1 {
		t.Errorf("it holds %d cases of evidence", len(r.Evidence()))
	}
}
