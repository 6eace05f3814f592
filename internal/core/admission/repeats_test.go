package admission

import (
	"slices"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/core/executor"
	"github.com/ark-registry/ark/internal/core/fastpath"
	"github.com/ark-registry/ark/internal/core/lanes"
	"github.com/ark-registry/ark/internal/core/notifier"
	"github.com/ark-registry/ark/internal/core/signer"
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

// certifyOnFastPath gives an update its certificate, although the log has not settled it.
func (r *rig) certifyOnFastPath(update *record.Record) {
	r.endorseOnFastPath(update)
	r.tell()
}

// tell has the notifier do one job, and gives the controller the turn that takes its replies.
func (r *rig) tell() {
	r.controller.Hear()
	r.controller.notifier.Tick()
	r.WorkOnce()
}

// endorseOnFastPath does that without telling the controller.
func (r *rig) endorseOnFastPath(update *record.Record) {
	marks := fastpath.New(r.Session, r.Signer, r.controller.parts.Executor, []*signer.Frame{{Marks: []signer.Mark{{Record: update}}}})
	b := &lanes.Bundle{Bundle: &wire.Bundle{Updates: []*record.Record{update}}}
	marks.Arrived(b)
	for seat := range r.Size.Quorum() {
		marks.Count(r.Batch(seat, nil, b.Endorsement(wire.All(1))))
	}
	r.controller.parts.Marks = marks
}

// arrive has a peer's bundle bring an envelope.
func (r *rig) arrive(e seal.Envelope) {
	r.lanes.Receive(5, &wire.Bundle{Seat: 5, Envelopes: []seal.Envelope{e}})
	for _, b := range world.Take(&r.lanes.Arrived) {
		r.controller.Arrived(b)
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
			r.controller.Submit(&member{m}, nil, updates, true)
		}
	}
	for name, attack := range map[string]func(*rig, *mob, *record.Record){
		"rivals just before the certificate": func(r *rig, m *mob, claim *record.Record) {
			rivals(r, m, claim)
			r.certifyOnFastPath(r.Update(claim, 1))
		},
		"rivals after the certificate": func(r *rig, m *mob, claim *record.Record) {
			r.certifyOnFastPath(r.Update(claim, 1))
			rivals(r, m, claim)
		},
		"copies of an envelope that is settled": func(r *rig, m *mob, claim *record.Record) {
			e := r.sealer.Seal(claim)
			r.arrive(e)
			r.controller.Verdict(executor.Verdict{Item: e.Identity(), Slot: claim.Slot()})
			r.certifyOnFastPath(r.Update(claim, 1))
			for range members {
				r.controller.Submit(&member{m}, seal.Hash(slices.Repeat([]seal.Envelope{e}, each)...), nil, true)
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
		if most > notifier.ShownAtOnce || m.outcomes != members*each {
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
	for range 2 * notifier.ShownAtOnce {
		r.controller.Watch(stranger, claim.Slot())
	}
	r.endorseOnFastPath(r.Update(claim, 1))
	r.controller.Hear()
	r.controller.Verdict(executor.Verdict{Item: e.Identity(), Slot: claim.Slot()})
	if r.tell(); owner.outcomes != 1 || stranger.outcomes != notifier.ShownAtOnce {
		t.Errorf("the owner has %d outcomes, and the stranger %d", owner.outcomes, stranger.outcomes)
	}
}
