package desk

import (
	"slices"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/core/early"
	"github.com/ark-registry/ark/internal/core/fold"
	"github.com/ark-registry/ark/internal/core/lanes"
	"github.com/ark-registry/ark/internal/core/signer"
	"github.com/ark-registry/ark/internal/core/teller"
	"github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/seal"
)

// A mob is any number of sources, whose outcomes are counted together.
type mob struct{ outcomes int }

type member struct{ *mob }

func (m *member) Source() Source { return m }
func (m *member) Send(reply wire.Message) {
	if _, isOutcome := reply.(*wire.Outcome); isOutcome {
		m.outcomes++
	}
}

// certifyEarly gives an update its certificate, although the log has not settled it.
func (r *rig) certifyEarly(update *record.Record) {
	r.endorseEarly(update)
	r.tell()
}

// tell has the teller do one job, and gives the desk the turn that takes its replies.
func (r *rig) tell() {
	r.desk.Hear()
	r.desk.teller.Tick()
	r.WorkOnce()
}

// endorseEarly does that without telling the desk.
func (r *rig) endorseEarly(update *record.Record) {
	marks := early.New(r.Term, r.Signer, r.desk.parts.Fold, []*signer.Frame{{Marks: []signer.Mark{{Record: update}}}})
	b := &lanes.Bundle{Bundle: &wire.Bundle{Updates: []*record.Record{update}}}
	marks.Arrived(b)
	for seat := range r.Size.Quorum() {
		marks.Count(r.Batch(seat, nil, b.Endorsement(wire.All(1))))
	}
	r.desk.parts.Marks = marks
}

// arrive has a peer's bundle bring an envelope.
func (r *rig) arrive(e seal.Envelope) {
	r.lanes.Receive(5, &wire.Bundle{Seat: 5, Envelopes: []seal.Envelope{e}})
	for _, b := range world.Take(&r.lanes.Arrived) {
		r.desk.Arrived(b)
	}
}

// Each of these gets thousands of outcomes for the room of one write, and none has two tickets waiting for the same write.
func TestOneTurnAnswersOnlySoManyWritesThatNoBundleHasPaidFor(t *testing.T) {
	const members, each = 20, 150
	rivals := func(r *rig, m *mob, claim *record.Record) {
		for i := range members {
			updates := make([]*record.Record, each)
			for j := range updates {
				next := claim.Next()
				next.Data = []byte{byte(i), byte(j)}
				updates[j], _ = next.With(nil) // They are answered before anyone looks for a signature.
			}
			r.desk.Submit(&member{m}, nil, updates, true)
		}
	}
	for name, attack := range map[string]func(*rig, *mob, *record.Record){
		"rivals just before the certificate": func(r *rig, m *mob, claim *record.Record) {
			rivals(r, m, claim)
			r.certifyEarly(r.Update(claim, 1))
		},
		"rivals after the certificate": func(r *rig, m *mob, claim *record.Record) {
			r.certifyEarly(r.Update(claim, 1))
			rivals(r, m, claim)
		},
		"copies of an envelope that is settled": func(r *rig, m *mob, claim *record.Record) {
			e := r.sealer.Seal(claim)
			r.arrive(e)
			r.desk.Verdict(fold.Verdict{Item: e.Identity(), Slot: claim.Slot()})
			r.certifyEarly(r.Update(claim, 1))
			for range members {
				r.desk.Submit(&member{m}, seal.Hash(slices.Repeat([]seal.Envelope{e}, each)...), nil, true)
			}
		},
	} {
		r, m := newRig(t), new(mob)
		attack(r, m, r.Claim("example"))
		most := m.outcomes
		for range 20 {
			before := m.outcomes
			r.Pass(time.Millisecond)
			r.tell()
			most = max(most, m.outcomes-before)
		}
		if most > teller.ShownAtOnce || m.outcomes != members*each {
			t.Errorf("%s: %d of %d have an outcome, and one turn sent %d", name, m.outcomes, members*each, most)
		}
	}
}

func TestAWriteThatWasBundledDoesNotWaitBehindWatches(t *testing.T) {
	r, owner, stranger := newRig(t), new(mob), &member{new(mob)}
	claim := r.Claim("example")
	e := r.sealer.Seal(claim)
	r.submit(&member{owner}, e)
	r.arrive(e)
	for range 2 * teller.ShownAtOnce {
		r.desk.Watch(stranger, claim.Slot())
	}
	r.endorseEarly(r.Update(claim, 1))
	r.desk.Hear()
	r.desk.Verdict(fold.Verdict{Item: e.Identity(), Slot: claim.Slot()})
	if r.tell(); owner.outcomes != 1 || stranger.outcomes != teller.ShownAtOnce {
		t.Errorf("the owner has %d outcomes, and the stranger %d", owner.outcomes, stranger.outcomes)
	}
}
