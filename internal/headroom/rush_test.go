package headroom

import (
	"testing"
	"time"
)

func TestTheHeadroomFollowsARushAsFarAsMemoryAllows(t *testing.T) {
	const mib = 1 << 20
	for _, c := range []struct{ memoryMiB, mibPerSecond, wantMiB uint64 }{
		{32 << 10, 100, 400}, {32 << 10, 700, 2048}, {4 << 10, 700, 512}, {0, 700, 0},
	} {
		var r rush
		now := time.Now()
		r.allow(c.memoryMiB*mib, 5000*mib, now)
		total := (5000 + 2*c.mibPerSecond) * mib
		if r.collected(total, now.Add(2*time.Second)); r.headroom() != int64(c.wantMiB*mib) {
			t.Errorf("%+v: the headroom is %d MiB", c, r.headroom()/mib)
		}
		if r.collected(total, now.Add(time.Minute)); r.headroom() != 0 {
			t.Errorf("%+v: %d MiB are left after the rush", c, r.headroom()/mib)
		}
	}
}

func TestTheCollectorsTargetIncludesTheRoomForARush(t *testing.T) {
	usual := percent()
	AllowForRushes(64 << 30)
	// A collection in between would measure the true rate, which is next to nothing.
	for try := 0; percent() < 4*usual; try++ {
		if try == 100 {
			t.Fatalf("the target is %d%%, and was %d%%", percent(), usual)
		}
		ownRush.collected(allocated()+1<<40, time.Now())
	}
	AllowForRushes(0)
	ownRush.collected(allocated(), time.Now())
}
