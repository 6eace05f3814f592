package admission

import (
	"fmt"
	"slices"
	"testing"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/coretest"
	"github.com/ark-registry/ark/internal/core/executor"
	"github.com/ark-registry/ark/internal/core/fastpath"
	"github.com/ark-registry/ark/internal/core/lanes"
	"github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/seal"
)

type client struct{ refusals []wire.Reason }

func (c *client) Source() Source { return c }
func (c *client) Send(m wire.Message) {
	if refusal, refused := m.(*wire.Refusal); refused {
		c.refusals = append(c.refusals, refusal.Reason)
	}
}

type rig struct {
	*coretest.Rig
	controller *Controller
	lanes      *lanes.Lanes
	sealer     *seal.Sealer
	behind     int // what the lanes are told of the executor
}

func newRig(t *testing.T) *rig {
	r := &rig{Rig: coretest.New(t, 0)}
	r.controller, r.sealer = New(r.World), seal.NewSealer(r.Verifier.ID(), r.Roster)
	r.begin()
	return r
}

func (r *rig) begin() {
	state, _ := executor.Restore(&cert.Checkpoint{}, nil, r.Verifier)
	opener := seal.NewOpener(r.Verifier.ID(), r.Roster, 0, 0, r.Keys[0])
	names := executor.New(r.Session, r.Signer, opener, state)
	marks := fastpath.New(r.Session, r.Signer, names, nil)
	r.lanes = lanes.New(r.Session, r.Signer, opener, marks, 0, 0, nil)
	r.controller.Begin(&Parts{r.Session, r.lanes, names, marks})
}

func (r *rig) submit(c Client, e seal.Envelope) { r.controller.Submit(c, seal.Hash(e), nil, true) }

func patient(c Client) Client { return Waiter{c, Manner{Patient: true}} }

// bundled gives the controller a turn, and returns how many items this seat has bundled in all.
func (r *rig) bundled() uint64 {
	r.Pass(4 * r.BundleEvery)
	for _, b := range world.Take(&r.lanes.Arrived) {
		r.controller.Arrived(b)
	}
	r.controller.Tick()
	r.lanes.Tick(r.behind)
	r.Work()
	return r.Counters.Bundled
}

func TestABackupWaitsForThisSeatsReceiptAndNotForTheClock(t *testing.T) {
	r, c := newRig(t), new(client)
	e := r.sealer.Seal(r.Claim("example"))
	r.lanes.Receive(5, &wire.Bundle{Seat: 5, Envelopes: []seal.Envelope{e}})
	r.behind = r.Behind
	r.bundled()
	r.submit(c, e)
	if r.Pass(5 * r.BackupAfter); r.bundled() != 0 {
		t.Fatal("the seat bundled a peer's item again while the registry stood still")
	}
	r.behind = 0
	if r.bundled(); r.bundled() != 0 {
		t.Fatal("the seat did not wait for the other receipts")
	}
	if r.Pass(r.BackupAfter); r.bundled() != 1 || len(c.refusals) > 0 {
		t.Fatalf("the seat should have stepped in, and refused for %v", c.refusals)
	}
}

func TestABundleThatNineHaveMarkedGoodIsReliedOnWhileTheLogStandsStill(t *testing.T) {
	r := newRig(t)
	e := r.sealer.Seal(r.Claim("example"))
	b := &wire.Bundle{Seat: 5, Envelopes: []seal.Envelope{e}}
	r.lanes.Receive(5, b)
	for seat := range r.Size.Quorum() {
		r.lanes.Hear(r.Report(1+seat, wire.Report{Receipts: []wire.Receipt{{Bundle: b.Key(), Good: wire.All(1)}}}))
	}
	r.bundled()
	r.submit(new(client), e)
	if r.Pass(10 * r.Patience); r.bundled() != 0 {
		t.Fatal("the seat bundled it again")
	}
}

func TestAModestSourceGoesAheadOfAGreedyOne(t *testing.T) {
	r, greedy := newRig(t), new(client)
	for claim := r.Claim("junk"); len(greedy.refusals) == 0; {
		r.submit(greedy, r.sealer.Seal(claim))
	}
	e := r.sealer.Seal(r.Claim("example"))
	r.submit(new(client), e)
	if r.bundled(); !slices.Contains(r.Sent[0].Message.(*wire.Bundle).Digests(), e.Identity()) {
		t.Fatal("its claim waited behind all of the other's")
	}
}

