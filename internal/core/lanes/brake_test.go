package lanes

import (
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/net/wire"
)

// finishLate has a landrush's claims each take some time from being due to being finished, and returns the least that the brake allowed.
func (r *rig) finishLate(took, span time.Duration) (least int) {
	const perBlock, blockEvery = 250, 12500 * time.Microsecond
	least = r.Allowed()
	for until := r.Now + span; r.Now < until; r.Pass(blockEvery) {
		r.Decide(&wire.Block{Height: r.height + 1})
		r.noteDue(&Bundle{key: wire.BundleKey{Count: perBlock}}, perBlock)
		r.Finished(r.height - min(r.height, uint64(took/blockEvery)))
		least = min(least, r.Allowed())
	}
	return least
}

func TestLatenessThatLiarsCanCauseBrakesNoLane(t *testing.T) {
	r := newRig(t)
	r.HearHeartbeat(5, &wire.Heartbeat{Hindered: true})
	if least := r.finishLate(2500*ms, 10*time.Second); least < r.Roster.Rules.ClaimBytes {
		t.Errorf("while a peer waited for copies, the lane was held to %d", least)
	}
}

func TestLatenessWithNoSuchCauseBrakesTheLaneUntilItEnds(t *testing.T) {
	r := newRig(t)
	if least := r.finishLate(2500*ms, 5*time.Second); least > r.Roster.Rules.ClaimBytes/128 {
		t.Errorf("the lane was allowed %d all along", least)
	}
	if r.finishLate(300*ms, 2*time.Second); r.Allowed() < r.Roster.Rules.ClaimBytes {
		t.Errorf("two seconds after the backlog had gone, the lane is held to %d", r.Allowed())
	}
}

func TestAStandstillOfTheLogBrakesNoLane(t *testing.T) {
	r := newRig(t)
	r.finishLate(300*ms, 2*time.Second)
	for range 40 {
		r.Pass(100 * ms)
		r.unsettled = append(r.unsettled, reported{r.made, r.Roster.Rules.ClaimBytes / 2})
		if r.Finished(r.height); r.Allowed() < r.Roster.Rules.ClaimBytes {
			t.Fatalf("the lane is held to %d", r.Allowed())
		}
	}
}

func TestAnOperatorThatWaitsForACopySaysThatItIsHindered(t *testing.T) {
	r := newRig(t)
	r.Need(wire.BundleKey{Seat: 1, Count: 1}, wire.All(1), r.Size.All())
	if r.Finished(0); r.Hindered() {
		t.Error("it is hindered before it has waited")
	}
	r.Pass(r.FetchAfter)
	if r.Finished(0); !r.Hindered() {
		t.Error("it is not hindered")
	}
}
