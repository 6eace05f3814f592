package epoch

import (
	"testing"

	"github.com/ark-registry/ark/internal/core/coretest"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
)

func TestInLegacyBlocksFourSeatsTogetherEndOnlyTwoEpochsAtOnce(t *testing.T) {
	rig := coretest.New(t, 0)
	size, current := rig.Size, rig.Roster
	now, e := Moment{Checkpoints: 10, Time: 1000, Timed: true}, Epoch{Number: 10, Roster: 1}
	isDue := func() bool {
		e.Apply(&wire.Report{Legacy: true}, now, rig.Verifier, 0)
		return e.Due
	}
	wait := uint64(current.Rules.RejoinCheckpoints)
	for turn, want := range []uint64{0, 0, wait, wait, wait, wait, wait, wait, wait, wait, wait, wait, 2 * wait, 2 * wait} {
		for e.Rejoining = roster.Set(0).With(turn % 4); !isDue(); {
			now.Checkpoints++
		}
		if waited := now.Checkpoints - e.Number; waited != want {
			t.Fatalf("request %d waited for %d checkpoints, and should have for %d", turn, waited, want)
		}
		e = e.Next(now, 0, size)
	}
	now.Time += quietDay + 1
	if e.Rejoining = roster.Set(0).With(0); !isDue() {
		t.Error("a request waited after a quiet day")
	}
}
