package httpapi

import (
	"context"
	"net/http"
	"sync"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/net/admit"
)

// These are the prices that a caller pays, in its source's Requests. One Request stands for some 50 µs of the
// processor, or 2 KiB on a link. docs/operator-protocol.md#charges compares each price with the most work that it can
// buy.
const (
	// requestCost is charged for every request. It covers a lookup with an ask of its own, which most requests are.
	requestCost = 10
	// replyBytes is how many bytes of a reply cost one more Request.
	replyBytes = 2 << 10
	// parsedBytes is how many bytes of a name's data cost one more Request, each time that they are parsed. The worst 4
	// KiB take 6 ms.
	parsedBytes = 32
	// peekCost is for each operator that a stale lookup asks.
	peekCost = 10
)

// pageCost is how many of a source's Bytes a page of history costs. It is what three servers may send the mirror for
// that page, and is charged even if the caller hangs up. By default that allows ten pages a second.
const pageCost = 3 * 256 << 10

// These are the prices of a request for leaves, in a source's Bytes. It costs checkpointCost, plus branchCost for each
// branch of the usual size, and at most subtreeCost, the size of the largest subtree. If every request cost that much,
// a library could look up only a dozen names a second.
const checkpointCost, branchCost, subtreeCost = 2 << 10, 16 << 10, 300 << 10

// crowdCost is how many of a source's Lookups it costs to look a name up without revealing it to the operators. It is
// what a server charges the mirror for 256 leaves.
const crowdCost = 64

func chargeForParsing(ctx context.Context, data, times int) {
	sourceOf(ctx).Requests.Charge(times * data / parsedBytes)
}

// parsedLookups is the registry as the RDAP handler sees it. That handler parses the data of each record that it finds,
// so the caller is charged for the parsing.
type parsedLookups struct{ client *client.Client }

func (l parsedLookups) Lookup(ctx context.Context, name string) (*client.Result, error) {
	result, err := lookUpPrivately(ctx, l.client, name)
	if err == nil && result.Record != nil {
		chargeForParsing(ctx, len(result.Record.Data), 1)
	}
	return result, err
}

// A billedWriter charges a source for the bytes of its reply.
type billedWriter struct {
	http.ResponseWriter
	source *admit.Source
	unpaid int
}

func (w *billedWriter) Write(p []byte) (int, error) {
	w.unpaid += len(p)
	w.source.Requests.Charge(w.unpaid / replyBytes)
	w.unpaid %= replyBytes
	return w.ResponseWriter.Write(p)
}

// A queue bounds how many requests are at some costly step at once.
//
// A caller can make a step last for seconds, so a few sources could hold every place. Therefore a source is refused
// once it has as many requests here as there are free places. Its first request always waits for a turn, however full
// the queue is.
type queue struct {
	places chan struct{} // holds a token for each request at the step

	mu     sync.Mutex
	shares map[*admit.Source]int // requests that have a place, or wait for one
	all    int
}

func newQueue(places int) *queue {
	return &queue{places: make(chan struct{}, places), shares: map[*admit.Source]int{}}
}

func (q *queue) join(source *admit.Source) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	if own := q.shares[source]; own > 0 && own >= cap(q.places)-q.all {
		return false
	}
	q.shares[source]++
	q.all++
	return true
}

func (q *queue) leave(source *admit.Source) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.all--
	if q.shares[source]--; q.shares[source] == 0 {
		delete(q.shares, source)
	}
}

var errBusy = problem{http.StatusServiceUnavailable, "the mirror is busy"}

// inTurn runs step once the queue has a place for the caller.
func inTurn[T any](ctx context.Context, q *queue, step func() (T, error)) (none T, _ error) {
	source := sourceOf(ctx)
	if !put(ctx, source.Turns) {
		return none, errBusy
	}
	defer func() { <-source.Turns }()
	if !q.join(source) {
		return none, errBusy
	}
	defer q.leave(source)
	if !put(ctx, q.places) {
		return none, errBusy
	}
	defer func() { <-q.places }()
	return step()
}

// put reports whether there was room for a token before ctx ended.
func put(ctx context.Context, tokens chan struct{}) bool {
	select {
	case tokens <- struct{}{}:
		return true
	case <-ctx.Done():
		return false
	}
}
