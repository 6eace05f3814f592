package client

import (
	"context"
	"time"

	"github.com/ark-registry/ark/client/internal/read"
)

// Reach connects to a seat of the first shard, and asks it nothing.
func (c *Client) Reach(ctx context.Context, seat int) error {
	return c.pool.Shards[0].Operators[seat].Await(ctx)
}

// HoldHistoryBudget takes all that walks through histories may hold, as other walks could, until release is called.
func (c *Client) HoldHistoryBudget() (release func()) {
	c.reader.HistoryBytes.Add(read.MaxHistoryBytes)
	return func() { c.reader.HistoryBytes.Add(-read.MaxHistoryBytes) }
}

// HistoryBytes returns what walks through histories hold.
func (c *Client) HistoryBytes() int64 { return c.reader.HistoryBytes.Load() }

// LetTimePass does for each connection what ten seconds would, and returns how many there are.
func (c *Client) LetTimePass() (connections int) {
	for _, s := range c.pool.AllOperators() {
		if conn, _ := s.State(); conn != nil {
			connections++
			s.Tick(conn)
		}
	}
	return connections
}

// HoldLocks takes the locks of the first shard's reads and writes, as a goroutine may have that is not being run, until release is called.
func (c *Client) HoldLocks() (release func()) {
	releaseReads, releaseWrites := c.reader.HoldLock(0), c.sender.HoldLock(0)
	return func() {
		releaseWrites()
		releaseReads()
	}
}

// AwaitCheckpointAhead is AwaitCheckpoint for the first shard, on a machine whose clock is fast.
func (c *Client) AwaitCheckpointAhead(ctx context.Context, by time.Duration) error {
	_, err := c.reader.AwaitCheckpointBy(ctx, 0, func() time.Time { return time.Now().Add(by) })
	return err
}