func TestASeatSendsNothingWhileItsOwnBundleWaitsForTheSharedRate(t *testing.T) {
	r, c := newRig(t), new(client)
	r.behind = r.Behind
	for range 3 {
		r.submit(c, r.sealer.Seal(r.Claim("example")))
		r.bundled()
	}
	if r.Counters.Bundled != 1 {
		t.Fatalf("it sent %d claims that its peers had no room for", r.Counters.Bundled)
	}
	r.behind = 0
	if r.bundled(); r.bundled() != 3 {
		t.Fatal("it did not go on")
	}
}

func TestASeatSendsNoMoreThanItsRoomUntilNineHaveStoredItsBundles(t *testing.T) {
	r, c := newRig(t), new(client)
	r.Room = 8 * r.BundleEvery // two full bundles, and less than the window
	claim, room := r.Claim("example"), uint64(r.controller.capacity(lanes.Claims, r.Room)/seal.SignatureCost)
	for range 4 {
		for range room / 2 {
			r.submit(c, r.sealer.Seal(claim))
		}
		r.bundled()
	}
	if r.Counters.Bundled != room || len(c.refusals) == 0 {
		t.Fatalf("%d claims were bundled where there is room for %d, and %d refused", r.Counters.Bundled, room, len(c.refusals))
	}
	key := r.Sent[0].Message.(*wire.Bundle).Key()
	for seat := range r.Size.Quorum() {
		if r.bundled() != room {
			t.Fatalf("the room came back with receipt %d", seat)
		}
		r.lanes.Hear(r.Report(seat, wire.Report{Receipts: []wire.Receipt{{Bundle: key, Good: wire.All(key.Count)}}}))
	}
	if r.bundled() == room {
		t.Fatal("the room did not come back with the ninth receipt")
	}
}

func TestAnUnansweredWriteIsBundledAgainInTheNextSessionAndThenRefused(t *testing.T) {
	r, c := newRig(t), new(client)
	r.submit(c, r.sealer.Seal(r.Claim("example")))
	r.bundled()
	r.controller.End()
	if r.begin(); r.bundled() != 2 || len(c.refusals) > 0 {
		t.Fatalf("the claim was bundled %d times, and refused for %v", r.Counters.Bundled, c.refusals)
	}
	if r.Pass(r.RequestLife); r.bundled() != 2 || len(c.refusals) != 1 || r.controller.Waiting() != 0 || r.controller.places[lanes.Claims].used != 0 {
		t.Fatalf("the controller still has %d waiting, after refusing for %v", r.controller.Waiting(), c.refusals)
	}
}

func TestTicketsOfOneNameAndOneItemCloseInAnyOrder(t *testing.T) {
	r, c := newRig(t), new(watcher)
	claim := r.Claim("example")
	update := r.Update(claim, "a")
	for range 100 {
		r.controller.Watch(c, update.Slot())
		r.controller.Submit(c, nil, []*record.Record{update}, true)
	}
	it, order := r.controller.items.Get(update.Digest()), r.Dice.Perm(r.controller.Waiting())
	r.tell()
	for _, at := range order[:len(order)/2] {
		closed := r.controller.tickets.list[at]
		if r.controller.close(closed); slices.Contains(it.tickets, closed) {
			t.Fatalf("ticket %d is closed, and another has left the list in its place", at)
		}
	}
	left := r.controller.Waiting()
	if r.certifyOnFastPath(update); c.outcomes != left || r.controller.Waiting() > 0 || len(it.tickets) > 0 {
		t.Fatalf("of the %d that were left, %d have an outcome and %d still wait", left, c.outcomes, r.controller.Waiting())
	}
}

// Whoever has seen a write can hand it to a seat before its owner does, from a source that has used up its room.
func TestAWriteIsNotRefusedBecauseAGreedySourceBroughtItFirst(t *testing.T) {
	r, greedy, owner := newRig(t), new(client), new(client)
	e := r.sealer.Seal(r.Claim("example"))
	r.lanes.Receive(5, &wire.Bundle{Seat: 5, Envelopes: []seal.Envelope{e}})
	r.bundled()
	r.Backlog = r.Patience
	for filler := r.Claim("filler"); len(greedy.refusals) == 0; {
		r.submit(patient(greedy), r.sealer.Seal(filler))
	}
	r.submit(greedy, e)
	r.submit(owner, e)
	var report wire.Report
	r.lanes.Complete(&report)
	r.lanes.Decide(&wire.Block{Height: 1, Reports: []*wire.Report{r.Report(0, report)}})
	r.Pass(r.BackupAfter)
	if r.bundled(); len(owner.refusals) > 0 || len(greedy.refusals) != 3 { // Its last filler has made room.
		t.Fatalf("the owner was refused for %v, and the greedy source for %v", owner.refusals, greedy.refusals)
	}
}

