package client

import (
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
)

// Each of these guards a rule by which a crowd of Clients keeps from making a slow registry slower.

func TestTheHedgeThatNeedsNoCreditIsRationed(t *testing.T) {
	r := newRig(t, 2)
	r.step(0, 0)
	r.debt = 1e6
	for i := range 10 { // each is an ask of its own, and none is answered
		r.step(time.Millisecond, 1, i+1, 0)
		r.speak(0, 1)
	}
	r.step(lookupTimeout/2, 0, 10, 1)
	r.speak(0, 1)
	r.step(raceEvery/2, 0, 10, 1)
	r.speak(0, 1)
	r.step(raceEvery, 0, 10, 2)
}

func TestAReaderLeavesTheOperatorsAloneForHalfOfItsTime(t *testing.T) {
	r := newRig(t, 3)
	r.step(0, 1)
	if r.bypass(r.now.Add(lookupTimeout/2 - time.Millisecond)); !r.bypassed.IsZero() {
		t.Fatal("it turned to the operators too soon")
	}
	first := r.now.Add(lookupTimeout/2 + time.Millisecond)
	if r.bypass(first); !r.bypassed.Equal(first) {
		t.Fatal("it did not turn to the operators")
	}
	if r.bypass(first.Add(raceEvery / 2)); !r.bypassed.Equal(first) {
		t.Fatal("it turned to them twice in a second")
	}
}

func TestAProbeIsNeverPutOffAgain(t *testing.T) {
	ws, now := new(writes), time.Now()
	for serial := range uint64(3) {
		ws.schedule = append(ws.schedule, &write{serial: 1 + serial, delivery: delivery{holders: roster.Set(1), askedAt: now}})
	}
	oldest, newest := ws.schedule[0], ws.schedule[2]
	now = now.Add(claimHedgeAfter)
	if !ws.putOff(oldest, now) || ws.putOff(newest, now) {
		t.Fatal("the newest write, and no other, should have been the probe")
	}
	// The probe's next seat sits on it too, and another write has just been made a probe.
	newest.askedAt, now = now, now.Add(claimHedgeAfter)
	if ws.nextProbe = now.Add(hedgeAfter); ws.putOff(newest, now) {
		t.Fatal("the probe was put off")
	}
}

func TestAServerIsLeftAloneForTheTimeThatItNames(t *testing.T) {
	r := newRig(t, 2)
	r.step(0, 1, 1, 0)
	r.refused(r.servers[0], &wire.Refusal{ID: 1, Reason: wire.Overloaded, RetryMS: 900})
	r.speak(0, 1)
	r.step(0, 0, 1, 1)
	clear(r.asks)
	r.speak(0, 1)
	r.step(800*time.Millisecond, 1, 1, 2)
}

func TestABanOutweighsBeingNearest(t *testing.T) {
	r := newRig(t, 2)
	r.servers[0].standing.strike(r.now, firstBan)
	if list := candidates(r.servers, r.now.Add(firstBan-time.Millisecond)); list[0].server != r.servers[1] {
		t.Fatal("the banned server still comes first")
	}
	if list := candidates(r.servers, r.now.Add(firstBan)); list[0].server != r.servers[0] {
		t.Fatal("the ban has not ended")
	}
}

func TestClaimsThatWaitForADrawDoNotKeepAnUpdateFromBeingHedged(t *testing.T) {
	now := time.Now()
	update := &write{serial: 1, delivery: delivery{size: 13, holders: 0b1, askedAt: now.Add(-provenHedgeAfter)}}
	claim := &write{serial: 2, delivery: delivery{size: 13, holders: 0b11111, askedAt: update.askedAt, isClaim: true, drawWait: time.Minute}}
	if ws := (&writes{schedule: schedule{update, claim}}); ws.putOff(update, now) {
		t.Error("the update is left with one seat")
	}
}
