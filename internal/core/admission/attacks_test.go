package admission

import (
	"fmt"
	"testing"

	"github.com/ark-registry/ark/internal/core/fastpath"
	"github.com/ark-registry/ark/internal/core/lanes"
	"github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/seal"
)

// A liar is the claimant's first seat, and passes the envelope to a mob, which hands it to this seat before the claimant does.
func TestAClaimIsNotPushedOutForTheGreedOfASourceThatCopiedIt(t *testing.T) {
	r, mob, owner := newRig(t), new(client), new(client)
	r.Backlog = r.Room / 4
	junk, e := r.Claim("junk"), r.sealer.Seal(r.Claim("example"))
	for range 100 {
		r.submit(mob, r.sealer.Seal(junk))
	}
	r.submit(mob, e)
	r.submit(owner, e)
	for len(mob.refusals) == 0 {
		other := new(client)
		if r.submit(other, r.sealer.Seal(junk)); len(other.refusals) > 0 {
			break
		}
	}
	if len(owner.refusals) > 0 {
		t.Errorf("a client that holds nothing was refused as %v", owner.refusals)
	}
}

// Every bundle of this seat's has nine receipts after 0.64 s, as beside a slow disk. A liar's, which it has shown to this seat alone, never does.
func TestALiarsBundleIsNotReliedOnForAsLongAsReceiptsAreSlow(t *testing.T) {
	const turns, luredAt, receiptsAfter = 50, 10, 8
	r, updates := newRig(t), make([]*record.Record, turns+1)
	for i := range updates {
		updates[i] = r.Update(r.Claim(fmt.Sprint("name", i)), "a")
	}
	r.vouchFor(updates)
	var sent []wire.BundleKey
	for turn := range turns {
		if lured := updates[turns:]; turn == luredAt {
			r.lanes.Receive(5, &wire.Bundle{Seat: 5, Updates: lured})
		} else if turn == luredAt+1 {
			r.controller.Submit(new(client), nil, lured, true)
		}
		r.controller.Submit(new(client), nil, updates[turn:turn+1], true)
		r.controller.check()
		if r.Work(); r.bundled() > uint64(turn+1) {
			return
		}
		sent = append(sent, world.Take(&r.Sent)[0].Message.(*wire.Bundle).Key())
		for seat := 0; turn >= receiptsAfter && seat < r.Size.Quorum(); seat++ {
			r.lanes.Hear(r.Report(seat, wire.Report{Receipts: []wire.Receipt{{Bundle: sent[turn-receiptsAfter]}}}))
		}
	}
	t.Error("the seat still waits for the liar after 3 s, although its own later bundles have had their receipts")
}

// Liars take turns to show this seat a bundle with its client's claim, and none has nine good bits.
func TestLiarsBundlesHoldAClaimUpForOneRoundTripInAll(t *testing.T) {
	r := newRig(t)
	e := r.sealer.Seal(r.Claim("example"))
	show := func(liar int) {
		r.lanes.Receive(liar, &wire.Bundle{Seat: liar, Envelopes: []seal.Envelope{e}})
	}
	show(5)
	r.bundled()
	r.submit(new(client), e)
	asked := r.Now
	for liar := 6; r.bundled() == 0; liar++ {
		show(min(liar, 8))
	}
	if waited := r.Now - asked; waited < r.FetchAfter-4*r.BundleEvery || waited > r.FetchAfter+4*r.BundleEvery {
		t.Errorf("the seat stepped in after %v", waited)
	}
}

// The first seat has lured the claim, and the second has stepped in just before the client comes to this one.
func TestAThirdSeatWaitsForTheBackupOfTheSecond(t *testing.T) {
	r := newRig(t)
	e := r.sealer.Seal(r.Claim("example"))
	for _, seat := range []int{5, 6} {
		r.Pass(r.BackupAfter)
		r.lanes.Receive(seat, &wire.Bundle{Seat: seat, Envelopes: []seal.Envelope{e}})
		r.bundled()
	}
	if r.submit(new(client), e); r.bundled() != 0 {
		t.Error("the seat has bundled the claim again")
	}
}

