// Package read makes lookups, and reads histories and the ledger. It decides which server is asked and when another is, and
// it verifies that each answer is fresh. Package client documents the calls that it passes on.
package read

import (
	"sync/atomic"

	"github.com/ark-registry/ark/client/internal/conn"
	"github.com/ark-registry/ark/record"
)

// A Reader makes a Client's lookups, and reads histories and the ledger.
type Reader struct {
	*conn.Pool
	// HistoryBytes is what the walks through names' histories hold at the moment, up to MaxHistoryBytes.
	HistoryBytes atomic.Int64

	maxPending int
	reads      []*reads // by shard
}

// NewReader takes over the answers that come on a Pool's connections. It has at most maxPending lookups under way in each shard.
func NewReader(pool *conn.Pool, maxPending int) *Reader {
	rd := &Reader{Pool: pool, maxPending: maxPending}
	for _, sh := range pool.Shards {
		r := newReads(sh, maxPending)
		sh.Reads, rd.reads = r, append(rd.reads, r)
	}
	return rd
}

func (rd *Reader) readsOf(name record.NameHash) *reads { return rd.reads[rd.ShardOf(name).Number] }

// HoldLock takes the lock of a shard's lookups until release is called. Tests use it to stand for a goroutine that is not being run.
func (rd *Reader) HoldLock(shard int) (release func()) {
	rd.reads[shard].mu.Lock()
	return rd.reads[shard].mu.Unlock
}
