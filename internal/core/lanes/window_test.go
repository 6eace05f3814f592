package lanes

import (
	"testing"
	"time"
)

var fair = climate{least: 10 * ms, first: time.Second, within: 1500 * ms, receipts: 750 * ms, standstill: 300 * ms, spare: 150 * ms, clear: true}

func TestAStandstillIsExcusedOnlyIfNobodyIsBehind(t *testing.T) {
	queued := fair
	queued.clear = false
	for name, c := range map[string]struct {
		before  func(w *Window)
		then    climate
		excused bool
	}{
		"all is well":             {func(*Window) {}, fair, true},
		"the gauge shows a queue": {func(*Window) {}, queued, false},
		"a decided block is unfinished": {func(w *Window) {
			b := w.take(4*time.Second, 0, 1)
			b.store(4 * time.Second)
			b.endAt(2)
		}, fair, false},
		"the last claim was late": {func(w *Window) {
			w.take(time.Second, 0, 100).endAt(1)
			w.advance(4*time.Second, 1, fair)
		}, fair, false},
	} {
		w := newWindow(1000, fair)
		w.advance(time.Second, 1, fair)
		c.before(&w)
		w.take(4*time.Second, 0, 500).store(4200 * ms)
		if w.advance(7*time.Second, 1, c.then); w.Free() == w.Size() != c.excused || c.excused && w.Size() != 1000 {
			t.Errorf("%s: %d of %d is free", name, w.Free(), w.Size())
		}
	}
}

func TestNothingIsExcusedWhileTheLogIsBeingFinished(t *testing.T) {
	w, now := newWindow(1000, fair), time.Second
	w.take(now, 0, 500).store(now)
	for height := range uint64(30) {
		now += 100 * ms
		if w.advance(now, height+1, fair); w.Free() != 500 {
			t.Fatalf("after %v, %d is free", now, w.Free())
		}
	}
}

func TestABundleThatNineHaveNotStoredIsNeverExcused(t *testing.T) {
	w := newWindow(1000, fair)
	w.take(time.Second, 0, 500)
	if w.advance(1500*ms, 0, fair); w.Free() != 500 {
		t.Errorf("before its receipts are late, %d is free", w.Free())
	}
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
