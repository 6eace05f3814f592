package client

import (
	"testing"
	"time"
)

// run makes writes one after another, and returns how many each seat was first for.
func (f *firsts) run(writes int, took func(seat int) time.Duration) (named [5]int) {
	for range writes {
		seat := f.choose([]int{0, 1, 2, 3, 4})
		named[seat]++
		f.observe(seat, took(seat))
	}
	return named
}

func TestTheFirstSeatDriftsToOneThatIsQuick(t *testing.T) {
	var f firsts
	var load time.Duration
	honest := 0
	took := func(seat int) time.Duration {
		if seat == honest {
			return 350*time.Millisecond + load
		}
		return 500*time.Millisecond + load
	}
	if named := f.run(2000, took); named[0] < 1985 {
		t.Errorf("trials took too many writes from a good favourite: %v", named)
	}
	load = time.Second
	if named := f.run(2000, took); named[0] < 1985 {
		t.Errorf("a rise in the load moved the favourite: %v", named)
	}
	for _, honest = range []int{4, 2, 0} { // the favourite stops bundling
		f.run(40, took)
		if named := f.run(2000, took); named[honest] < 1985 {
			t.Errorf("seat %d is the quick one, but the writes went to %v", honest, named)
		}
	}
}

func TestRetriesAreBoundedByTheWritesAndTheTime(t *testing.T) {
	var b retryBudget
	now, retries := time.Now(), 0
	for range 10_000 {
		b.earn()
		now = now.Add(time.Millisecond)
		for b.spend(now) {
			retries++
		}
	}
	if retries < 1000 || retries > 1400 {
		t.Errorf("%d retries for 10,000 writes in 10 s", retries)
	}
}
