package admission

import (
	"testing"

	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/seal"
)

// hedge has a peer bundle a claim that its client then brings here. The bundle gets nine receipts at once, or never.
// It reports whether this seat bundled the claim in its next turn, and lets a second pass.
func (r *rig) hedge(peer int, carried bool) (atOnce bool) {
	e := r.sealer.Seal(r.Claim("example"))
	b := &wire.Bundle{Seat: peer, Envelopes: []seal.Envelope{e}}
	r.lanes.Receive(peer, b)
	before := r.bundled()
	r.submit(new(client), e)
	atOnce = r.bundled() > before
	if carried {
		r.receiptsFor(b)
	}
	for range 12 {
		r.bundled()
		for _, s := range r.controller.sent {
			r.receiptsFor(s.bundle.Bundle)
		}
	}
	return atOnce
}

func (r *rig) receiptsFor(b *wire.Bundle) {
	for seat := range r.Size.Quorum() {
		r.lanes.Hear(r.Report(1+seat, wire.Report{Receipts: []wire.Receipt{{Bundle: b.Key(), Good: wire.All(b.Len())}}}))
	}
}

func TestALaneThatHasLetAClientDownIsNotWaitedForUntilItHasMadeAmends(t *testing.T) {
	r := newRig(t)
	r.controller.allowWaste(0, 1<<30)
	if r.hedge(5, true) || r.hedge(5, false) {
		t.Fatal("the seat did not wait for a lane that had done no wrong")
	}
	if r.hedge(6, true) {
		t.Error("the seat did not wait for another lane")
	}
	for i := range amends + 1 {
		if atOnce := r.hedge(5, true); atOnce != (i < amends) {
			t.Errorf("after %d writes that the lane has got through, the next was bundled at once: %v", i, atOnce)
		}
	}
}

// A mob makes an honest lane fail one write in five, with envelopes that it has spoilt for that seat.
func TestAMobThatFramesALaneMakesASeatBundleLittleInVain(t *testing.T) {
	r, needed := newRig(t), uint64(0)
	for i := range 100 {
		if r.hedge(5, i%5 != 0); i%5 == 0 {
			needed++
		}
	}
	if most := needed*6/5 + 1; r.Counters.Bundled > most || r.Counters.Bundled == needed {
		t.Errorf("the seat bundled %d writes, of which %d were needed", r.Counters.Bundled, needed)
	}
}

// The honest seat nearest to the liars is the busiest, so its own bundles are the first to meet a queue.
func TestALaneInDebtIsNotWaitedForWhileTheSeatsOwnBundlesAreLate(t *testing.T) {
	for name, receiptsCome := range map[string]bool{"they have met a queue": true, "they are overdue": false} {
		r := newRig(t)
		r.controller.allowWaste(0, 1<<30)
		r.hedge(5, false)
		for range 2 {
			r.submit(new(client), r.sealer.Seal(r.Claim("example")))
			for range 8 {
				r.bundled()
			}
			for _, s := range r.controller.sent {
				if receiptsCome {
					r.receiptsFor(s.bundle.Bundle)
				}
			}
		}
		if r.bundled(); max(r.lanes.Queue(), r.controller.overdue[0]) <= r.QueueAim {
			t.Fatalf("%s: the seat's bundles are not late", name)
		}
		if !r.hedge(5, false) {
			t.Errorf("%s: the seat waited for a lane in debt", name)
		}
	}
}
