package sim

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/core/admission"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/seal"
)

// besiegeNarrowWindows plays a script while one honest operator is far away, the liar is silent, and a mob keeps every admission queue full of
// envelopes of some size. The lanes are a quarter of the usual, and so the mob stands for one that is four times as large.
func besiegeNarrowWindows(t *testing.T, mob mobster, size int, script func(w *world)) {
	besiegeAdmission(t, withNarrowWindows(usual(4, setOf(3))), mob, size, script)
}

// mobWithJunk has each of a mob's sources keep bringing every seat spoilt envelopes of some size.
func (w *world) mobWithJunk(mob mobster, size int) {
	junk := w.spoil(w.seal(w.forge("junk.ark", nil)), w.size.All())
	junk = append(junk, make([]byte, size-len(junk))...)
	var bring func(m *machine, source mobster)
	bring = func(m *machine, source mobster) {
		e := slices.Clone(junk)
		binary.LittleEndian.PutUint64(e[len(e)-8:], w.Uint64())
		m.turn(0, func() { m.node.Submit(source, []seal.Envelope{e}, nil) })
		w.after(100*ms+w.upTo(200*ms), func() { bring(m, source) })
	}
	for _, m := range w.serving() {
		for source := range mob {
			bring(m, source)
		}
	}
}

func besiegeAdmission(t *testing.T, s setting, mob mobster, size int, script func(w *world)) {
	s.segment = 0
	s.rules.ClaimBytes /= 4
	play(t, s, func(w *world) {
		w.adversary.silence()
		w.await(w.absent)
		w.putFarAway(2)
		w.mobWithJunk(mob, size)
		w.pass(20 * time.Second)
		script(w)
	})
}

// A mob with the smallest envelopes cannot be told from a crowd, so honest claims get in by chance. A larger one that has got in must
// then be bundled, and not make way for the mob's next. So claims are offered until ten have got in, and none is offered again.
func TestAttackByDisplacingEveryLargerClaim(t *testing.T) {
	besiegeNarrowWindows(t, 200, seal.SignatureCost, func(w *world) {
		var taken []*applicant
		for tries := 0; len(taken) < 10; tries++ {
			w.assume(tries < 5000)
			content := w.content(w.coin(0), nil)
			content.Data = make([]byte, 2000)
			a, m, e := new(applicant), oneOf(w, w.serving()...), w.seal(w.referee.meet(must(content.Sign(w.cast.id, nil, w.cast.owners...)), true))
			m.turn(0, func() {
				if m.node.Submit(a, []seal.Envelope{e}, nil); a.refusals == 0 {
					taken = append(taken, a)
				}
			})
			w.pass(w.upTo(40 * ms))
		}
		w.pass(w.limits.RequestLife)
		if slices.ContainsFunc(taken, func(a *applicant) bool { return a.refusals > 0 || a.outcomes == 0 }) {
			w.violate("a claim that had got in was not certified")
		}
	})
}

// Under the usual limits the mob must not keep an insistent claimant out at all.
func TestAttackByAMobOfTheSmallestClaims(t *testing.T) {
	besiegeAdmission(t, usual(4, setOf(3)), 200, seal.SignatureCost, func(w *world) {
		for range 10 {
			content := w.content(w.coin(0), nil)
			content.Data = make([]byte, 2000)
			w.insistAt(w.referee.meet(must(content.Sign(w.cast.id, nil, w.cast.owners...)), true), w.honest())
		}
		w.await(w.unanswered)
	})
}

// An applicant is a source of one claim, and counts what it is told.
type applicant struct{ refusals, outcomes int }

func (a *applicant) Source() admission.Source { return a }

func (a *applicant) Send(m wire.Message) {
	switch m.(type) {
	case *wire.Refusal:
		a.refusals++
	case *wire.Outcome:
		a.outcomes++
	}
}

// The liar has been sent the claims too, and shows them to each operator in a bundle that no other has. They must still be given room
// before the mob's large envelopes, once the seats take them up themselves.
func TestAttackByAMobOnClaimsThatALiarHasBundled(t *testing.T) {
	besiegeNarrowWindows(t, 32, seal.MaxEnvelope, func(w *world) {
		var envelopes []seal.Envelope
		for range 20 {
			envelopes = append(envelopes, w.insistAt(w.sign(w.coin(0), nil), w.honest()).envelope)
		}
		var show func()
		show = func() {
			for seat := range w.honest().Seats() {
				w.tell(setOf(seat), 3, &wire.Bundle{Seat: 3, Number: w.Uint64N(1 << 32), Envelopes: envelopes})
			}
			w.after(2*time.Second, show)
		}
		show()
		w.inTime(15*time.Second, "twenty claims", func() { w.await(w.unanswered) })
	})
}
