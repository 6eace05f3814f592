package world

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestTimersComeDueInOrder(t *testing.T) {
	var timers Timers[time.Duration]
	var set, woken []time.Duration
	dice := rand.New(rand.NewPCG(1, 2))
	for now := time.Duration(0); now < 1000; now++ {
		for i := 0; i < dice.IntN(4) && now < 900; i++ {
			at := now + time.Duration(dice.IntN(100))
			timers.Set(at, at)
			set = append(set, at)
		}
		timers.Run(now, func(at, what time.Duration) {
			if at != now || what != at {
				t.Fatalf("at %d, the timer for %d is woken as that for %d", now, what, at)
			}
			woken = append(woken, at)
		})
	}
	slices.Sort(set)
	if !slices.Equal(set, woken) || timers.Next() != Never {
		t.Errorf("%d timers were set and %d woken, and the next is at %d", len(set), len(woken), timers.Next())
	}
}

func TestATimerMaySetAnother(t *testing.T) {
	var timers Timers[string]
	timers.Set(1, "first")
	timers.Run(5, func(time.Duration, string) { timers.Set(6, "second") })
	if next := timers.Next(); next != 6 {
		t.Errorf("the next timer is at %d", next)
	}
}
