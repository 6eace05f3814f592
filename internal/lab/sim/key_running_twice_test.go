package sim

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"
)

// A storm counts a key that runs twice among the faults, since it can hold a seat up. For safety it is none, so here spares keep starting
// beside a full set of liars. The storms are reckless ones, of which only safety is demanded.
func TestKeysThatRunTwiceBesideAllTheLiarsHarmNoWrite(t *testing.T) {
	t.Parallel()
	var doubled atomic.Int64
	t.Cleanup(func() {
		if t.Logf("%d keys ran twice", doubled.Load()); doubled.Load() == 0 && *seeds >= 2000 {
			t.Error("no spare was started")
		}
	})
	count := *seeds / 25
	if testing.Short() {
		count /= 10
	}
	for seed := *from; seed < *from+count; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(seed, nil)
			result := w.run(func() {
				s := w.drawSetting(seed)
				s.liars = setOf(w.Perm(int(s.size))[:s.size.Liars()]...)
				w.found(s)
				var double func()
				double = func() {
					if w.stormy {
						w.reckless = true
						w.startSpare()
						w.after(w.upTo(4*time.Second), double)
					}
				}
				w.after(w.upTo(time.Second), double)
				w.storm()
				w.calm()
			})
			doubled.Add(int64(result.Counts["keys that ran twice"]))
			if result.Err != nil {
				t.Errorf("%d operators %v", result.Size, result.Err)
			}
		})
	}
}
