package world

import (
	"testing"
	"time"
)

func TestATimingGivesTheQuantilesOfWhatCameSinceACopy(t *testing.T) {
	var timing Timing
	timing.AddMany(time.Minute, 1000)
	earlier := timing
	timing.AddMany(5*time.Millisecond, 98)
	timing.AddMany(45*time.Millisecond, 2)
	recent := timing.Since(earlier)
	if p50, p99 := recent.Quantile(0.5), recent.Quantile(0.99); p50 < 4 || p50 > 6 || p99 < 40 || p99 > 50 {
		t.Errorf("p50 is %g ms and p99 is %g, want about 5 and 45", p50, p99)
	}
	if longest := TimingBounds[len(TimingBounds)-1]; timing.Quantile(0.5) != longest {
		t.Errorf("a minute counts as %g ms, want the last bound", timing.Quantile(0.5))
	}
}
