package mirror

import (
	"context"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/ark-registry/ark/internal/ledger"
	"github.com/ark-registry/ark/internal/transport"
	"github.com/ark-registry/ark/internal/wire"
)

const (
	maxQueued        = 256 // requests in a lane
	maxQueuedPerConn = 16
	// longestDelay is how long a request is kept waiting rather than refused.
	longestDelay = 2 * time.Second
	// newestCheckpoints is how many checkpoints' pages count as a follower's.
	newestCheckpoints = 8
)

// pages serves the ledger's pages within a budget. Those who follow the newest checkpoints have a lane of their own, and
// bulk downloads get what they leave.
type pages struct {
	ledger       *ledger.Ledger
	newest, bulk lane

	mu     sync.Mutex
	queued map[transport.Conn]int
	sizes  []uint64 // of the log at the last few checkpoints, oldest first
}

type lane struct {
	requests chan pagesRequest
	bytes    *rate.Limiter
}

type pagesRequest struct {
	*wire.GetPages
	conn transport.Conn
	at   time.Time
}

func newPages(l *ledger.Ledger, bytesPerSecond float64) *pages {
	limit := rate.Inf
	if bytesPerSecond > 0 {
		limit = rate.Limit(bytesPerSecond)
	}
	newLane := func() lane { return lane{make(chan pagesRequest, maxQueued), rate.NewLimiter(limit, ledger.MaxRange)} }
	return &pages{ledger: l, newest: newLane(), bulk: newLane(), queued: map[transport.Conn]int{}}
}

func (p *pages) advanced() {
	if checkpoint := p.ledger.Checkpoint(); checkpoint != nil {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.sizes = append(p.sizes[max(0, len(p.sizes)-newestCheckpoints):], checkpoint.Pages)
	}
}

func (p *pages) enqueue(conn transport.Conn, m *wire.GetPages) {
	p.mu.Lock()
	l := &p.bulk
	if len(p.sizes) > 0 && m.First >= p.sizes[0] {
		l = &p.newest
	}
	room := p.queued[conn] < maxQueuedPerConn && len(l.requests) < maxQueued
	if room {
		p.queued[conn]++
		l.requests <- pagesRequest{m, conn, time.Now()}
	}
	p.mu.Unlock()
	if !room {
		conn.Send(refusal(m.ID, wire.Overloaded))
	}
}

// dequeue reports whether the request's connection is still there.
func (p *pages) dequeue(r pagesRequest) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	n, ok := p.queued[r.conn]
	if ok {
		p.queued[r.conn] = n - 1
	}
	return ok
}

func (p *pages) forget(conn transport.Conn) {
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.queued, conn)
}

// serve answers one lane's requests in turn. A reply is paid for after it is sent, when its size is known.
func (p *pages) serve(ctx context.Context, l *lane) {
	for {
		var r pagesRequest
		select {
		case <-ctx.Done():
			return
		case r = <-l.requests:
		}
		if !p.dequeue(r) {
			continue
		}
		if time.Since(r.at) > longestDelay {
			r.conn.Send(refusal(r.ID, wire.Overloaded))
			continue
		}
		reply, size := p.ledger.Pages(r.GetPages), 0
		for _, page := range reply.Pages {
			size += len(page)
		}
		r.conn.Send(reply)
		if l == &p.newest {
			p.bulk.bytes.ReserveN(time.Now(), size)
		}
		_ = l.bytes.WaitN(ctx, size) // it fails only as ctx ends
	}
}
