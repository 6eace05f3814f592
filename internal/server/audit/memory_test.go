package audit

import (
	"errors"
	"slices"
	"testing"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/internal/store/ledger/ledgertest"
	"github.com/ark-registry/ark/record"
)

// Anybody can put two true checkpoints, and any proof, into a file.
func TestNoTwoCheckpointsOfOneHistoryPassForAFork(t *testing.T) {
	g, fs := ledgertest.New(t, 1), faultfs.NewMemory()
	l := g.Open(fs)
	checkpoints := []*cert.CertifiedCheckpoint{l.Checkpoint()}
	for _, r := range g.Claims(0, 6, 1) {
		checkpoints = append(checkpoints, g.Commit(l, r), g.Commit(l))
	}
	for _, first := range checkpoints {
		for _, second := range checkpoints {
			proofs := [][]record.Digest{nil, {{1}, {2}}}
			for pages := uint64(1); pages < second.Pages; pages++ {
				proof, err := ledger.ProvePrefix(fs, &second.Checkpoint, pages)
				g.Must(err)
				proofs = append(proofs, proof, slices.Replace(slices.Clone(proof), 0, 1, record.Digest{1}))
			}
			for _, proof := range proofs {
				if err := (&Fork{first, second, proof}).Verify(g.Verifier); !errors.Is(err, ErrNoContradiction) {
					t.Fatalf("checkpoints %d and %d: %v", first.Number, second.Number, err)
				}
			}
		}
	}
}
