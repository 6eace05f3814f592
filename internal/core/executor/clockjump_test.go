package executor

import (
	"testing"

	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
)

func earnAClaimASecond(t *testing.T, burst int) log {
	l := newLog(t)
	l.Roster.Rules.Opening = roster.Opening{ClaimsPerDay: secondsInADay, ClaimsBurst: burst}
	l.setClocks(13, day)
	return l
}

func TestAllowancesGrowAgainAfterMostClocksWereAhead(t *testing.T) {
	for _, jump := range []uint64{0, day} {
		l := earnAClaimASecond(t, 8)
		l.setClocks(7, day+jump)
		l.setClocks(13, day+3_000)
		l.Gate.owed[0] = 8 * secondsInADay
		if l.setClocks(13, day+43_000); l.Gate.Allowance(0, l.Roster) != 8 {
			t.Fatalf("after a jump of %d ms, 40 s have earned %d claims", jump, l.Gate.Allowance(0, l.Roster))
		}
	}
}

func TestAllowancesGrowThoughTheClocksArePutBackInSteps(t *testing.T) {
	l := earnAClaimASecond(t, 8)
	for _, clock := range []uint64{3 * day, 2 * day, day} {
		l.setClocks(13, clock)
	}
	l.Gate.owed[0] = 8 * secondsInADay
	if l.setClocks(13, day+5_000); l.Gate.Allowance(0, l.Roster) != 5 {
		t.Errorf("5 s have earned %d claims", l.Gate.Allowance(0, l.Roster))
	}
}

// Seats 0 to 2 are honest, and a day ahead. The four liars join and leave them at every checkpoint.
func TestLiarsEarnNothingBySwingingTheMedian(t *testing.T) {
	const seconds = 100
	l := earnAClaimASecond(t, 10_000)
	for second := range uint64(seconds + 1) {
		for seat := range 13 {
			clock := day + 1000*second
			if seat < 3 || seat < 7 && second%2 == 0 {
				clock += day
			}
			l.decide(seat, wire.Report{Clock: clock})
		}
		if l.checkpoint(); second == 0 {
			l.Gate.owed[0] = 10_000 * secondsInADay
		}
	}
	if earned := l.Gate.Allowance(0, l.Roster); earned != seconds {
		t.Errorf("%d s have earned %d claims", seconds, earned)
	}
}

// Release 691265f4 could not read the count.
func TestNoStandstillIsCountedUnderTheFirstRules(t *testing.T) {
	l := newLog(t)
	l.Roster.Rules.Revision = roster.Revision1
	for _, clock := range []uint64{2 * day, day, day + 1000} {
		l.setClocks(13, clock)
	}
	if l.Clocks.standstill != (standstill{}) {
		t.Errorf("%d ms have been counted", l.Clocks.stood)
	}
}
