package dns

import (
	"testing"
	"time"
	"unsafe"
)

// beforeSuspension returns the present by the monotonic clock, which stands still while a machine sleeps, and an earlier time by the wall.
func beforeSuspension(t *testing.T, slept time.Duration) time.Time {
	now := time.Now()
	then := now.Add(-slept)
	(*[2]time.Duration)(unsafe.Pointer(&then))[1] += slept // Package time has no way to move only one of the two readings.
	if now.Sub(then) != 0 || now.Round(0).Sub(then) != slept {
		t.Skip("this release of Go lays a time out in another way")
	}
	return then
}

func TestACachedProofDoesNotOutlastASuspension(t *testing.T) {
	for slept, lookups := range map[time.Duration]int64{0: 0, 8 * time.Hour: 1} {
		registry := new(fake)
		s := must(newServer(Config{Client: registry, Key: newKey(t), CacheFor: time.Hour}))
		s.cache.put("other.ark", cached{holding: holding{name: "other.ark"}, expires: beforeSuspension(t, slept).Add(time.Hour)}, 1)
		if s.hold(new(query), "other.ark", new(holding)); registry.lookups.Load() != lookups {
			t.Errorf("after %v asleep, a query took %d lookups", slept, registry.lookups.Load())
		}
	}
}
