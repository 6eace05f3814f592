package admission

import (
	"slices"
	"testing"

	"github.com/ark-registry/ark/internal/core/executor"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

func TestAHedgeIsToldOfAnOutcomeOnlyOnceThereIsOneAndTakesNoProof(t *testing.T) {
	r, claimant, owner := newRig(t), new(client), new(client)
	claim := r.Claim("example")
	e, update := r.sealer.Seal(claim), r.Update(claim, 1)
	r.arrive(e)
	r.submit(Hedging{claimant}, e)
	if r.tell(); len(claimant.refusals) > 0 {
		t.Fatalf("before its envelope is opened, the claimant is told %v", claimant.refusals)
	}
	filing, err := r.Ledger.Prepare([]*record.Record{claim})
	if err == nil {
		err = r.Ledger.Commit(filing, r.Quorum(filing.Checkpoint.Entry()))
	}
	if err != nil {
		t.Fatal(err)
	}
	r.controller.Verdicts([]executor.Verdict{{Item: e.Identity(), Slot: claim.Slot()}})
	r.submit(Hedging{claimant}, e)
	if r.tell(); !slices.Equal(claimant.refusals, []wire.Reason{wire.Elsewhere, wire.Elsewhere}) { // A proof would take two more jobs.
		t.Fatalf("the claimant is told %v", claimant.refusals)
	}
	r.controller.Submit(Hedging{owner}, nil, []*record.Record{update}, true)
	if r.tell(); len(owner.refusals) > 0 {
		t.Fatalf("before its update is certified, the owner is told %v", owner.refusals)
	}
	if r.certifyOnFastPath(update); !slices.Equal(owner.refusals, []wire.Reason{wire.Elsewhere}) || r.controller.Waiting() > 0 {
		t.Fatalf("the owner is told %v", owner.refusals)
	}
}
