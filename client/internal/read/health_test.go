package read

import (
	"testing"
	"time"
)

func at(ms int) time.Time { return time.UnixMilli(int64(1e6 + ms)) }

func TestARefusalDoesNotEndABan(t *testing.T) {
	var h health
	h.strike(at(0), forgersBan)
	h.strike(at(10), outrunBan)
	h.refused(at(100), true)
	for ms, want := range map[int]state{99: full, 100: banned, 31_999: banned, 32_000: ready} {
		if got := h.stateAt(at(ms)); got != want {
			t.Errorf("after %d ms the state is %d, want %d", ms, got, want)
		}
	}
}

func TestOnlyARefusalForOverloadLeavesAServerProven(t *testing.T) {
	for overloaded, want := range map[bool]state{true: full, false: resting} {
		var h health
		h.answered(at(0), at(200), true)
		if h.refused(at(500), overloaded); h.stateAt(at(300)) != want || h.isProven() != overloaded {
			t.Errorf("overloaded %t: the state is %d, and proven is %t", overloaded, h.stateAt(at(300)), h.isProven())
		}
	}
}

func TestALateAnswerCountsAgainstAServerUnlessLaterAsksHaveOvertakenIt(t *testing.T) {
	var h health
	h.answered(at(100), at(300), true)
	if h.answered(at(0), at(2000), true); h.usual != 200*time.Millisecond || h.raced != h.usual {
		t.Errorf("a name that waited for a write has made the averages %v and %v", h.usual, h.raced)
	}
	if h.answered(at(200), at(2200), true); h.usual <= 200*time.Millisecond || h.raced != 1100*time.Millisecond {
		t.Errorf("a slow answer has made the averages %v and %v", h.usual, h.raced)
	}
}
