package fold

import (
	"testing"

	"github.com/ark-registry/ark/internal/knownbug"
	"github.com/ark-registry/ark/roster"
)

func TestAllowancesGrowAgainAfterMostClocksWereAhead(t *testing.T) {
	knownbug.Expect(t, "clock-jump-stops-all-claims", "after a jump of 86400000 ms")
	for _, jump := range []uint64{0, day} {
		l := newLog(t)
		l.Roster.Rules.Opening = roster.Opening{ClaimsPerDay: secondsInADay, ClaimsBurst: 8}
		l.setClocks(13, day)
		l.setClocks(7, day+jump)
		l.setClocks(13, day+3_000)
		l.Gate.owed[0] = 8 * secondsInADay
		if l.setClocks(13, day+43_000); l.Gate.Allowance(0, l.Roster) != 8 {
			t.Fatalf("after a jump of %d ms, 40 s have earned %d claims", jump, l.Gate.Allowance(0, l.Roster))
		}
	}
}
