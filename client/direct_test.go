package client

import (
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/net/wire"
)

// The two nearest operators refuse at once, and each is ready again by the time that the other has.
func TestALateLookupDoesNotGoBackAndForthBetweenTwoLiars(t *testing.T) {
	r := newRig(t, 3)
	r.bypassed = r.now
	r.step(0, 1, 1, 0, 0)
	for seat, want := range [][]int{{1, 1, 0}, {1, 1, 1}} {
		for id := range r.asks {
			r.refused(r.servers[seat], &wire.Refusal{ID: id, Reason: wire.NotReady})
		}
		r.servers[seat].standing.observe(100*time.Millisecond, true) // it answers other names well
		r.servers[seat].standing.busyUntil = time.Time{}
		r.speak(0, 1, 2)
		r.step(time.Millisecond, 0, want...)
	}
}

// Every seat is connected, but only a liar's without a relay.
func TestARelayMakesWayThoughALiarIsReachedDirectly(t *testing.T) {
	r := newRig(t, 4)
	for _, s := range r.servers[1:] {
		s.viaRelay.Store(true)
	}
	r.seekOperators(r.now)
	if r.sinks[0].closed || !r.sinks[1].closed && !r.sinks[2].closed && !r.sinks[3].closed {
		t.Fatalf("a relay, and only a relay, should have been hung up on: %+v", r.sinks)
	}
}

// With no credit left, an ask is not hedged. Its server must still be left once an operator has answered one of its names.
func TestAServerThatSitsOnAnAppealIsLeft(t *testing.T) {
	r := newRig(t, 2)
	r.step(0, 0)
	r.debt, r.lastResort = 1e6, r.now.Add(time.Hour)
	r.step(0, 2, 2, 0)
	r.now = r.now.Add(lookupTimeout/2 + time.Millisecond)
	r.bypass(r.now)
	r.appeal.answeredAt, r.appeal.answeredBy, r.appeal.first.ended = r.now, r.appeal.asked[1], true
	delete(r.asks, r.appeal.answeredBy.ID)
	r.speak(0, 1)
	r.step(lookupTimeout/3, 0, 2, 2)
}
