package client

import (
	"context"

	"github.com/ark-registry/ark/cert"
)

// AwaitCheckpoint returns a checkpoint of a shard that was made after the call began, or fails when ctx ends. A saved
// update reaches the ledger only with a later checkpoint. So call this first if Changes must bring every write that has
// been saved by now, and then read until the Cursor has CaughtUp.
//
// It takes about a second in a busy shard, and up to about five in an idle one. It waits while the operators replace
// their leader, and longer by as much as this machine's clock is ahead of theirs.
func (c *Client) AwaitCheckpoint(ctx context.Context, shard int) (*cert.CertifiedCheckpoint, error) {
	return c.reader.AwaitCheckpoint(ctx, shard)
}
