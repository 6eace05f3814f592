package cert

import (
	"sync"
	"testing"
)

// A change's certificate may hold the very key that it retires. That must not count against it while another goroutine is
// following the same change.
func TestAChangeCanBeFollowedByManyAtOnce(t *testing.T) {
	w := newWorld()
	for range 50 {
		v := w.verifier(0)
		var followers sync.WaitGroup
		for range 8 {
			followers.Go(func() {
				if err := v.Follow(w.changes...); err != nil {
					t.Error(err)
				}
			})
		}
		followers.Wait()
	}
}
