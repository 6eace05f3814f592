package headroom

import "testing"

func TestARushGetsMoreRoomAsFarAsMemoryAllows(t *testing.T) {
	const mib = 1 << 20
	defer AllowForRushes(0)
	for _, c := range []struct{ memoryMiB, tracedMiB, wantMiB int64 }{
		{32 << 10, 10, 256}, {32 << 10, 200, 1200}, {32 << 10, 800, 2048}, {32 << 10, 1500, 3000},
		{4 << 10, 200, 512}, {0, 200, 400},
	} {
		AllowForRushes(uint64(c.memoryMiB * mib))
		if room := roomFor(c.tracedMiB * mib); room != c.wantMiB*mib {
			t.Errorf("%+v: the headroom is %d MiB", c, room/mib)
		}
	}
}
