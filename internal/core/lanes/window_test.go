package lanes

import (
	"testing"
	"time"
)

var fair = climate{least: 10 * ms, first: time.Second, within: 1500 * ms, spare: 150 * ms}

func TestAStandstillIsExcusedOnlyIfNobodyIsBehind(t *testing.T) {
	for name, c := range map[string]struct {
		before  func(w *Window)
		excused bool
	}{
		"all is well":                   {func(*Window) {}, true},
		"a decided block is unfinished": {func(w *Window) { w.take(4*time.Second, 0, 1).endAt(2) }, false},
		"the last claim was late": {func(w *Window) {
			w.take(time.Second, 0, 1).endAt(1)
			w.advance(4*time.Second, 1, fair)
		}, false},
	} {
		w := newWindow(1000, fair)
		c.before(&w)
		w.take(4*time.Second, 0, 500).store(4200 * ms)
		w.excuse(7*time.Second, 3*time.Second)
		if w.advance(7*time.Second, 1, fair); w.Free() == 1000 != c.excused {
			t.Errorf("%s: %d is free", name, w.Free())
		}
	}
}

func TestABundleThatNineHaveNotStoredIsNeverExcused(t *testing.T) {
	w := newWindow(1000, fair)
	w.take(time.Second, 0, 500)
	w.excuse(2*time.Second, time.Second)
	if w.advance(2*time.Second, 0, fair); w.Free() != 0 {
		t.Errorf("%d is free", w.Free())
	}
}

// Every claim takes 1.25 s, and the seat has more to send than its window holds.
func TestAWindowGrowsBeyondItsFirstSizeOnlyWithWhatIsFinished(t *testing.T) {
	w, now := newWindow(1000, fair), time.Second
	for height := range uint64(2000) {
		if w.Free() > 0 && height < 1000 {
			b := w.take(now, 0, min(w.Free(), 40))
			b.store(now)
			b.endAt(height + 50)
		}
		if height == 1000 && w.Size() < 1500 {
			t.Errorf("with claims that are late and meet no queue, the window has stayed at %d", w.Size())
		}
		w.advance(now, height, fair)
		now += 25 * ms
	}
	if w.Size() != 1000 {
		t.Errorf("an idle window has stayed at %d", w.Size())
	}
}
