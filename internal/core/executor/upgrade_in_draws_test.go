package executor

import (
	"testing"

	"github.com/ark-registry/ark/roster"
)

// Release 691265f4 takes this roster, and leaves the window open. Operators that differ in that sign different checkpoints.
func TestNoWindowIsAdjournedUnderARosterThatTheLastReleaseRuns(t *testing.T) {
	l := newDraws(t)
	l.Roster.Rules.Revision, l.legacy = roster.Revision1, true
	l.Epoch.Rejoining = 1 << 8
	for range stuckAfter + 1 {
		l.live(t, spell{away: 1 << 8, lanes: 1, good: eight})
	}
	if l.Gate.Phase != Drawing {
		t.Errorf("the phase is %v, where the last release is drawing", l.Gate.Phase)
	}
}
