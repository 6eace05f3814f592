package headroom

import (
	"runtime"
	"runtime/metrics"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestFollowsTheLiveHeap(t *testing.T) {
	t.Setenv("GOGC", "")
	Tune()
	for _, c := range []struct{ liveMiB, least, most uint64 }{{0, 3000, 6400}, {128, 180, 200}, {1200, 25, 25}} {
		live, percent := make([]byte, c.liveMiB<<20), []metrics.Sample{{Name: "/gc/gogc:percent"}}
		for try := 0; ; try++ {
			runtime.GC()
			time.Sleep(10 * time.Millisecond) // the adjustment runs some time after
			metrics.Read(percent)
			if p := percent[0].Value.Uint64(); p >= c.least && p <= c.most {
				break
			} else if try == 500 {
				t.Fatalf("%d%% with %d MiB live", p, c.liveMiB)
			}
		}
		runtime.KeepAlive(live)
	}
}

// The runtime clears the whole of an allocation if any page of it has been used before, so even one that is never touched can take
// all its size in memory, and seconds of a start.
func TestTuningAllocatesLittle(t *testing.T) {
	t.Setenv("GOGC", "")
	var before, after runtime.MemStats
	once = sync.Once{}
	runtime.ReadMemStats(&before)
	Tune()
	runtime.ReadMemStats(&after)
	if allocated := (after.TotalAlloc - before.TotalAlloc) >> 20; allocated > 16 {
		t.Errorf("it has allocated %d MiB", allocated)
	}
}

func TestKeepTunedNeedsNoWordOfACollection(t *testing.T) {
	t.Setenv("GOGC", "")
	Tune()
	defer floor.Store(0)
	synctest.Test(t, func(t *testing.T) {
		go KeepTuned(t.Context())
		synctest.Wait()
		floor.Store(1 << 40)
		time.Sleep(2 * time.Second)
		set := []metrics.Sample{{Name: "/gc/gogc:percent"}}
		if metrics.Read(set); set[0].Value.Uint64() < 10_000 {
			t.Errorf("the target is still %d%%", set[0].Value.Uint64())
		}
	})
}
