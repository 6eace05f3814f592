package lanes

import (
	"testing"
	"time"
)

// Liars can make a claim this late with no queue anywhere, so to take fewer claims would help nobody.
func TestLatenessThatLiarsCanCauseNarrowsNoWindow(t *testing.T) {
	for name, c := range map[string]struct{ voting, took time.Duration }{
		"while the votes are slow":   {time.Second, 1400 * ms},
		"while the votes are prompt": {300 * ms, 2100 * ms},
	} {
		r := newRig(t)
		before, claims := r.Window.Size(), r.Window.take(r.Now, 0, r.Window.Size())
		claims.store(r.Now)
		claims.endAt(1)
		r.Pass(c.took)
		r.Await(c.voting)
		if r.Finished(1); r.Window.Size() < before {
			t.Errorf("%s, claims that took %v have narrowed the window from %d to %d", name, c.took, before, r.Window.Size())
		}
	}
}
