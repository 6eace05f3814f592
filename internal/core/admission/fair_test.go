package admission

import (
	"testing"

	"github.com/ark-registry/ark/internal/core/lanes"
	"github.com/ark-registry/ark/seal"
)

// The mob has more addresses than the queue has places, so each of them seldom has a claim there. It offers twice what
// the lane carries.
func TestAMobOfThousandsKeepsNoNewcomerOut(t *testing.T) {
	r, mob := newRig(t), make([]client, 3000)
	claim, next := r.Claim("junk"), 0
	offered := 2 * r.lanes.Full(lanes.Claims) / seal.SignatureCost
	var newcomers []*client
	for turn := 0; next < 3*len(mob); turn++ {
		if next > 2*len(mob) { // By now each address has been served.
			newcomers = append(newcomers, new(client))
			r.submit(newcomers[len(newcomers)-1], r.sealer.Seal(claim))
		}
		for range offered {
			r.submit(&mob[next%len(mob)], r.sealer.Seal(claim))
			next++
		}
		r.bundled()
	}
	refused := 0
	for _, address := range mob {
		refused += len(address.refusals)
	}
	if refused == 0 {
		t.Fatal("the controller was never full")
	}
	for i, c := range newcomers {
		if len(c.refusals) > 0 {
			t.Errorf("newcomer %d was refused", i)
		}
	}
}

type sponsorsClient struct{ client }

func (*sponsorsClient) Source() Source { return Sponsor{1} }

func TestASponsorIsNotRefusedForAMobOfNewcomers(t *testing.T) {
	r, sponsor, last := newRig(t), new(sponsorsClient), new(client)
	claim := r.Claim("junk")
	for ; len(last.refusals) == 0; r.submit(last, r.sealer.Seal(claim)) {
		last = new(client)
	}
	for range r.controller.roomFor(lanes.Claims, false) / 2 / seal.SignatureCost {
		r.submit(sponsor, r.sealer.Seal(claim))
	}
	if len(sponsor.refusals) > 0 {
		t.Errorf("the sponsor was refused %d times", len(sponsor.refusals))
	}
}
