package lanes

import (
	"testing"
	"time"
)

const ms = time.Millisecond

// sound plays a bundle every 20 ms for a while, whose receipts take as long as took says, and returns the gauge's reading. A time of 0 stands for
// no receipt.
func (r *rig) sound(span time.Duration, took func(peer, turn int) time.Duration) reading {
	for turn := range int(span / (20 * ms)) {
		r.Pass(20 * ms)
		for peer := range int(r.Size) {
			if took(peer, turn) > 0 {
				r.gauge.hear(r.Term, peer, took(peer, turn))
			}
		}
	}
	return r.gauge.read(r.Term)
}

// beside has the first four peers' receipts take one time, the last's another, and the rest's 100 ms.
func beside(liars, last time.Duration) func(peer, turn int) time.Duration {
	return func(peer, _ int) time.Duration {
		switch {
		case peer < 4:
			return liars
		case peer == 12:
			return last
		}
		return 100 * ms
	}
}

func TestTheGaugeShowsOnlyAQueueThatAQuorumMustWaitFor(t *testing.T) {
	for name, c := range map[string]struct {
		took   func(peer, turn int) time.Duration
		voting time.Duration
		queued bool
	}{
		"the nearest fall silent":           {beside(0, 300*ms), 0, false},
		"liars are late":                    {beside(5*time.Second, 300*ms), 0, false},
		"liars are late, and lead slowly":   {beside(5*time.Second, 300*ms), 700 * ms, false},
		"one is slow, and not needed":       {beside(10*ms, 800*ms), 500 * ms, false},
		"one is slow, and needed":           {beside(0, 800*ms), 0, true},
		"one is slow, and needed for votes": {beside(10*ms, 800*ms), 800 * ms, true},
		"packets are lost": {func(peer, turn int) time.Duration {
			return beside(0, 300*ms+time.Duration(turn%4)*100*ms)(peer, turn)
		}, 0, false},
	} {
		r := newRig(t)
		r.sound(time.Second, beside(10*ms, 300*ms))
		r.gauge.voting = c.voting
		if seen := r.sound(2*time.Second, c.took); seen.queue > r.QueueAim != c.queued || seen.distance > 330*ms {
			t.Errorf("%s: the gauge reads %+v", name, seen)
		}
	}
}

func TestALongerRouteSoonCountsAsDistance(t *testing.T) {
	r := newRig(t)
	r.sound(time.Second, beside(0, 300*ms))
	if seen := r.sound(30*time.Second, beside(0, 600*ms)); seen.queue > 10*ms || seen.distance < 590*ms {
		t.Errorf("the gauge reads %+v", seen)
	}
}

func TestAQueueThatWasLastSeenLongAgoIsForgotten(t *testing.T) {
	r := newRig(t)
	r.sound(time.Second, beside(0, 300*ms))
	r.sound(2*time.Second, beside(0, 2*time.Second))
	if r.Pass(2 * r.Patience); r.gauge.read(r.Term).queue != 0 {
		t.Errorf("the gauge reads %+v", r.gauge.read(r.Term))
	}
}
