package load

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/lab/workload"
)

func TestARaceThatHasJustMissedAWindowIsNotWithinTheNext(t *testing.T) {
	const s = time.Second
	l := &Load{draws: map[string]*draw{
		"early": {began: 2 * s, heard: 10 * s}, "late": {began: 8 * s, heard: 10 * s},
		"missed": {began: 9 * s, heard: 20 * s}, "next": {began: 11 * s, heard: 20 * s},
	}}
	if within := slices.Sorted(maps.Keys(l.drawsWithinWindows())); !slices.Equal(within, []string{"early", "next"}) {
		t.Errorf("the races within windows are %v", within)
	}
}

// Each of four liars can pay for 150 claims a second, which is five in each of 30 races. Their friend is one of the 13 claimants.
func TestTheGangsShareCountsItsStakesAndItsFriend(t *testing.T) {
	w, err := workload.Read("../../../workloads/checks/draws-liars-follow.json")
	if err != nil {
		t.Fatal(err)
	}
	w.Scale(0.5)
	if share := (&Load{Config: Config{Workload: w}}).gangsShare(0); share != 21.0/33 {
		t.Errorf("the share is %v", share)
	}
}
