package node

import (
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

func (r *rig) shedding(seats roster.Set, share int) {
	for seat := range seats.Seats() {
		r.pulses[seat].Shed = share
	}
	r.pass(2 * pulseEvery)
}

// admitted returns how many of 1,000 names are taken on at a version.
func (r *rig) admitted(version uint64) (count int) {
	for i := range 1000 {
		if r.admits(record.Slot{Name: record.HashName(claimOf(i).Name), Version: version}) {
			count++
		}
	}
	return count
}

func TestClaimsAreShedBeforeUpdates(t *testing.T) {
	r := newRig(t, 64)
	r.shedding(thirteen.All(), wire.ShedAll/2)
	if claims, updates := r.admitted(1), r.admitted(2); claims < 450 || claims > 550 || updates != 1000 {
		t.Errorf("at half, it admits %d claims and %d updates of 1000", claims, updates)
	}
	r.shedding(thirteen.All(), wire.ShedAll)
	if claims, updates := r.admitted(1), r.admitted(2); claims+updates != 0 {
		t.Errorf("at the limit, it admits %d claims and %d updates", claims, updates)
	}
}

func TestLiarsCannotMakeItShed(t *testing.T) {
	r := newRig(t, 64)
	r.shedding(liars, wire.ShedAll)
	for seat := 1; seat <= 8; seat++ {
		if r.admitted(1) != 1000 {
			t.Fatalf("it sheds on the liars' word while %d honest peers are starting", seat-1)
		}
		r.pulses[seat].Live = false
		r.pass(2 * pulseEvery)
	}
}

func TestAWriteThatOthersHaveTakenOnIsNotShed(t *testing.T) {
	r, c := newRig(t, 64), new(caller)
	r.shedding(thirteen.All(), wire.ShedAll)
	r.batch(setOf(1), vote(r.claim(1)))
	if r.Submit(c, r.claim(1)); c.refused[wire.Overloaded] != 0 {
		t.Error("it turned away the body of a slot that it must decide anyway")
	}
}

func TestWatchingFirstIsNoWayPastAdmission(t *testing.T) {
	r, c := newRig(t, 64), new(caller)
	r.shedding(thirteen.All(), wire.ShedAll)
	r.Watch(c, r.claim(1).Slot())
	if r.Submit(c, r.claim(1)); c.refused[wire.Overloaded] != 1 {
		t.Error("it was admitted")
	}
}

func TestItShedsWhileVotesAreSlowAndStopsAfter(t *testing.T) {
	r, c := newRig(t, 24_000), new(caller)
	for i := range fewWaiting {
		r.Submit(c, r.claim(i))
	}
	if r.pass(time.Second); r.admission.own < wire.ShedAll/2 {
		t.Fatalf("after a second without votes it would shed %d", r.admission.own)
	}
	for i := range fewWaiting {
		r.batch(thirteen.All()&^liars, vote(r.claim(i)))
	}
	if r.pass(time.Second); r.admission.own != 0 {
		t.Errorf("a second after the votes came it would shed %d", r.admission.own)
	}
}

func TestSlotsOpenedAheadOfTimeDoNotLookSlow(t *testing.T) {
	r, c := newRig(t, 24_000), new(caller)
	for i := range fewWaiting {
		r.Watch(c, r.claim(i).Slot())
	}
	r.pass(2 * time.Second)
	for i := range fewWaiting {
		r.Submit(c, r.claim(i))
	}
	if r.pass(pulseEvery); r.admission.own != 0 {
		t.Errorf("it would shed %d of %d, with no write older than %v", r.admission.own, wire.ShedAll, pulseEvery)
	}
}

func TestForgersTakeOnlyTheirOwnShare(t *testing.T) {
	const openSlots = 4096
	r, forger, honest := newRig(t, openSlots), &caller{suspect: true}, new(caller)
	for i := range openSlots {
		r.Submit(forger, forge(claimOf(i), 0))
	}
	r.idle(time.Second) // they come faster than they can be checked
	if r.Submit(honest, r.claim(-1)); r.admission.own != 0 || honest.refused[wire.Overloaded] != 0 {
		t.Errorf("it would shed %d, and has refused the honest client %d times", r.admission.own, honest.refused[wire.Overloaded])
	}
}

func TestForgersLeaveRoomInASlotForItsOwner(t *testing.T) {
	r, forger, honest := newRig(t, 64), &caller{suspect: true}, new(caller)
	for variant := range maxOffers {
		r.Submit(forger, forge(claimOf(1), variant))
	}
	r.Submit(honest, r.claim(1))
	if r.pass(pulseEvery); r.load.undecided != 1 {
		t.Errorf("it has not voted, and has refused the owner %d times", honest.refused[wire.Overloaded])
	}
}

func TestOpenSlotsAreBounded(t *testing.T) {
	r, c := newRig(t, 64), new(caller)
	for i := range 100 {
		r.Submit(c, r.claim(i))
	}
	if r.Slots() != 64 || c.refused[wire.Overloaded] != 36 {
		t.Errorf("%d slots are open, and %d claims refused", r.Slots(), c.refused[wire.Overloaded])
	}
}
