package read

import (
	"context"
	"encoding/binary"
	"sync"

	"github.com/ark-registry/ark/client/internal/fault"
	"github.com/ark-registry/ark/record"
)

// nobodysName returns a hash of the shard that no name has. Looking it up gives nothing away, and no write can hold it
// up. Its prefix must not be zero, since that is crowd.Horizon, whose lookup waits for the checkpoint that has the last
// claims.
func (r *reads) nobodysName() (hash record.NameHash) {
	hash[0] = 1
	binary.BigEndian.PutUint32(hash[len(hash)-4:], uint32(r.Number))
	return hash
}

// ProveRoster makes a fresh lookup of a hash that no name has. If that succeeds, it proves that the shard's roster is
// current, and claims may be sent.
func (rd *Reader) ProveRoster(shard int, done func(error)) {
	r := rd.reads[shard]
	r.begin(&lookup{hash: r.nobodysName(), isProof: true, done: func(_ *Result, err error) { done(err) }})
}

// ProveRosters tries once to prove the roster in every shard.
func (rd *Reader) ProveRosters(ctx context.Context) error {
	var proving sync.WaitGroup
	for shard := range rd.reads {
		proving.Add(1)
		rd.ProveRoster(shard, func(error) { proving.Done() })
	}
	tried := make(chan struct{})
	go func() {
		proving.Wait()
		close(tried)
	}()
	select {
	case <-tried:
		return nil
	case <-ctx.Done():
		return fault.Unavailable(ctx.Err())
	}
}
