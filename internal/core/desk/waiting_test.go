package desk

import (
	"fmt"
	"slices"
	"testing"

	"github.com/ark-registry/ark/internal/core/early"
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
	r.desk.parts.Marks = early.New(r.Term, r.Signer, r.desk.parts.Fold, []*signer.Frame{frame})
}

// carry has nine operators store the bundles that this seat has sent, and returns how many items it has then bundled in all.
func (r *rig) carry() uint64 {
	var receipts []wire.Receipt
	for _, s := range r.desk.sent {
		receipts = append(receipts, wire.Receipt{Bundle: s.bundle.Key()})
	}
	for seat := range r.Size.Quorum() {
		r.lanes.Hear(r.Report(seat, wire.Report{Receipts: receipts}))
	}
	return r.bundled()
}

// One source has room for half of these updates at a time.
func TestAnUpdateThatWasTakenOnWaitsForRoom(t *testing.T) {
	for name, takeOn := range map[string]func(*rig, *client, []*record.Record){
		"when receipts are late": func(r *rig, c *client, updates []*record.Record) {
			r.desk.Submit(c, nil, updates, true)
		},
		"when a peer's bundle has failed": func(r *rig, c *client, updates []*record.Record) {
			r.lanes.Receive(5, &wire.Bundle{Seat: 5, Updates: updates})
			r.desk.Arrived(world.Take(&r.lanes.Arrived)[0])
			r.desk.Submit(c, nil, updates, true)
		},
		"when an epoch has ended": func(r *rig, c *client, updates []*record.Record) {
			r.desk.Submit(c, nil, updates, true)
			r.desk.End()
			r.begin()
			r.vouchFor(updates)
		},
	} {
		t.Run(name, func(t *testing.T) {
			r, c := newRig(t), new(client)
			r.Room /= 10
			updates := r.updates(r.desk.roomFor(lanes.Updates) / seal.SignatureCost)
			takeOn(r, c, updates)
			for range 5 {
				r.bundled()
			}
			if r.Counters.Bundled != uint64(len(updates)/2) || len(c.refusals) > 0 {
				t.Fatalf("of %d updates, %d were bundled and %d refused", len(updates), r.Counters.Bundled, len(c.refusals))
			}
			if r.carry(); r.carry() != uint64(len(updates)) {
				t.Errorf("once there was room, %d of %d had been bundled", r.Counters.Bundled, len(updates))
			}
		})
	}
}

// updates returns so many valid updates, each of another name.
func (r *rig) updates(count int) []*record.Record {
	updates := make([]*record.Record, count)
	for i := range updates {
		updates[i] = r.Update(r.Claim(fmt.Sprint("name", i)), "a")
	}
	r.vouchFor(updates)
	return updates
}

// The mob has more addresses than the seat has room for updates, so it leaves none free. Its updates have waited for a long time.
func TestAModestOwnerIsNextWhenAMobsUpdatesWaitForRoom(t *testing.T) {
	for name, copied := range map[string]bool{"alone": false, "after the mob has brought a copy": true} {
		t.Run(name, func(t *testing.T) {
			const each = 5
			r := newRig(t)
			r.Room /= 10
			mob := make([]client, 2*r.desk.roomFor(lanes.Updates)/seal.SignatureCost)
			updates := r.updates(1 + each*len(mob))
			own, junk := updates[:1], updates[1:]
			for i := range junk {
				r.desk.Submit(&mob[i/each], nil, junk[i:i+1], true)
				r.desk.Tick()
				r.Work()
			}
			if r.Pass(r.Places); copied {
				r.desk.Submit(&mob[0], nil, own, true)
				r.bundled()
			}
			owner := new(client)
			r.desk.Submit(owner, nil, own, true)
			r.bundled()
			for range 2 * 2 { // The owner's turn is with each address's second update, and the room holds half a round.
				r.carry()
			}
			if r.desk.items[own[0].Digest()].via.Bundle == nil || len(owner.refusals) > 0 {
				t.Errorf("the owner's update has not been bundled, and was refused for %v", owner.refusals)
			}
		})
	}
}

func TestUpdatesThatWaitForRoomAreBoundedAndLeaveNothingBehind(t *testing.T) {
	r, c := newRig(t), new(client)
	r.Room, r.Places = r.Room/10, r.Places/10
	places := r.desk.capacity(lanes.Updates, r.Places) / seal.SignatureCost
	r.desk.Submit(c, nil, r.updates(places), true)
	if len(c.refusals) != places/2 {
		t.Fatalf("one source has half of the %d places, and %d updates were refused at once", places, len(c.refusals))
	}
	r.bundled()
	r.bundled()
	r.Pass(r.RequestLife)
	r.bundled()
	if r.bundled(); len(c.refusals) != places || len(r.desk.roomless) > 0 || len(r.desk.items) != int(r.Counters.Bundled) {
		t.Errorf("%d of %d were answered, and %d still wait for room", len(c.refusals), places, len(r.desk.roomless))
	}
}

// Liars who show updates to only a few seats leave those seats repairs to make, which could take half of their lanes. Here owners ask for three
// quarters of a lane, one update each, and the repairs last for three seconds. See journal/bug-siege.md.
func TestOwnersAreNotRefusedForTheRepairsThatLiarsCause(t *testing.T) {
	const turns = 40
	refusedBeside := func(repairs int) (refused int) {
		r := newRig(t)
		perTurn := r.lanes.Full(lanes.Updates) / seal.SignatureCost * 3 / 4
		updates := r.updates(repairs + turns*perTurn)
		for _, u := range updates[:repairs] {
			r.desk.Repair(early.Repair{Record: u})
		}
		owners := make([]client, turns*perTurn)
		for i := range owners {
			r.desk.Submit(&owners[i], nil, []*record.Record{updates[repairs+i]}, true)
			if (i+1)%perTurn == 0 {
				r.carry()
				refused += len(r.desk.roomless) // To be kept waiting for room counts too.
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
	updates := r.updates(repairs + turns*perTurn)
	for _, u := range updates[:repairs] {
		r.desk.Repair(early.Repair{Record: u})
	}
	for some := range slices.Chunk(updates[repairs:], perTurn) {
		for i := range some {
			r.desk.Submit(new(client), nil, some[i:i+1], true)
		}
		r.carry()
	}
	if quarter := uint64(turns * perTurn / 4); r.Counters.Repairs < quarter {
		t.Errorf("%d repairs were bundled, and a quarter of the lane is %d", r.Counters.Repairs, quarter)
	}
	awaited := r.desk.repairs[len(r.desk.repairs)-1]
	r.desk.Submit(new(client), nil, []*record.Record{awaited.update}, true)
	r.carry()
	if r.carry(); awaited.via.Bundle == nil {
		t.Error("a repair that a client waits for has not been bundled in two turns")
	}
}
