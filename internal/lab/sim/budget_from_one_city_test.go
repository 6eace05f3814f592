package sim

import (
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/knownbug"
	"github.com/ark-registry/ark/roster"
)

// 2,000 updates a second add 56 GB a day. Here that load and the default budget are made smaller alike, and one caller
// brings all of it to its nearest seat.
func TestTheAimedRateOfUpdatesFromOneCityIsNotRationed(t *testing.T) {
	knownbug.Parallel(t)
	knownbug.Expect(t, "budget-rations-the-briefs-rate", "an update has been turned away")
	onABudget(t, func(w *world) {
		bytesADay := 56e9 * float64(w.referee.roster().Rules.DailyMB) / roster.DefaultDailyMB
		update, pause := w.junkUpdates(100), time.Duration(float64(24*time.Hour)*junkData/bytesADay)
		for began := w.now; w.now < began+6*time.Minute; {
			c := w.submit(update(), setOf(0))
			if w.pass(pause); c.outcome == nil {
				w.violate("an update has been turned away after %v", w.now-began)
			}
		}
	})
}
