package client

import "context"

// Reach connects to a seat of the first shard, and asks it nothing.
func (c *Client) Reach(ctx context.Context, seat int) error {
	return c.shards[0].operators[seat].await(ctx)
}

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

// HoldLocks takes the locks of the first shard's reads and writes, as a goroutine may have that is not being run, until release is called.
func (c *Client) HoldLocks() (release func()) {
	sh := c.shards[0]
	sh.reads.mu.Lock()
	sh.writes.mu.Lock()
	return func() {
		sh.writes.mu.Unlock()
		sh.reads.mu.Unlock()
	}
}
