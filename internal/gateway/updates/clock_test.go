package updates

import (
	"testing"
	"time"
	"unsafe"

	"github.com/ark-registry/ark/internal/lab/faultfs"
)

// aheadBy returns the present moment, as time.Now gives it while the time of day is ahead. Package time has no call
// that moves the time of day and leaves the monotonic reading, which is its second word.
func aheadBy(lead time.Duration) time.Time {
	moment := time.Now().Add(lead)
	(*[2]int64)(unsafe.Pointer(&moment))[1] -= int64(lead)
	return moment
}

func TestAClockThatWasAheadAtTheStartKeepsNoUpdateOut(t *testing.T) {
	start := aheadBy(time.Hour)
	g, now := must(openReplayGuard(faultfs.NewMemory(), start)), uint64(time.Now().Unix())
	if uint64(start.Unix()) < now+3000 {
		t.Fatal("the clock is not ahead")
	}
	for signed, isNew := range map[uint64]bool{now - 60: false, now + 1: true} {
		a := &arrival{mac: time.Unix(int64(signed), 0).String(), signed: signed}
		if first := must(g.admit("all.", a)); (first == a) != isNew {
			t.Errorf("an update that was signed %d s after the start is new: %t", int64(signed-now), !isNew)
		}
	}
}
