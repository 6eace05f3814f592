package signer_test

import (
	"slices"
	"testing"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/coretest"
	"github.com/ark-registry/ark/internal/core/signer"
	"github.com/ark-registry/ark/internal/net/wire"
)

func TestABatchSaysNoMoreThanAPeerWillRead(t *testing.T) {
	r := coretest.New(t, 0)
	var queued, said []cert.Entry
	for height := range uint64(3 * cert.MaxEntries) {
		queued = append(queued, cert.Entry{Kind: cert.KindPrepare, Number: height})
		r.Signer.Say(queued[height])
	}
	for r.Signer.Pending() {
		r.Signer.Write(new(wire.Report), nil, func(f *signer.Frame) {
			if len(f.Batch.Entries) > cert.MaxEntries {
				t.Errorf("a batch says %d entries", len(f.Batch.Entries))
			}
			said = append(said, f.Batch.Entries[1:]...) // The first is the report's.
		})
		r.Work()
	}
	if !slices.Equal(said, queued) {
		t.Errorf("%d entries were queued, and %d others said", len(queued), len(said))
	}
}
