package lanes

import (
	"slices"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
	"github.com/ark-registry/ark/seal"
)

const ms = time.Millisecond

// A path takes a feed's bundles to its peer, and brings the acknowledgements back.
type path struct {
	roundTrip, held time.Duration
	rate            int // of its link, by cost; 0 if the peer never acknowledges
	busyUntil       time.Duration
	acks            []ack
	carried         int
	queues          []time.Duration
}

type ack struct {
	at  time.Duration
	key wire.BundleKey
}

// fillLane has the seat bundle at its lane's rate for some time.
func (r *rig) fillLane(span time.Duration, paths map[int]*path) {
	r.Live = 0
	for peer, p := range paths {
		r.Live, p.carried, p.queues = r.Live.With(peer), 0, nil
	}
	perTurn := world.AmountIn(r.BundleEvery, r.Roster.Rules.ClaimBytes) / r.envelope.Cost()
	envelopes := slices.Repeat(seal.Hash(r.envelope), perTurn)
	for until := r.Now + span; r.Now < until; r.Pass(r.BundleEvery) {
		r.Send(envelopes, nil, nil)
		for peer, p := range paths {
			for ; len(p.acks) > 0 && p.acks[0].at+p.held <= r.Now; p.acks = p.acks[1:] {
				r.Got(peer, &wire.Got{Key: p.acks[0].key, Held: uint16((r.Now - p.acks[0].at) / ms)})
			}
		}
		r.serveFeeds()
		for _, sent := range world.Take(&r.Sent) {
			b := sent.Message.(*wire.Bundle)
			for peer := range sent.To.Seats() {
				p := paths[peer]
				if p.carried += b.Cost(); p.rate > 0 {
					p.queues = append(p.queues, max(p.busyUntil-r.Now, 0))
					p.busyUntil = max(p.busyUntil, r.Now) + world.TimeFor(b.Cost(), p.rate)
					p.acks = append(p.acks, ack{p.busyUntil + p.roundTrip, b.Key()})
				}
			}
		}
	}
}

func TestAFeedKeepsToItsOwnLinkAndSlowsNoOther(t *testing.T) {
	r := newRig(t)
	lane := r.Roster.Rules.ClaimBytes
	wide, narrow, mute := &path{roundTrip: 300 * ms, rate: 10 * lane}, &path{roundTrip: 100 * ms, rate: lane / 4}, &path{}
	busy := &path{roundTrip: 20 * ms, held: 200 * ms, rate: 10 * lane}
	paths := map[int]*path{1: wide, 2: narrow, 3: mute, 4: busy}
	r.fillLane(2*time.Second, paths)
	r.fillLane(4*time.Second, paths)
	if wide.carried < 4*lane*95/100 || busy.carried < 4*lane*95/100 {
		t.Errorf("a distant peer was sent %d and one with a busy loop %d, of %d", wide.carried, busy.carried, 4*lane)
	}
	if queue := slices.Sorted(slices.Values(narrow.queues))[len(narrow.queues)/2]; queue > 2*r.QueueAim || narrow.carried < 4*narrow.rate*8/10 {
		t.Errorf("a link for %d carried %d, with a queue of %v", 4*narrow.rate, narrow.carried, queue)
	}
	if mute.carried > 4*lane/20 {
		t.Errorf("a peer that acknowledges nothing was sent %d", mute.carried)
	}

	narrow.rate = 10 * lane
	if r.fillLane(time.Second, paths); narrow.carried < lane {
		t.Errorf("in the second after its link mended, a peer was sent only %d", narrow.carried)
	}
}

func TestALongerRouteComesToCountAsDistance(t *testing.T) {
	var g gauge
	g.add(time.Second, 100*ms)
	for now := time.Second; now < 42*time.Second; now += 20 * ms {
		g.add(now, 200*ms)
	}
	if g.queue() != 0 {
		t.Errorf("the queue is %v", g.queue())
	}
}

func TestALostPacketIsNoQueueAndAnOldQueueIsForgotten(t *testing.T) {
	r := newRig(t)
	for _, took := range []time.Duration{100 * ms, 100 * ms, 500 * ms} {
		r.ninth.add(r.Now, took)
	}
	if r.Queue() != 0 {
		t.Errorf("one late bundle shows a queue of %v", r.Queue())
	}
	if r.ninth.add(r.Now, 500*ms); r.Queue() != 400*ms {
		t.Errorf("two late bundles show a queue of %v", r.Queue())
	}
	if r.Pass(r.Patience + ms); r.Queue() != 0 {
		t.Errorf("a queue of %v is remembered", r.Queue())
	}
}

// Four liars keep a bundle from the operator, and say that it is held up on the way.
func TestLiarsCannotMakeAnOperatorWaitForTheirBundles(t *testing.T) {
	r := newRig(t)
	for peer := range roster.Set(0b111_1110).Seats() {
		r.HearHeartbeat(peer, &wire.Heartbeat{Jammed: r.Size.All()})
	}
	r.Need(wire.BundleKey{Seat: 1, Count: 1}, wire.All(1), world.One(9))
	if r.Tick(0); r.Counters.Fetches != 1 {
		t.Error("the word of four liars and two honest peers has put the request off")
	}
}

// A bundle is late, and so is sent again. The acknowledgement of the first then comes just after the second has left.
func TestABundleThatIsSentTwiceMakesNoPeerSeemNear(t *testing.T) {
	r, far := newRig(t), &path{roundTrip: 300 * ms}
	lane, paths := r.Roster.Rules.ClaimBytes, map[int]*path{1: far}
	far.rate = 10 * lane
	r.fillLane(2*time.Second, paths)
	key := far.acks[len(far.acks)-1].key
	far.acks = nil
	r.Pass(time.Second)
	r.WantBundle(1, &wire.WantBundle{Key: key})
	r.serveFeeds()
	if sent := world.Take(&r.Sent); len(sent) != 1 || sent[0].Message.(*wire.Copy).Bundle == nil {
		t.Fatal("no copy was sent")
	}
	r.Pass(10 * ms)
	r.Got(1, &wire.Got{Key: key})

	r.fillLane(2*time.Second, paths)
	if r.fillLane(2*time.Second, paths); far.carried < 2*lane*95/100 {
		t.Errorf("on an idle link the peer was sent %d of %d", far.carried, 2*lane)
	}
}
