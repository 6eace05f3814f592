package epoch

import (
	"testing"

	"github.com/ark-registry/ark/roster"
)

func TestFourSeatsTogetherEndOnlyTwoEpochsAtOnce(t *testing.T) {
	const size = roster.Size(13)
	current := &roster.Roster{Rules: roster.DefaultRules()}
	now, e := Moment{Checkpoints: 10, Time: 1000, Timed: true}, Epoch{Number: 10}
	wait := uint64(current.Rules.RejoinCheckpoints)
	for turn, want := range []uint64{0, 0, wait, wait, wait, wait, wait, wait, wait, wait, wait, wait, 2 * wait, 2 * wait} {
		for e.Rejoining = roster.Set(0).With(turn % 4); !e.isDue(now, current, size); {
			now.Checkpoints++
		}
		if waited := now.Checkpoints - e.Number; waited != want {
			t.Fatalf("request %d waited for %d checkpoints, and should have for %d", turn, waited, want)
		}
		e = e.Next(now, 0, size)
	}
	now.Time += quietDay + 1
	if e.Rejoining = roster.Set(0).With(0); !e.isDue(now, current, size) {
		t.Error("a request waited after a quiet day")
	}
}
