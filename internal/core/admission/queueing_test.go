package admission

import (
	"slices"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/core/lanes"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
	"github.com/ark-registry/ark/seal"
)

// newNarrowRig returns a seat whose lane carries 100 claims a second.
func newNarrowRig(t *testing.T) *rig {
	r := newRig(t)
	r.Roster.Rules.ClaimBytes = 100 * seal.SignatureCost
	return r
}

// block keeps the seat from bundling until the returned function is called.
func (r *rig) block() (unblock func()) {
	r.behind = r.Behind
	r.submit(new(client), r.envelope())
	r.bundled()
	return func() { r.behind = 0 }
}

// hand gives the controller a patient claim that some other seats have been handed.
func (r *rig) hand(c Client, holders ...int) seal.Envelope {
	e, manner := r.envelope(), Manner{Patient: true}
	for _, seat := range holders {
		manner.Holders = manner.Holders.With(seat)
	}
	r.submit(Waiter{c, manner}, e)
	return e
}

// placeOf returns how many claims this seat has bundled before an envelope, or -1.
func (r *rig) placeOf(e seal.Envelope) int {
	before := 0
	for _, s := range r.controller.sent {
		if at := slices.Index(s.bundle.Digests(), e.Identity()); at >= 0 {
			return before + at
		}
		before += s.bundle.Len()
	}
	return -1
}

func TestABacklogWaitsUpToItsBoundAndForAsLong(t *testing.T) {
	r, c := newNarrowRig(t), new(client)
	unblock := r.block()
	room := r.controller.capacity(lanes.Claims, r.Backlog) / seal.SignatureCost
	for range room + 1 {
		r.hand(c)
	}
	if r.Pass(r.Backlog - time.Second); r.bundled() != 1 || len(c.refusals) != 1 {
		t.Fatalf("of one more than the %d claims that fit, %d were refused", room, len(c.refusals))
	}
	r.Pass(time.Second)
	unblock()
	if r.bundled(); r.bundled() != 1 || len(c.refusals) != room+1 {
		t.Errorf("after they had waited for too long, %d were bundled and %d refused", r.Counters.Bundled-1, len(c.refusals)-1)
	}
}

func TestAClientThatIsNotPatientIsSoonRefusedBehindABacklog(t *testing.T) {
	r, waiter, hurried := newNarrowRig(t), new(client), new(client)
	r.block()
	for range 200 {
		r.hand(waiter)
	}
	r.submit(hurried, r.envelope())
	if r.bundled(); len(hurried.refusals) > 0 {
		t.Fatal("it was refused at once, although its turn was next")
	}
	r.Pass(r.Room / 2)
	if r.bundled(); len(hurried.refusals) != 1 || len(waiter.refusals) > 0 {
		t.Errorf("it was refused for %v, and the patient client for %v", hurried.refusals, waiter.refusals)
	}
}

// A liar is the claimant's first seat, and passes the envelope to a mob, which hands it to this seat before the claimant does.
func TestAClaimDoesNotWaitInTheLineOfASourceThatCopiedIt(t *testing.T) {
	r, mob := newNarrowRig(t), new(client)
	for range 200 {
		r.hand(mob)
	}
	e := r.hand(mob, 1, 2, 3)
	r.submit(new(client), e)
	if r.bundled(); r.placeOf(e) < 0 {
		t.Error("it was not in the next bundle")
	}
}

func TestAHedgeIsLeftToTheSeatsBeforeThisOneUnlessTheyHaveLetItDown(t *testing.T) {
	waitFor := func(holders roster.Set, failed roster.Set) (waited time.Duration) {
		r := newRig(t)
		for seat := range failed.Seats() {
			r.controller.letdowns[lanes.Claims].owed[seat] = 1
		}
		r.hand(new(client), slices.Collect(holders.Seats())...)
		for r.controller.Tick(); r.Counters.Bundled == 0; r.controller.Tick() {
			r.Pass(time.Millisecond)
			waited += time.Millisecond
		}
		return waited
	}
	const four = roster.Set(0b11110)
	if first, fifth, shunning := waitFor(0, 0), waitFor(four, 0), waitFor(four, four); first > 0 || fifth < leeway/2 || fifth > 3*leeway/2 || shunning > 0 {
		t.Errorf("the first seat waited for %v, the fifth for %v, and one that knows the others for %v", first, fifth, shunning)
	}
}

