// Package read makes lookups, and reads histories and the ledger. It decides which server is asked and when another is,
// and it verifies that each answer is fresh. Package client documents the calls that it passes on.
//
// It follows "What a client does" in docs/protocol.md, and adds these rules for speed and to spare a slow registry:
//
//   - A lookup goes to the server that has done best in races, in which one name is asked of several (choose.go).
//     Mirrors are preferred to operators.
//   - If that server is slow, another is asked too, within a budget for such hedges. A server that another has left far
//     behind is banned for a moment (supervise.go, health.go).
//   - A read that has used half of its time goes to five operators, and after a quarter if its server has answered
//     other names meanwhile. While the whole registry is slow, only one lookup a second does so (appeal.go).
//   - While five operators are overloaded, a lookup that has been turned away is refused after 0.9 s (answers.go).
//   - A page of history may take long on a slow link, so nobody else is asked while one is arriving (walk.go).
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

// NewReader returns a Reader that uses a Pool's connections, and handles the answers that come on them. It has at most
// maxPending lookups under way in each shard.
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
