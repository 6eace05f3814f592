package read

import (
	"context"
	"sync"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/roster"
	"golang.org/x/sync/errgroup"
)

// highest is the newest checkpoint that a fresh answer has shown of a shard.
type highest struct {
	mu         sync.Mutex
	checkpoint *cert.CertifiedCheckpoint
	under      *roster.Roster // A change of roster may take the checkpoint back.
}

// newestCheckpoint returns a checkpoint that has every saved claim, and is no older than one that it has returned
// before. A fresh answer may rest on a checkpoint that lacks updates. So the feed could otherwise end, at another
// server, short of a checkpoint that its reader had awaited.
func (r *reads) newestCheckpoint(ctx context.Context) (*cert.CertifiedCheckpoint, error) {
	under := r.Verifier.Roster()
	horizon, err := r.horizon(ctx)
	if err != nil {
		return nil, err
	}
	h, k := &r.highest, horizon.answer.Checkpoint
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.under != under || h.checkpoint.Number < k.Number {
		h.checkpoint, h.under = k, under
	}
	return h.checkpoint, nil
}

// AwaitCheckpoints is AwaitCheckpoint for all the shards at once.
func (rd *Reader) AwaitCheckpoints(ctx context.Context) error {
	shards, ctx := errgroup.WithContext(ctx)
	for shard := range rd.reads {
		shards.Go(func() error {
			_, err := rd.AwaitCheckpoint(ctx, shard)
			return err
		})
	}
	return shards.Wait()
}
