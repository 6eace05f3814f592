package admission

import (
	"fmt"
	"testing"

	"github.com/ark-registry/ark/internal/core/executor"
	"github.com/ark-registry/ark/internal/core/fastpath"
	"github.com/ark-registry/ark/internal/core/lanes"
	"github.com/ark-registry/ark/internal/core/notifier"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/seal"
)

// store has a peer's bundle come, and get this operator's receipt.
func (r *rig) store(envelopes []seal.Envelope, updates ...*record.Record) *lanes.Bundle {
	r.lanes.Receive(5, &wire.Bundle{Seat: 5, Envelopes: envelopes, Updates: updates})
	b := r.lanes.Arrived[len(r.lanes.Arrived)-1]
	r.bundled()
	return b
}

func (r *rig) envelopes(count int, claim *record.Record) (envelopes []seal.Envelope) {
	for range count {
		envelopes = append(envelopes, r.sealer.Seal(claim))
	}
	return envelopes
}

func (r *rig) judge(b *lanes.Bundle, slot record.Slot, err error) {
	for i, digest := range b.Digests() {
		r.controller.Verdict(executor.Verdict{Item: digest, Via: lanes.Item{Bundle: b, Index: i}, Slot: slot, Err: err})
	}
}

func TestAClientThatComesAfterTheVerdictOnAPeersBundleIsToldIt(t *testing.T) {
	r, owner, cheat := newRig(t), new(mob), new(client)
	claim := r.Claim("example")
	good, void := r.store(r.envelopes(3, claim)), r.store(r.envelopes(3, claim))
	if r.judge(good, claim.Slot(), nil); r.controller.items.Len() > 0 {
		t.Errorf("the controller has %d items, and no client", r.controller.items.Len())
	}
	r.judge(void, record.Slot{}, wire.Void.Err())
	r.certifyOnFastPath(r.Update(claim, 1))
	r.submit(&member{owner}, good.Envelopes[1])
	r.submit(cheat, void.Envelopes[1])
	if r.bundled() != 0 || owner.outcomes != 1 || fmt.Sprint(cheat.refusals) != fmt.Sprint([]wire.Reason{wire.Void}) {
		t.Errorf("%d are bundled, the owner has %d outcomes, and the cheat is refused for %v", r.Counters.Bundled, owner.outcomes, cheat.refusals)
	}
}

// Anyone can make two such writes with 2³² hashes.
func TestWritesWithOnePrefixKeepTheirOwnVerdicts(t *testing.T) {
	r := newRig(t)
	claim := r.Claim("example")
	b := &lanes.Bundle{Bundle: &wire.Bundle{Seat: 5, Envelopes: r.envelopes(2, claim)}}
	digests, stranger := b.Digests(), record.Digest{}
	copy(digests[1][:8], digests[0][:])
	copy(stranger[:8], digests[0][:])
	r.controller.Arrived(b)
	r.controller.Verdict(executor.Verdict{Item: digests[0], Via: lanes.Item{Bundle: b}, Slot: claim.Slot()})
	if r.controller.find(stranger) != nil || r.controller.find(digests[1]).settled || !r.controller.find(digests[0]).settled {
		t.Error("one write is taken for another")
	}
}

func TestDroppedBundlesAreForgottenOverSeveralTurns(t *testing.T) {
	r := newRig(t)
	claim := r.Claim("example")
	var bundles []*lanes.Bundle
	for range 2 * forgottenAtOnce / wire.MaxBundle {
		envelopes := r.envelopes(wire.MaxBundle, claim)
		envelopes[1] = envelopes[0]
		bundles = append(bundles, r.store(envelopes))
	}
	for _, b := range bundles {
		r.controller.Dropped(b)
	}
	r.Wake()
	if r.controller.Tick(); len(r.controller.cargoes) != len(bundles)/2 || r.Wake() != r.Now+1 {
		t.Errorf("%d of %d bundles are left after one turn, or no other is asked for", len(r.controller.cargoes), len(bundles))
	}
	if r.controller.Tick(); len(r.controller.cargoes)+r.controller.glimpses.writes+r.controller.items.Len() > 0 {
		t.Error("some writes are kept for ever")
	}
}

