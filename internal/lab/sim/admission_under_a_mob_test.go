package sim

import (
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/core/admission"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/seal"
)

// A mobster is one of a mob's addresses. It is an admission.Client.
type mobster int

func (m mobster) Source() admission.Source { return m }
func (m mobster) Send(wire.Message)        {}

// withNarrowWindows has the seats allow a claim only 1.2 s, although an operator is 900 ms away and back. They then keep their windows as narrow as
// a full link would make them.
func withNarrowWindows(s setting) setting {
	s.limits.FinishWithin, s.limits.FetchAfter = 600*ms, 700*ms
	return s
}

// One honest operator is far away, and the liars are silent, so the windows are narrow. Twenty of the largest envelopes then fill a
// seat's admission queue. A mob of 64 brings such envelopes to every seat, and must not keep out those who ask for less.
func TestAttackByAMobOnNarrowWindows(t *testing.T) {
	s := withNarrowWindows(usual(13, followers))
	s.segment = 0
	play(t, s, func(w *world) {
		w.adversary.silence()
		w.await(w.absent)
		w.putFarAway(8)
		w.mobWithJunk(64, seal.MaxEnvelope)
		w.pass(20 * time.Second)
		for range 20 {
			w.insistAt(w.sign(w.coin(0), nil), w.honest())
		}

		w.inTime(8*time.Second, "twenty claims", func() { w.await(w.unanswered) })
	})
}

// putFarAway has each message to or from a seat take 450 ms.
func (w *world) putFarAway(seat int) {
	w.network.drops = func(from, to *machine, m wire.Message) bool {
		far := from.seat == seat || to.seat == seat
		if far {
			to.turn(450*ms, func() { to.receive(from.seat, m, false) })
		}
		return far
	}
}
