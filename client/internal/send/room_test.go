package send

import (
	"testing"
	"time"

	"github.com/ark-registry/ark/roster"
)

// resting returns 13 connected seats, of which so many of the nearest have just said that they have no room.
func resting(count int, now time.Time) *seats {
	ss := newSeats(13)
	ss.rank(func(seat int) (time.Duration, bool) { return time.Duration(1+seat) * time.Millisecond, true })
	for seat := range count {
		ss.all[seat].room = room{refusedAt: now, rest: time.Second}
	}
	return &ss
}

func TestARestingSeatIsSentAWriteForOneThatItAnswers(t *testing.T) {
	now := time.Now()
	ss := resting(1, now)
	before, _ := ss.choose(0, 0, false, now)
	ss.answered(roster.Set(0).With(0))
	if ss.full(now) != 0 || before != 1 {
		t.Fatalf("seat %d was chosen while seat 0 rested, and seats %b are full after its answer", before, ss.full(now))
	}
}

func TestASeatThatHasRefusedIsSentTwiceAsManyAfterEachRest(t *testing.T) {
	now := time.Now()
	r := resting(1, now).all[0].room
	for rests, want := range []int{0, 1, 2, 4, 8} {
		sent := 0
		for at := now.Add(time.Duration(rests) * time.Second); r.closedFor(at) == 0; sent++ {
			r.credit--
		}
		if sent != want {
			t.Errorf("after %d rests it was sent %d more, want %d", rests, sent, want)
		}
	}
}

func TestAWriteIsShedOnlyWhenNoConnectedSeatHasRoom(t *testing.T) {
	now := time.Now()
	for count := range 14 {
		if _, overloaded := resting(count, now).overloaded(0, now); overloaded != (count == 13) {
			t.Errorf("with %d of 13 full, it gives up: %v", count, overloaded)
		}
	}
}