func TestNoClaimsFollowABundleThatTheRegistryIsSlowToFinish(t *testing.T) {
	const many = 200
	r, c := newRig(t), new(client)
	block := &wire.Block{Height: 1}
	r.lanes.Decide(block)
	for id := byte(0); r.lanes.Allowed() > many*seal.SignatureCost; id++ { // The log has taken these, and the window has room for one more.
		r.lanes.Need(wire.BundleKey{Seat: r.Self, Count: many, ID: record.Digest{id}}, wire.All(many), 0)
	}
	r.Pass(r.FinishWithin)
	r.lanes.Finished(0)
	for junk := range many {
		r.submit(patient(new(client)), r.sealer.Seal(r.Claim(fmt.Sprint("junk", junk))))
	}
	r.bundled()
	r.Pass(r.Patience)
	r.lanes.Finished(0)
	if r.submit(c, r.sealer.Seal(r.Claim("hasty"))); !slices.Equal(c.refusals, []wire.Reason{wire.Overloaded}) {
		t.Fatalf("a client who will not wait was refused for %v", c.refusals)
	}
	if r.submit(patient(c), r.sealer.Seal(r.Claim("example"))); r.bundled() != many {
		t.Fatal("it went on for receipts, which liars can give")
	}
	if r.lanes.Finished(block.Height); r.bundled() == many {
		t.Fatal("it did not go on")
	}
}

func TestARepairWaitsForTheLogAndNotForTheClock(t *testing.T) {
	r := newRig(t)
	update := r.Update(r.Claim("example"), "a")
	r.lanes.Receive(5, &wire.Bundle{Seat: 5, Updates: []*record.Record{update}})
	via := lanes.Item{Bundle: r.lanes.Arrived[0]}
	r.bundled()
	r.controller.Repair(fastpath.Repair{Record: update, Item: via})
	if r.Pass(5 * r.BackupAfter); r.bundled() != 0 {
		t.Fatal("the seat repaired an update while the log stood still")
	}
	var report wire.Report
	r.lanes.Complete(&report)
	r.lanes.Decide(&wire.Block{Height: 1, Reports: []*wire.Report{r.Report(0, report)}})
	if r.bundled() != 0 {
		t.Fatal("the seat did not wait for the other receipts")
	}
	if r.Pass(r.BackupAfter); r.bundled() != 1 {
		t.Fatal("the seat never repaired it")
	}
}

func TestRepairsGoNextVersionsFirstAndOtherwiseAtRandom(t *testing.T) {
	r := newRig(t)
	var seconds []*record.Record
	for i := range 15 {
		second := r.Update(r.Claim(fmt.Sprint("name", i)), "a")
		seconds = append(seconds, second)
		r.controller.Repair(fastpath.Repair{Record: r.Update(second, "b")})
		r.controller.Repair(fastpath.Repair{Record: second})
	}
	r.bundled()
	first := r.Sent[0].Message.(*wire.Bundle).Updates[:len(seconds)]
	if slices.ContainsFunc(first, func(u *record.Record) bool { return u.Version != 2 }) {
		t.Error("a version went before the one that it follows")
	}
	if slices.Equal(first, seconds) {
		t.Error("they went in the order in which every other operator has them too")
	}
}

func TestASeatWhoseWindowIsFullKeepsHalfABundleWaitingForClientsWhoWillNotWait(t *testing.T) {
	r, c := newRig(t), new(client)
	r.lanes.Decide(&wire.Block{Height: 1})
	for r.lanes.Allowed() > 0 {
		r.lanes.Need(wire.BundleKey{Seat: r.Self, Count: 1}, wire.All(1), 0)
	}
	r.lanes.Finished(0)
	half, taken := r.lanes.Full(lanes.Claims)/2/seal.SignatureCost, -1
	for ; len(c.refusals) == 0; taken++ {
		r.submit(c, r.envelope())
	}
	if taken < half-1 || taken > half+1 || c.refusals[0] != wire.Overloaded {
		t.Errorf("it took %d where half a bundle is %d, and then refused for %v", taken, half, c.refusals)
	}
}
