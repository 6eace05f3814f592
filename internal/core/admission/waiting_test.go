package admission

import (
	"fmt"
	"slices"
	"testing"

	"github.com/ark-registry/ark/internal/core/fastpath"
	"github.com/ark-registry/ark/internal/core/lanes"
	"github.com/ark-registry/ark/internal/core/signer"
	"github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/seal"
)

// vouchFor has the operator take some updates for valid.
func (r *rig) vouchFor(updates []*record.Record) {
	frame := new(signer.Frame)
	for _, u := range updates {
		frame.Marks = append(frame.Marks, signer.Mark{Record: u})
	}
	r.controller.parts.Marks = fastpath.New(r.Session, r.Signer, r.controller.parts.Executor, []*signer.Frame{frame})
}

// carry has nine operators store the bundles that this seat has sent, and returns how many items it has then bundled in all.
func (r *rig) carry() uint64 {
	var receipts []wire.Receipt
	for _, s := range r.controller.sent {
		receipts = append(receipts, wire.Receipt{Bundle: s.bundle.Key()})
	}
	for seat := range r.Size.Quorum() {
		r.lanes.Hear(r.Report(seat, wire.Report{Receipts: receipts}))
	}
	return r.bundled()
}

// Half of these updates fit in the queue, and as many may await their receipts.
func TestAnUpdateThatWasTakenOnWaitsForRoom(t *testing.T) {
	for name, takeOn := range map[string]func(*rig, *client, []*record.Record){
		"when a peer's bundle has failed": func(r *rig, c *client, updates []*record.Record) {
			r.lanes.Receive(5, &wire.Bundle{Seat: 5, Updates: updates})
			r.controller.Arrived(world.Take(&r.lanes.Arrived)[0])
			r.controller.Submit(c, nil, updates, true)
		},
		"when an epoch has ended": func(r *rig, c *client, updates []*record.Record) {
			r.controller.Submit(c, nil, updates, true)
			r.controller.End()
			r.begin()
			r.vouchFor(updates)
		},
	} {
		t.Run(name, func(t *testing.T) {
			r, c := newRig(t), new(client)
			r.Room /= 9
			r.LaneQueue = r.Room / 2
			updates := make([]*record.Record, 2*r.controller.roomFor(lanes.Updates, false)/seal.SignatureCost)
			for i := range updates {
				updates[i] = r.Update(r.Claim(fmt.Sprint("name", i)), "a")
			}
			r.vouchFor(updates)
			takeOn(r, c, updates)
			for range 9 {
				r.bundled()
			}
			if r.Counters.Bundled != uint64((len(updates)+1)/2) || len(c.refusals) > 0 {
				t.Fatalf("of %d updates, %d were bundled and %d refused", len(updates), r.Counters.Bundled, len(c.refusals))
			}
			if r.carry(); r.carry() != uint64(len(updates)) {
				t.Errorf("once there was room, %d of %d had been bundled", r.Counters.Bundled, len(updates))
			}
		})
	}
}

func TestUpdatesAreNotRefusedWhileANeededOperatorIsSlowForAMoment(t *testing.T) { stallUpdates(t, 40) }

func TestUpdatesAreNotRefusedWhileANeededOperatorIsSlowForSixSeconds(t *testing.T) {
	stallUpdates(t, 75)
}

// stallUpdates has owners ask for a quarter of the lane, while one operator that a quorum needs is slow for some turns of 80 ms, so that no
// bundle gets nine receipts.
func stallUpdates(t *testing.T, turns int) {
	r := newRig(t)
	perTurn := r.controller.capacity(lanes.Updates, 4*r.BundleEvery) / seal.SignatureCost / 4
	updates, owners := make([]*record.Record, turns*perTurn), make([]client, turns*perTurn)
	for i := range updates {
		updates[i] = r.Update(r.Claim(fmt.Sprint("name", i)), "a")
	}
	r.vouchFor(updates)
	for i := range updates {
		if r.controller.Submit(&owners[i], nil, updates[i:i+1], true); (i+1)%perTurn == 0 {
			r.bundled()
		}
	}
	if served := slices.DeleteFunc(owners, func(c client) bool { return len(c.refusals) > 0 }); len(served) < len(updates) {
		t.Errorf("%d of %d updates were refused, though the lane was mostly idle", len(updates)-len(served), len(updates))
	}
}

// Liars who show updates to only a few seats leave those seats repairs to make, which could take half of their lanes. Here owners ask for three
// quarters of a lane, one update each, and the repairs last for three seconds. See journal/bugs/siege.md.
func TestOwnersAreNotRefusedForTheRepairsThatLiarsCause(t *testing.T) {
	const turns = 40
	refusedBeside := func(repairs int) (refused int) {
		r := newRig(t)
		perTurn := r.lanes.Full(lanes.Updates) / seal.SignatureCost * 3 / 4
		updates := make([]*record.Record, repairs+turns*perTurn)
		for i := range updates {
			updates[i] = r.Update(r.Claim(fmt.Sprint("name", i)), "a")
		}
		r.vouchFor(updates)
		for _, u := range updates[:repairs] {
			r.controller.Repair(fastpath.Repair{Record: u})
		}
		owners := make([]client, turns*perTurn)
		for i := range owners {
			r.controller.Submit(&owners[i], nil, []*record.Record{updates[repairs+i]}, true)
			if (i+1)%perTurn == 0 {
				r.carry()
			}
		}
		for _, owner := range owners {
			refused += len(owner.refusals)
		}
		return refused
	}
	if refused := refusedBeside(0); refused > 0 {
		t.Fatalf("the load is too high even without repairs, and %d are refused", refused)
	}
	if refused := refusedBeside(800); refused > 0 {
		t.Fatalf("%d owners were refused beside the repairs", refused)
	}
}

// Here owners ask for more than the whole lane, so repairs get nothing that is left over.
func TestRepairsGetThroughAFullLaneAndSoonerIfAClientWaits(t *testing.T) {
	const turns, repairs = 8, 400
	r := newRig(t)
	perTurn := r.lanes.Full(lanes.Updates) / seal.SignatureCost
	updates := make([]*record.Record, repairs+turns*perTurn)
	for i := range updates {
		updates[i] = r.Update(r.Claim(fmt.Sprint("name", i)), "a")
	}
	r.vouchFor(updates)
	for _, u := range updates[:repairs] {
		r.controller.Repair(fastpath.Repair{Record: u})
	}
	for some := range slices.Chunk(updates[repairs:], perTurn) {
		for i := range some {
			r.controller.Submit(new(client), nil, some[i:i+1], true)
		}
		r.carry()
	}
	if quarter := uint64(turns * perTurn / 4); r.Counters.Repairs < quarter {
		t.Errorf("%d repairs were bundled, and a quarter of the lane is %d", r.Counters.Repairs, quarter)
	}
	awaited := r.controller.repairs[len(r.controller.repairs)-1]
	r.controller.Submit(new(client), nil, []*record.Record{awaited.update}, true)
	r.carry()
	if r.carry(); awaited.via.Bundle == nil {
		t.Error("a repair that a client waits for has not been bundled in two turns")
	}
}