func TestNoPeersWriteIsBundledAgainWhileTheSeatsOwnBundlesAreLate(t *testing.T) {
	r := newRig(t)
	r.submit(new(client), r.sealer.Seal(r.Claim("own")))
	r.bundled()
	own, e := r.Sent[0].Message.(*wire.Bundle).Key(), r.sealer.Seal(r.Claim("example"))
	r.lanes.Receive(5, &wire.Bundle{Seat: 5, Envelopes: []seal.Envelope{e}})
	r.bundled()
	r.submit(new(client), e)
	if r.Pass(3 * r.BackupAfter); r.bundled() != 1 {
		t.Fatal("the seat has added to the queue")
	}
	for seat := range r.Size.Quorum() {
		r.lanes.Hear(r.Report(seat, wire.Report{Receipts: []wire.Receipt{{Bundle: own, Good: wire.All(1)}}}))
	}
	if r.bundled(); r.bundled() != 2 {
		t.Error("the seat did not step in once the queue had gone")
	}
}

func TestALightSourceTakesTheRoomOfAHeavyOne(t *testing.T) {
	r, heavy := newRig(t), new(client)
	r.Backlog = r.Room / 4
	claim := r.Claim("example")
	for len(heavy.refusals) == 0 {
		r.submit(patient(heavy), r.sealer.Seal(claim))
	}
	length := func() int { return r.controller.queues[lanes.Claims].cost / seal.SignatureCost }
	light, queued := new(client), length()
	for len(light.refusals) == 0 {
		r.submit(patient(light), r.sealer.Seal(claim))
	}
	if pushed := len(heavy.refusals) - 1; pushed < queued/2-2 || pushed > queued/2 || length() != queued {
		t.Errorf("%d of %d claims were pushed out, and %d are queued", pushed, queued, length())
	}
}

// A liar has shown its client's update to a few seats, which owe it a repair. The client's next seat bundles it for all.
func TestARepairIsLeftToALaterBundleOnlyIfThatCameInTime(t *testing.T) {
	r := newRig(t)
	updates := []*record.Record{r.Update(r.Claim("example"), "a")}
	r.lanes.Receive(5, &wire.Bundle{Seat: 5, Updates: updates})
	lure := r.lanes.Arrived[0]
	r.bundled()
	r.controller.Repair(fastpath.Repair{Record: updates[0], Item: lanes.Item{Bundle: lure}})
	failBeside := func(next int) (bundled uint64) {
		var report wire.Report
		r.lanes.Complete(&report)
		r.lanes.Decide(&wire.Block{Height: uint64(next - 5), Reports: []*wire.Report{r.Report(0, report)}})
		r.lanes.Receive(next, &wire.Bundle{Seat: next, Updates: updates})
		r.bundled()
		r.Pass(r.BackupAfter)
		return r.bundled()
	}
	if failBeside(6) != 0 {
		t.Fatal("the seat has repaired an update that another is carrying")
	}
	if failBeside(7) != 1 {
		t.Error("a bundle that came after the first had failed has put the repair off")
	}
}

func TestALightSourceThatWillNotWaitTakesTheRoomOfAHeavyOne(t *testing.T) {
	r, heavy := newRig(t), new(client)
	claim := r.Claim("example")
	for len(heavy.refusals) == 0 {
		r.submit(heavy, r.sealer.Seal(claim))
	}
	length := func() int { return r.controller.queues[lanes.Claims].cost / seal.SignatureCost }
	light, queued := new(client), length()
	for len(light.refusals) == 0 {
		r.submit(light, r.sealer.Seal(claim))
	}
	if pushed := len(heavy.refusals) - 1; pushed < queued/2-2 || pushed > queued/2 || length() != queued {
		t.Errorf("%d of %d claims were pushed out, and %d are queued", pushed, queued, length())
	}
}
