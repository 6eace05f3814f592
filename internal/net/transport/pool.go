package transport

import (
	"sync"
	"sync/atomic"
	"time"
)

// A Pool bounds the bytes that many connections hold together, in messages that are half received, being handled, or
// waiting to be sent. Over its limit, it closes the connections that have held the most for the longest. A client that
// keeps up is not among those.
type Pool struct {
	limit int64
	held  atomic.Int64
	// reserved is the memory set aside for messages that are half received. Unlike held, it goes on counting a closed
	// connection until its reader has noticed.
	reserved atomic.Int64

	mu    sync.Mutex
	conns map[*conn]struct{}
}

// NewPool returns a pool of so many bytes, or nil, which is no bound, for 0.
func NewPool(bytes int) *Pool {
	if bytes == 0 {
		return nil
	}
	return &Pool{limit: int64(bytes), conns: map[*conn]struct{}{}}
}

// A holding is what a connection has of its pool in one direction. The connection's lock guards changes to it.
type holding struct {
	bytes atomic.Int64
	since atomic.Int64 // when it was last empty, or shrank
}

var epoch = time.Now()

func (h *holding) burden(now time.Duration) float64 {
	return float64(h.bytes.Load()) * float64(max(1, int64(now)-h.since.Load()))
}

// set notes what a connection holds now.
func (p *Pool) set(h *holding, bytes int) {
	if p == nil {
		return
	}
	before := h.bytes.Swap(int64(bytes))
	p.held.Add(int64(bytes) - before)
	if before == 0 || int64(bytes) < before {
		h.since.Store(int64(time.Since(epoch)))
	}
}

// reserve takes room for a part of a large message. It waits while closed connections have yet to free much of the
// pool. Otherwise a busy process could close connections faster than their readers run and free their memory.
func (p *Pool) reserve(bytes int, closed func() bool) bool {
	if p == nil {
		return true
	}
	for bytes >= chunkBytes/4 && p.reserved.Load() > p.limit+p.limit/4 {
		if closed() {
			return false
		}
		time.Sleep(20 * time.Millisecond)
	}
	p.reserved.Add(int64(bytes))
	return true
}

func (p *Pool) release(bytes int) {
	if p != nil {
		p.reserved.Add(-int64(bytes))
	}
}

func (p *Pool) join(c *conn) {
	if p != nil {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.conns[c] = struct{}{}
	}
}

func (p *Pool) leave(c *conn) {
	if p != nil {
		p.mu.Lock()
		defer p.mu.Unlock()
		delete(p.conns, c)
	}
}

// trim closes connections until the pool is within its limit. The caller must hold no connection's lock.
func (p *Pool) trim() {
	if p == nil || p.held.Load() <= p.limit {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for p.held.Load() > p.limit && len(p.conns) > 0 {
		var worst *conn
		most, now := -1.0, time.Since(epoch)
		for c := range p.conns {
			if burden := c.incoming.burden(now) + c.outgoing.burden(now); burden > most {
				worst, most = c, burden
			}
		}
		delete(p.conns, worst)
		worst.mu.Lock()
		worst.shut()
		worst.mu.Unlock()
	}
}