func TestAHedgeIsHeldWhileTheSeatsOwnBundleIsOverdue(t *testing.T) {
	r := newRig(t)
	r.hand(new(client))
	r.bundled()
	r.Pass(r.FetchAfter + r.QueueAim)
	r.hand(new(client), 1)
	if r.Pass(time.Second); r.bundled() != 1 {
		t.Fatal("it was bundled although the first seat's bundle could not have come")
	}
	if r.carry() != 2 {
		t.Error("it was still held once the seat had its receipts")
	}
}

func TestAfterAStallASeatBeginsWithWhatItWasHandedFirst(t *testing.T) {
	r, busy := newNarrowRig(t), new(client)
	unblock := r.block()
	third, second := r.hand(new(client), 1, 2), r.hand(new(client), 1)
	ownSecond := r.hand(busy, 1)
	r.carry()
	r.Pass(time.Second)
	first, ownFirst := r.hand(new(client)), r.hand(busy)
	unblock()
	r.bundled()
	r.bundled()
	places := []int{r.placeOf(first), r.placeOf(ownFirst), r.placeOf(second), r.placeOf(third), r.placeOf(ownSecond)}
	if places[0] < 0 || !slices.IsSorted(places) {
		t.Errorf("they went in the places %v", places)
	}
}

func TestAnOverdueClaimGoesFirstInItsOwnLineAlone(t *testing.T) {
	r, busy := newNarrowRig(t), new(client)
	for range 50 {
		r.hand(busy)
	}
	r.bundled()
	other, again := r.hand(new(client)), r.envelope()
	r.submit(Waiter{busy, Manner{Patient: true, Overdue: true}}, again)
	before := int(r.Counters.Bundled)
	if r.bundled(); r.placeOf(other) != before || r.placeOf(again) != before+1 {
		t.Errorf("after %d, a newcomer went in place %d and the overdue claim in %d", before, r.placeOf(other), r.placeOf(again))
	}
}

// An honest client hands each claim to five seats, and a mob's address hands each to one.
func TestASourceDoesNotPayForTheHedgesThatPeersHaveBundled(t *testing.T) {
	r, mob, owner := newNarrowRig(t), new(client), new(client)
	for range 400 {
		r.hand(mob)
	}
	var theirs []seal.Envelope
	for range 2 * savings / seal.SignatureCost {
		theirs = append(theirs, r.hand(owner))
	}
	for seat, some := range slices.Collect(slices.Chunk(theirs, 8)) {
		r.controller.Arrived(&lanes.Bundle{Bundle: &wire.Bundle{Seat: 1 + seat%12, Envelopes: some}, Prompt: true, ArrivedAt: r.Now})
	}
	e := r.hand(owner)
	if r.bundled(); r.placeOf(e) < 0 {
		t.Error("its own claim was not in the next bundle")
	}
}

// A barred client notes for how long it was last to be barred.
type barredClient struct{ barMS int }

func (c *barredClient) Source() Source      { return c }
func (c *barredClient) Send(m wire.Message) { c.barMS = m.(*wire.Refusal).BarMS }

func TestOnlyASourceWithALongLineIsBarred(t *testing.T) {
	r, mob, modest := newNarrowRig(t), &barredClient{-1}, &barredClient{-1}
	r.block()
	r.hand(mob)
	r.submit(modest, r.envelope())
	r.submit(modest, r.envelope())
	for r.Pass(time.Second); mob.barMS < 0; {
		r.hand(mob)
	}
	if r.bundled(); mob.barMS != 500 || modest.barMS != 0 {
		t.Errorf("the mob was barred for %d ms, and the other for %d", mob.barMS, modest.barMS)
	}
}

// The newcomer's first four seats are silent. None of the mob's addresses has used up its savings.
func TestANewcomersLastHedgeWaitsForOneRoundOfAMobAtMost(t *testing.T) {
	r, mob := newNarrowRig(t), make([]client, 16)
	for range 30 {
		for i := range mob {
			r.hand(&mob[i])
		}
	}
	e := r.hand(new(client), 1, 2, 3, 4)
	for range 5 {
		r.bundled()
	}
	if place := r.placeOf(e); place < 0 || place > len(mob) {
		t.Errorf("it went in place %d", place)
	}
}
