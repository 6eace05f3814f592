package admission

import (
	"slices"
	"strings"
	"testing"

	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/seal"
)

func TestAnOperatorWithOtherUnicodeTablesJudgesNoClaim(t *testing.T) {
	r, c := newRig(t), new(client)
	r.Roster.Rules.Unicode = "99.0.0"
	e := r.sealer.Seal(r.Claim("example"))
	if r.submit(c, e); !slices.Equal(c.refusals, []wire.Reason{wire.NotReady}) {
		t.Errorf("a client's claim is refused for %v", c.refusals)
	}

	b, own := &wire.Bundle{Seat: 5, Envelopes: []seal.Envelope{e}}, new(wire.Report)
	r.lanes.Receive(5, b)
	r.bundled()
	if r.lanes.Complete(own); len(own.Receipts) != 1 || own.Receipts[0].Good.Has(0) {
		t.Errorf("a peer's claim gets the receipts %v", own.Receipts)
	}

	block, executor := &wire.Block{Height: 1}, r.controller.parts.Executor
	for seat := range r.Size.Quorum() {
		block.Reports = append(block.Reports, r.Report(1+seat, wire.Report{Receipts: []wire.Receipt{{Bundle: b.Key(), Good: wire.All(1)}}}))
	}
	executor.Apply(block, r.lanes)
	if executor.Tick(); r.Err() == nil || !strings.Contains(r.Err().Error(), "99.0.0") {
		t.Errorf("its peers have made a claim due, and it has not stopped for that reason: %v", r.Err())
	}
}