func TestHedgedClaimsAreNotReviewedInAStandstillButAreBundledInTheEnd(t *testing.T) {
	const count = 100
	r := newRig(t)
	b := r.store(r.envelopes(count, r.Claim("example")))
	b.Assured = wire.All(count)
	for _, e := range b.Envelopes {
		r.submit(new(client), e)
	}
	for range 30 {
		if r.bundled() != 0 || len(r.controller.watched) > 0 {
			t.Fatalf("%d are bundled, and %d are left for the next review", r.Counters.Bundled, len(r.controller.watched))
		}
	}
	for b.ReceiptDecided = r.Now; r.Now < b.ReceiptDecided+r.BackupAfter+r.Patience; {
		if r.Counters.Bundled != 0 {
			t.Fatal("the seat did not wait for the log")
		}
		r.bundled()
	}
	if r.Counters.Bundled != count {
		t.Errorf("the seat has bundled %d", r.Counters.Bundled)
	}
}

func TestARepairOutlivesTheBundleThatItRestsOn(t *testing.T) {
	for name, fail := range map[string]func(*rig, *lanes.Bundle){
		"dropped": func(r *rig, b *lanes.Bundle) { r.controller.Dropped(b) },
		"due too soon": func(r *rig, b *lanes.Bundle) {
			b.Due = wire.All(1)
			r.bundled()
			r.judge(b, b.Updates[0].Slot(), wire.FutureVersion.Err())
		},
	} {
		r := newRig(t)
		b := r.store(nil, r.Update(r.Claim("example"), "a"))
		r.controller.Repair(fastpath.Repair{Record: b.Updates[0], Item: lanes.Item{Bundle: b}})
		r.bundled()
		if fail(r, b); r.bundled() != 1 {
			t.Errorf("%s: the update is never repaired", name)
		}
	}
}

func TestOneTurnAnswersOnlySoManyClaimsOfADraw(t *testing.T) {
	const turns = 3
	r, claimants := newRig(t), new(mob)
	claim := r.Claim("example")
	for range turns * notifier.ShownAtOnce / wire.MaxBundle {
		b := r.store(r.envelopes(wire.MaxBundle, claim))
		r.controller.Submit(&member{claimants}, seal.Hash(b.Envelopes...), nil, true)
		r.judge(b, claim.Slot(), nil)
	}
	r.certifyOnFastPath(r.Update(claim, 1))
	for turn := 1; turn <= turns; turn++ {
		if claimants.outcomes != turn*notifier.ShownAtOnce {
			t.Fatalf("%d have an outcome after turn %d", claimants.outcomes, turn)
		}
		r.tell()
	}
}

func TestARepairGetsAnItemOnlyOnceItIsOverdue(t *testing.T) {
	r := newRig(t)
	update := r.Update(r.Claim("example"), "a")
	b := r.store(nil, update)
	r.controller.Repair(fastpath.Repair{Record: update, Item: lanes.Item{Bundle: b}})
	for r.Now < b.Receipted+r.BackupAfter*2/3 { // The bundle is young for a part of this.
		if r.Pass(r.BundleEvery); r.bundled() != 0 || r.controller.items.Len() != 0 {
			t.Fatalf("the repair has an item after %v", r.Now-b.Receipted)
		}
	}
	if r.Pass(r.BackupAfter / 3); r.bundled() != 0 || r.controller.items.Len() != 1 {
		t.Fatal("nothing has looked at the repair, though its receipt is old")
	}
}

// owe gives the controller so many repairs, of which every other one is a version too far ahead.
func (r *rig) owe(t *testing.T, count int) {
	claim := r.Claim("example")
	filing, err := r.Ledger.Prepare([]*record.Record{claim})
	if err == nil {
		err = r.Ledger.Commit(filing, r.Quorum(filing.Checkpoint.Entry()))
	}
	if err != nil {
		t.Fatal(err)
	}
	for i := range count {
		next := claim.Next()
		next.Version, next.Data = next.Version+uint64(i%2), fmt.Append(nil, i)
		update, _ := next.With(nil)
		r.controller.Repair(fastpath.Repair{Record: update})
	}
}

func TestABacklogOfRepairsFillsABundleWithNextVersions(t *testing.T) {
	r := newRig(t)
	r.owe(t, 20*wire.MaxBundle)
	r.controller.orderRepairs()
	looked := 0
	for i, it := range r.controller.repairs {
		if looked += min(int(it.ahead), 1); i < wire.MaxBundle && it.update.Version != 2 {
			t.Fatalf("repair %d is of version %d", i, it.update.Version)
		}
	}
	if looked > 4*wire.MaxBundle {
		t.Errorf("%d names were looked up for one bundle", looked)
	}
}
