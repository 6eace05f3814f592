package mirror

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/ledger"
)

const (
	maxSources         = 4096 // that wait in one queue
	maxQueuedPerSource = 32
	maxQueuedPerConn   = 16
	// longestDelay is how long a request is kept waiting rather than refused.
	longestDelay = 2 * time.Second
	// newestCheckpoints is how many checkpoints' pages count as a follower's.
	newestCheckpoints = 8
)

// pages serves the ledger's pages within a budget. Those who follow the newest checkpoints have a queue of their own, and
// bulk downloads get what they leave, or a quarter if that is more. Within a queue, the source that has lately had least goes first.
type pages struct {
	ledger       *ledger.Ledger
	newest, bulk pagesQueue
	histories    pagesQueue // pages of a name's history, which have a budget of their own
	// yielding are the queues that give way to this one. Whatever fraction of its budget is used here, they give up
	// half that fraction of theirs, and so keep over a third.
	yielding []*pagesQueue

	mu     sync.Mutex
	queued map[transport.Conn]int
	sizes  []uint64 // the ledger's number of pages at the last few checkpoints, oldest first
}

type pagesQueue struct {
	waiting map[*admit.Source][]pagesRequest
	arrived chan struct{} // holds a token if a request may have come since the queue was found empty
	bytes   *rate.Limiter
}

type pagesRequest struct {
	id   uint64
	conn transport.Conn
	read func() (reply wire.Message, bytes int)
	at   time.Time
}

func newPages(l *ledger.Ledger, bytesPerSecond float64) *pages {
	return &pages{ledger: l, newest: newPagesQueue(bytesPerSecond), bulk: newPagesQueue(bytesPerSecond), queued: map[transport.Conn]int{}}
}

func newPagesQueue(bytesPerSecond float64) pagesQueue {
	limit := rate.Inf
	if bytesPerSecond > 0 {
		limit = rate.Limit(bytesPerSecond)
	}
	return pagesQueue{map[*admit.Source][]pagesRequest{}, make(chan struct{}, 1), rate.NewLimiter(limit, ledger.MaxRange)}
}

func (p *pages) advanced() {
	if checkpoint := p.ledger.Checkpoint(); checkpoint != nil {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.sizes = append(p.sizes[max(0, len(p.sizes)-newestCheckpoints):], checkpoint.Pages)
	}
}

func (p *pages) enqueue(conn transport.Conn, source *admit.Source, m *wire.GetPages) {
	p.mu.Lock()
	l := &p.bulk
	if isOfLog := m.Size != wire.Unproven && m.Base == 0; isOfLog && len(p.sizes) > 0 && m.First >= p.sizes[0] {
		l = &p.newest
	}
	p.mu.Unlock()
	p.add(l, source, pagesRequest{id: m.ID, conn: conn, read: func() (_ wire.Message, bytes int) {
		reply := p.ledger.Pages(m)
		for _, page := range reply.Pages {
			bytes += len(page)
		}
		return reply, bytes
	}})
}

// add puts a request in one of the queues, or refuses it.
func (p *pages) add(l *pagesQueue, source *admit.Source, r pagesRequest) {
	r.at = time.Now()
	p.mu.Lock()
	waiting := l.waiting[source]
	room := p.queued[r.conn] < maxQueuedPerConn && len(waiting) < maxQueuedPerSource && (len(waiting) > 0 || len(l.waiting) < maxSources)
	if room {
		p.queued[r.conn]++
		l.waiting[source] = append(waiting, r)
		if len(l.arrived) == 0 {
			l.arrived <- struct{}{}
		}
	}
	p.mu.Unlock()
	if !room {
		r.conn.Send(refusal(r.id, wire.Overloaded))
	}
}

// next returns a source whose request is due to be refused, or else the one that has lately had least. It is nil if none waits.
func (l *pagesQueue) next() (least *admit.Source) {
	overdue := time.Now().Add(-longestDelay)
	var since time.Time
	for source, requests := range l.waiting {
		if requests[0].at.Before(overdue) {
			return source
		}
		if least == nil || cmp.Or(source.Usage.Compare(&least.Usage), requests[0].at.Compare(since)) < 0 {
			least, since = source, requests[0].at
		}
	}
	return least
}

// dequeue takes the oldest request of the source whose turn it is, if any waits, and reports whether its connection is still there.
func (p *pages) dequeue(l *pagesQueue) (*admit.Source, pagesRequest, bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	source := l.next()
	if source == nil {
		return nil, pagesRequest{}, false
	}
	r := l.waiting[source][0]
	l.waiting[source] = slices.Delete(l.waiting[source], 0, 1)
	if len(l.waiting[source]) == 0 {
		delete(l.waiting, source)
	}
	n, ok := p.queued[r.conn]
	if p.queued[r.conn] = n - 1; n <= 1 { // A request may have been added after its connection was forgotten.
		delete(p.queued, r.conn)
	}
	return source, r, ok
}

func (p *pages) forget(conn transport.Conn) {
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.queued, conn)
}

// serve answers one queue's requests in turn. A reply is paid for after it is sent, when its size is known.
func (p *pages) serve(ctx context.Context, l *pagesQueue) {
	for ctx.Err() == nil {
		source, r, wanted := p.dequeue(l)
		if source == nil {
			select {
			case <-ctx.Done():
			case <-l.arrived:
			}
		}
		if !wanted {
			continue
		}
		if time.Since(r.at) > longestDelay {
			r.conn.Send(refusal(r.id, wire.Overloaded))
			continue
		}
		reply, size := r.read()
		r.conn.Send(reply)
		source.Usage.Add(time.Duration(float64(size) / float64(l.bytes.Limit()) * float64(time.Second)))
		if l == &p.newest {
			p.bulk.bytes.ReserveN(time.Now(), size*3/4)
		}
		if l != &p.histories {
			for _, other := range p.yielding {
				proportion := min(1, float64(other.bytes.Limit()/l.bytes.Limit()))
				other.bytes.ReserveN(time.Now(), int(proportion*float64(size/2)))
			}
		}
		_ = l.bytes.WaitN(ctx, size) // it fails only as ctx ends
	}
}
