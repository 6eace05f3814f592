package read

import (
	"slices"
	"testing"
	"time"

	"github.com/ark-registry/ark/client/internal/conn"
	"github.com/ark-registry/ark/client/internal/limits"
	"github.com/ark-registry/ark/internal/net/wire"
)

// The two nearest operators refuse at once, and each is ready again by the time that the other has.
func TestALateLookupDoesNotGoBackAndForthBetweenTwoLiars(t *testing.T) {
	r := newRig(t, 3)
	r.bypassed = r.now
	r.step(0, 1, 1, 0, 0)
	for seat, want := range [][]int{{1, 1, 0}, {1, 1, 1}} {
		for id := range r.asks {
			r.Refused(r.Servers[seat], &wire.Refusal{ID: id, Reason: wire.NotReady})
		}
		r.standing(r.Servers[seat]).answered(r.now, r.now.Add(100*time.Millisecond), true) // it answers other names well
		r.standing(r.Servers[seat]).restsUntil = time.Time{}
		r.speak(0, 1, 2)
		r.step(time.Millisecond, 0, want...)
	}
}

// Every seat is connected, but only a liar's without a relay.
func TestThePanelLeadsPastRelaysThoughALiarIsReachedDirectly(t *testing.T) {
	r := newRig(t, 4)
	for seat := range r.Servers[1:] {
		r.Verifier.Roster().Operators[1+seat].Relays = []string{"relay:1"}
	}
	panel := r.panel(0, r.now)
	if !slices.ContainsFunc(panel, func(s *conn.Server) bool { return s.Direct && s.Seat != 0 }) {
		t.Fatalf("none of its %d ways leads to an honest operator itself", len(panel))
	}
}

// With no credit left, an ask is not hedged. Its server must still be left once an operator has answered one of its names.
func TestAServerThatSitsOnAnAppealIsLeft(t *testing.T) {
	r := newRig(t, 2)
	r.step(0, 0)
	r.debt = 1e6
	r.step(0, 2, 2, 0)
	r.now = r.now.Add(limits.LookupTimeout/2 + time.Millisecond)
	r.bypass(r.now)
	q := r.trial.sample
	q.answeredAt, q.answeredBy, q.first.ended = r.now, q.asked[1], true
	delete(r.asks, q.answeredBy.ID)
	r.speak(0, 1)
	r.step(limits.LookupTimeout/3, 0, 2+1, 2+1) // Each has been asked for the trial's name too.
}

// A liar is quick with one name of an ask, and censors the other. The honest server that is banned for that must still be heard.
func TestAnAskThatIsOutrunStandsForItsOtherNames(t *testing.T) {
	r := newRig(t, 2)
	r.step(0, 2, 2, 0)
	slow := r.asks[1]
	r.backUp(slow)
	r.step(0, 0, 2, 2)
	q, censored := slow.queries[0], slow.queries[1]
	quick := q.asked[1]
	q.answeredAt, q.answeredBy, q.first.ended, quick.queries[0] = r.now, quick, true, nil
	r.speak(0, 1)
	r.step(time.Second, 0)
	if r.standing(r.Servers[0]).stateAt(r.now) != banned || r.asks[slow.ID] == nil || slow.queries[1] != censored {
		t.Fatal("the slower server should be banned, and its answer for the second name awaited")
	}
}

// Whoever gave the nonce verifies the answer against an ask of that one name, so a repeated name spoils the proof.
func TestALookupThatIsPutBackTwiceInAnOutageIsAskedForOnce(t *testing.T) {
	r := newRig(t, 4)
	r.arrived, r.pending = []*lookup{{nonce: new([16]byte)}}, 1
	r.step(0, 0, 1)
	r.turnFrom(r.Servers[0])
	r.now = r.now.Add(limits.LookupTimeout/2 + time.Millisecond)
	r.bypass(r.now)
	for _, s := range r.Servers {
		r.turnFrom(s)
	}
	r.speak(0, 1, 2, 3)
	before := len(r.asks)
	if r.dispatch(r.now, nil); len(r.asks) == before {
		t.Fatal("it has not been asked for again")
	}
	for _, a := range r.asks {
		if len(a.Names) != 1 {
			t.Errorf("seat %d is asked for %d names", a.to.Seat, len(a.Names))
		}
	}
}
