package lanes

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/internal/knownbug"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/seal"
)

// receiptTimes says how long a seat takes to give its receipt for the bundle of some turn. A time of 0 stands for no receipt.
type receiptTimes func(seat, turn int) time.Duration

// beside has the receipts of four liars take one time, the last seat's another, and the rest's 100 ms.
func beside(liars, last time.Duration) receiptTimes {
	return func(seat, _ int) time.Duration {
		switch {
		case seat >= 1 && seat <= 4:
			return liars
		case seat == 12:
			return last
		}
		return 100 * ms
	}
}

// A sounding sends a bundle in each turn, and brings its receipts back.
type sounding struct {
	*rig
	coming []comingReceipt
}

type comingReceipt struct {
	at   time.Duration
	seat int
	key  wire.BundleKey
}

// run returns the longest queue that the gauge has shown in the last second.
func (s *sounding) run(span time.Duration, took receiptTimes) (queue time.Duration) {
	lastSecond := s.Now + span - time.Second
	for turn := range int(span / s.BundleEvery) {
		key := s.Send(seal.Hash(s.envelope), nil, nil).Key()
		for seat := range int(s.Size) {
			if delay := took(seat, turn); delay > 0 {
				s.coming = append(s.coming, comingReceipt{s.Now + delay, seat, key})
			}
		}
		slices.SortStableFunc(s.coming, func(a, b comingReceipt) int { return cmp.Compare(a.at, b.at) })
		for s.Pass(s.BundleEvery); len(s.coming) > 0 && s.coming[0].at <= s.Now; s.coming = s.coming[1:] {
			s.Hear(s.Report(s.coming[0].seat, wire.Report{Number: 1, Receipts: []wire.Receipt{{Bundle: s.coming[0].key, Good: wire.All(1)}}}))
			if s.Now > lastSecond {
				queue = max(queue, s.Queue())
			}
		}
		world.Take(&s.Sent)
	}
	return queue
}

func TestTheGaugeShowsOnlyAQueueThatAQuorumMustWaitFor(t *testing.T) {
	for name, c := range map[string]struct {
		took   receiptTimes
		queued bool
	}{
		"the nearest fall silent":     {beside(0, 300*ms), false},
		"liars are late":              {beside(5*time.Second, 300*ms), false},
		"one is slow, and not needed": {beside(10*ms, 800*ms), false},
		"one is slow, and needed":     {beside(0, 800*ms), true},
		"packets are lost": {func(seat, turn int) time.Duration {
			return beside(0, 300*ms+time.Duration(turn%4)*100*ms)(seat, turn)
		}, false},
	} {
		s := &sounding{rig: newRig(t)}
		s.run(time.Second, beside(10*ms, 300*ms))
		for _, span := range []time.Duration{2 * time.Second, 6 * time.Second} { // The late liars' receipts come only in the longer span.
			if queue := s.run(span, c.took); queue > s.QueueAim != c.queued || s.Queue() > s.QueueAim != c.queued || s.ninth.distance > 330*ms {
				t.Errorf("%s: the gauge has shown a queue of %v, and now shows %v and a distance of %v", name, queue, s.Queue(), s.ninth.distance)
			}
		}
	}
}

func TestALongerRouteSoonCountsAsDistance(t *testing.T) {
	knownbug.Expect(t, "longer-route-passes-for-a-queue", "the gauge shows a queue")
	s := &sounding{rig: newRig(t)}
	s.run(time.Second, beside(0, 300*ms))
	if s.run(30*time.Second, beside(0, 600*ms)); s.Queue() > 10*ms || s.ninth.distance < 590*ms {
		t.Errorf("the gauge shows a queue of %v and a distance of %v", s.Queue(), s.ninth.distance)
	}
}
