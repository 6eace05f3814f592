package client

import (
	"time"

	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// HoldHistoryBudget takes all that walks through histories may hold, as other walks could, until release is called.
func (c *Client) HoldHistoryBudget() (release func()) {
	c.historyBytes.Add(maxHistoryBytes)
	return func() { c.historyBytes.Add(-maxHistoryBytes) }
}

// HistoryBytes returns what walks through histories hold.
func (c *Client) HistoryBytes() int64 { return c.historyBytes.Load() }

// LetTimePass does for each connection what ten seconds would, and returns how many there are.
func (c *Client) LetTimePass() (connections int) {
	for _, s := range c.allOperators() {
		s.mu.Lock()
		conn, ticking := s.conn, s.ticker != nil // a new connection has no timer until it is read
		s.mu.Unlock()
		if conn == nil {
			continue
		}
		connections++
		if ticking {
			s.tick(conn)
		}
	}
	return connections
}

// HoldersFor returns the seats that have a claim's notice, once they are enough and each has had it for so long, and for a
// round trip. Until then it returns none.
func (c *Client) HoldersFor(r *record.Record, age time.Duration) (holders roster.Set) {
	ws := c.shardOf(r.Slot().Name).writes
	ws.locked(func(*callbacks) {
		n := ws.notices.byDigest[r.Notice()]
		if n != nil && n.holders.Len() >= ws.width && time.Since(n.heldBy(n.holders.Len())) >= max(age, ws.seats.farthest(n.holders)) {
			holders = n.holders
		}
	})
	return holders
}
