package transport

import (
	"testing"
	"time"
)

type fakeSocket struct {
	socket
	refuses  bool
	unsent   int
	restarts int
}

func (s *fakeSocket) useBBR() bool           { return !s.refuses }
func (s *fakeSocket) window() (window, bool) { return window{unsent: s.unsent}, true }
func (s *fakeSocket) restartBBR()            { s.restarts++ }

func TestBBRIsRestartedOnlyWhereItHasNoQueueToDrain(t *testing.T) {
	for want, sockets := range map[int][]*fakeSocket{5: {{}}, 0: {{unsent: 1}, {refuses: true}}} {
		for _, s := range sockets {
			start := time.Now()
			r := renewer{s, start}
			for second := range 30 {
				r.renew(start.Add(time.Duration(second) * time.Second))
			}
			if s.restarts != want {
				t.Errorf("%+v: want %d restarts in 30 s", *s, want)
			}
		}
	}
}

func TestPaddingFitsInAWindowThatIsTooSmall(t *testing.T) {
	const ocean = 200 * time.Millisecond
	for w, want := range map[window]int{
		{size: 40_000, roundTrip: ocean}:                   30_000,
		{size: 40_000, roundTrip: ocean, inFlight: 25_000}: 5_000,
		{size: 40_000, roundTrip: ocean, inFlight: 40_000}: 0,
		{size: 40_000, roundTrip: ocean, unsent: 1}:        0,
		{size: 400_000, roundTrip: ocean}:                  0,
		{size: 40_000, roundTrip: time.Millisecond}:        0,
	} {
		if got := w.padding(1_000_000); got != want {
			t.Errorf("%+v: %d bytes, want %d", w, got, want)
		}
	}
}
