package send

import (
	"testing"
	"time"
)

// resting returns 13 connected seats, of which so many of the nearest have just said that they have no room.
func resting(count int, now time.Time) *seats {
	ss := newSeats(13)
	ss.rank(now, func(seat int) (time.Duration, bool) { return time.Duration(1+seat) * time.Millisecond, true })
	for seat := range count {
		ss.all[seat].restUntil = now.Add(time.Second)
	}
	return &ss
}

func TestARestingSeatIsSentAWriteForOneThatItAnswers(t *testing.T) {
	now := time.Now()
	ss := resting(1, now)
	before, _, _ := ss.choose(0, now)
	ss.bundled(0, 0, now)
	if ss.full(now) != 0 || before != 1 {
		t.Fatalf("seat %d was chosen while seat 0 rested, and seats %b are full after its answer", before, ss.full(now))
	}
}

func TestAClientThatHasBeenServedLooksFurtherForRoom(t *testing.T) {
	now := time.Now()
	for count := range 13 {
		ss := resting(count, now)
		_, newcomer := ss.overloaded(0, now)
		ss.bundled(12, 0, now)
		if _, served := ss.overloaded(0, now); newcomer != (count >= 5) || served != (count >= 9) {
			t.Errorf("with %d full, a newcomer gives up: %v, and one that has been served: %v", count, newcomer, served)
		}
	}
}
