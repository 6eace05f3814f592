package operator

import (
	"slices"
	"testing"
	"time"
)

func TestFourLiarsCannotSetTheQueueThatStrangersFollow(t *testing.T) {
	for _, honest := range []time.Duration{0, 30 * time.Millisecond} {
		for _, lie := range []time.Duration{0, time.Hour} {
			delays := slices.Concat(slices.Repeat([]time.Duration{lie}, 4), slices.Repeat([]time.Duration{honest}, 8))
			if queue, known := ownQueue(delays, 13); !known || queue != honest {
				t.Errorf("with honest delays of %v and lies of %v, the queue is %v, %v", honest, lie, queue, known)
			}
		}
	}
}

func TestASounderTellsAQueueFromALostPacketAndFromALongerRoute(t *testing.T) {
	const ms = time.Millisecond
	var s sounder
	now := time.Now()
	// sound plays pings that take these times, in turn, for a while.
	sound := func(span time.Duration, took ...time.Duration) time.Duration {
		for i := range int(span / (50 * ms)) {
			now = now.Add(50 * ms)
			s.pings = append(s.pings[max(len(s.pings)-10, 0):], ping{id: 1, sent: now.Add(-took[i%len(took)])})
			s.answered(now, 1)
		}
		delay, _ := s.queueing(now)
		return delay
	}
	if delay := sound(time.Second, 100*ms, 300*ms); delay != 0 {
		t.Errorf("every other ping is late, and that is taken for a queue of %v", delay)
	}
	if delay := sound(pathAge, 140*ms); delay != 40*ms {
		t.Errorf("a queue of 40 ms is taken for one of %v", delay)
	}
	if delay := sound(pathAge+time.Second, 140*ms); delay != 0 {
		t.Errorf("a route that has long been longer is still taken for a queue of %v", delay)
	}
	s.pings = []ping{{id: 1, sent: now.Add(-time.Second)}}
	if delay, known := s.queueing(now); !known || delay != 860*ms {
		t.Errorf("a ping that has had no reply for a second shows a queue of %v, %v", delay, known)
	}
}

func TestOrdinaryReadersAreRefusedOnlyForALongQueue(t *testing.T) {
	const usual, wanted = 60e6, 20e6
	s := steering{allowed: usual}
	stand := func(queue time.Duration) {
		for range 2 * time.Second / steerEvery {
			s.step(queue, min(wanted, s.allowed), usual, wanted > s.allowed)
		}
	}
	for range 2 {
		if stand(20 * time.Millisecond); s.allowed < wanted {
			t.Errorf("a busy machine leaves strangers %.0f", s.allowed)
		}
		if stand(longQueue); s.allowed != leastShare*usual {
			t.Errorf("a full link leaves strangers %.0f", s.allowed)
		}
	}
}
