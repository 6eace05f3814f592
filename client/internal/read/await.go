package read

import (
	"context"
	"fmt"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client/internal/fault"
)

const (
	// checkpointPoll is the pause between two lookups of a reader that waits for the next checkpoint.
	checkpointPoll = 100 * time.Millisecond
	// slowClockCheckpoints is how many further checkpoints stand in for a clock that is known to be behind.
	slowClockCheckpoints = 3
)

// AwaitCheckpoint returns a checkpoint of a shard that was made after the call began.
//
// A saved update is certified ahead of the log, so the newest checkpoint may lack it, for as long as the log stands
// still. A later number alone does not show that the log has moved, since a mirror could bring out old checkpoints one
// by one. So the checkpoint's time must be later than the call too.
func (rd *Reader) AwaitCheckpoint(ctx context.Context, shard int) (*cert.CertifiedCheckpoint, error) {
	return rd.AwaitCheckpointBy(ctx, shard, time.Now)
}

// AwaitCheckpointBy is AwaitCheckpoint by a given clock, which a test may set wrong.
func (rd *Reader) AwaitCheckpointBy(ctx context.Context, shard int, now func() time.Time) (*cert.CertifiedCheckpoint, error) {
	began := now()
	k, err := rd.NewestCheckpoint(ctx, shard)
	if err != nil {
		return nil, err
	}
	wanted := k.Number + 1
	if timeOf(k).After(now()) {
		wanted = k.Number + slowClockCheckpoints
	}
	for k.Number < wanted || !timeOf(k).After(began) {
		var newer *cert.CertifiedCheckpoint
		if err = rd.Shards[shard].Sleep(ctx, checkpointPoll); err == nil {
			newer, err = rd.NewestCheckpoint(ctx, shard)
		}
		if err != nil {
			return nil, &fault.RefusedError{Reason: fmt.Errorf(
				"%w: the newest checkpoint of shard %d is %v old by this machine's clock, and may lack a saved write: %w",
				fault.ErrUnavailable, shard, now().Sub(timeOf(k)).Round(time.Second), err)}
		}
		k = newer
	}
	return k, nil
}

func timeOf(k *cert.CertifiedCheckpoint) time.Time { return time.UnixMilli(int64(k.Time)) }
