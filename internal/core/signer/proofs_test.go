package signer_test

import (
	"testing"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/coretest"
	"github.com/ark-registry/ark/internal/core/signer"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

func TestAProofStoresNothingTwiceAndKeepsTheFramesThatItRestsOn(t *testing.T) {
	r := coretest.New(t, 0)
	prepared, fetched := &wire.Block{Height: 1}, &wire.Block{Height: 2}
	promised, copied := &wire.Bundle{Updates: []*record.Record{r.Claim("a")}}, &wire.Bundle{Updates: []*record.Record{r.Claim("b")}}
	r.Flush()
	r.Signer.Note().Bundles, r.Signer.Note().Blocks = []*wire.Bundle{promised}, []*wire.Block{prepared}
	first := r.Flush()

	r.Signer.ProveDecision(r.Quorum(cert.Entry{Kind: cert.KindCommit, Number: 2}), []*wire.Block{prepared, fetched})
	r.Signer.ProveDraw(1, []*wire.Bundle{promised, copied}, nil)
	second := r.Flush()
	if p := second.Proofs; len(p.Commits) != 1 || len(p.Blocks) != 1 || p.Blocks[0] != fetched || len(p.Bundles) != 1 || p.Bundles[0] != copied {
		t.Errorf("the frame has %+v", p)
	}
	r.Signer.ProveDraw(2, []*wire.Bundle{copied}, nil)
	third := r.Flush()
	if p := third.Proofs; len(p.Commits)+len(p.Bundles) > 0 {
		t.Errorf("the next has %+v", p)
	}
	for _, when := range []string{"before", "after"} {
		if floor := r.Signer.ProofFloor(1); floor != first.Serial {
			t.Errorf("%s a restart, block 2 keeps the frames from %d on, and needs %d", when, floor, first.Serial)
		}
		if floor := r.Signer.ProofFloor(2); floor <= third.Serial {
			t.Errorf("%s a restart, frame %d is kept for a block that a checkpoint has", when, floor)
		}
		r.Signer.RecallProofs([]*signer.Frame{first, second, third})
	}

	r.Signer.Trim(1, second.Serial)
	if r.Signer.ProveDraw(3, []*wire.Bundle{promised}, nil); len(r.Flush().Proofs.Bundles) != 1 {
		t.Error("a proof rests on a frame that has been given up")
	}
}

func TestTwoSeatsThatReportTheSameAreBothInAProof(t *testing.T) {
	r := coretest.New(t, 0)
	reports := []*wire.Report{r.Report(1, wire.Report{}), r.Report(2, wire.Report{})}
	r.Signer.ProveFirsts(&wire.Bundle{Updates: []*record.Record{r.Claim("a")}}, append(reports, reports...), nil)
	if stored := r.Flush().Proofs.Reports; len(stored) != 2 {
		t.Errorf("%d reports are stored", len(stored))
	}
}
