package mirror_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/knownbug"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// The log stops after a claim is saved, and before the checkpoint that would hold it. Another name, which is free, must still be read.
func TestAFreeNameIsReadPrivatelyWhileTheLogStandsStill(t *testing.T) {
	knownbug.Expect(t, "private-lookup-needs-the-leader", "the private lookup fails")
	simulate(t, func(t *testing.T) {
		var stalled atomic.Bool
		r := start(t, inproc.Options{Wrap: filtered(func(_ *inproc.Cluster, _ inproc.Server, m wire.Message) wire.Message {
			switch m.(type) {
			case *wire.Outcome:
				stalled.Store(true)
			case *wire.Proposal:
				if stalled.Load() {
					return nil
				}
			}
			return m
		})})
		c, key := r.cluster.Client(), record.GenerateKey()
		// The claim follows hard on a checkpoint, so that the next is not yet due when it is saved.
		newest := func() uint64 { return c.Status(t.Context())[0].Checkpoint.Number }
		for before := newest(); newest() == before; {
			time.Sleep(20 * time.Millisecond)
		}
		must(c.Claim(t.Context(), "taken.ark", record.Sole(key.Public()), nil, key))

		must(c.Lookup(t.Context(), "free.ark"))
		if _, err := c.LookupPrivately(t.Context(), "free.ark"); err != nil {
			t.Error("the private lookup fails:", err)
		}
	})
}
