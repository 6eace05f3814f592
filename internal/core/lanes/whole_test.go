package lanes

import (
	"testing"

	"github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
	"github.com/ark-registry/ark/seal"
)

// fetchFromAMisdealersLane has each holder that is asked send the bundle, whole if it is among some, and returns the
// copy that the operator has taken.
func (r *rig) fetchFromAMisdealersLane(holders, haveWhole roster.Set) *wire.Bundle {
	const misdealer = 5
	r.demandWhole(misdealer)
	r.demandAlong(misdealer, 0b1111_1111_0)
	r.Pass(r.Patience)
	whole := &wire.Bundle{Seat: misdealer, Envelopes: []seal.Envelope{r.envelope}}
	b := r.Need(whole.Key(), wire.All(1), holders)
	for range 2 * r.Size {
		r.Tick(0)
		for peer := range holders.Seats() {
			switch {
			case len(r.owed[peer]) == 0:
			case haveWhole.Has(peer):
				r.Copy(peer, &wire.Copy{Key: whole.Key(), Bundle: whole})
			default:
				r.Copy(peer, &wire.Copy{Key: whole.Key(), Bundle: whole.CopyFor(r.Self)})
			}
		}
	}
	return b.Bundle
}

// demandAlong has some peers ask for whole envelopes from a lane.
func (r *rig) demandAlong(lane int, peers roster.Set) {
	for peer := range peers.Seats() {
		r.HearHeartbeat(peer, &wire.Heartbeat{Whole: world.One(lane)})
	}
}

func TestFourLiarsCannotDrawWholeEnvelopes(t *testing.T) {
	r := newRig(t)
	if r.demandAlong(r.Self, 0b11110); r.owesWhole(1, r.Self) {
		t.Error("a liar is owed whole envelopes, although only four ask")
	}
	if r.demandAlong(r.Self, world.One(5)); !r.owesWhole(5, r.Self) || r.owesWhole(6, r.Self) {
		t.Error("whole envelopes should go to the five who ask, and to nobody else")
	}
}

// The others have restarted since the lane misdealt, so its seat sends slips.
func TestAnOperatorThatAloneWantsWholeEnvelopesTakesSlips(t *testing.T) {
	r := newRig(t)
	r.demandWhole(5)
	r.demandAlong(5, 0b11110)
	r.Pass(r.Patience)
	if slips := (&wire.Bundle{Seat: 5, Envelopes: []seal.Envelope{r.envelope}}).CopyFor(r.Self); r.spurns(slips) {
		t.Error("the operator would drop all of an honest seat's bundles")
	}
}

func TestFourLiarsCannotPassOffACutCopyFromALaneThatMisdeals(t *testing.T) {
	const liars = roster.Set(0b11110)
	for honest := 6; honest <= 12; honest++ {
		r := newRig(t)
		r.failed[honest] = 1 // so that it is asked last
		if b := r.fetchFromAMisdealersLane(liars.With(honest), world.One(honest)); b == nil || !r.isWhole(b) {
			t.Errorf("with seat %d to ask, the operator has no whole copy", honest)
		}
	}
}

// The only holder that is up took the bundle before the demand began.
func TestACutCopyIsTakenIfThereIsNoBetter(t *testing.T) {
	if newRig(t).fetchFromAMisdealersLane(world.One(1), 0) == nil {
		t.Error("the operator would wait for ever")
	}
}
