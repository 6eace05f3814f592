package roster

import (
	"testing"
	"time"
)

func TestAClaimantAllowsForAWindowUntilTheLastMustHaveEnded(t *testing.T) {
	draws := Opening{DrawUntil: 1_800_000_000, DrawCheckpoints: 12}
	for after, want := range map[int64]time.Duration{-60: 18 * time.Second, 18: 18 * time.Second, 19: 0} {
		if got := draws.DrawWait(time.Unix(draws.DrawUntil+after, 0)); got != want {
			t.Errorf("%d s after the draws, the wait is %v and not %v", after, got, want)
		}
	}
}
