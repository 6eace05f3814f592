package client

import (
	"context"

	"github.com/ark-registry/ark/internal/forwarding"
	"github.com/ark-registry/ark/seal"
)

// Forwarded is forwarding.Reply.
type Forwarded = forwarding.Reply

// Forward is that of forwarding.Forwarder.
func (c *Client) Forward(ctx context.Context, shard, seat int, envelope seal.Envelope) (Forwarded, error) {
	return forwarder{c}.Forward(ctx, shard, seat, envelope)
}

// NearestSeat is that of forwarding.Forwarder.
func (c *Client) NearestSeat(shard int) int { return forwarder{c}.NearestSeat(shard) }

// CertifiedMirrors is that of forwarding.Forwarder.
func (c *Client) CertifiedMirrors(ctx context.Context) ([]forwarding.Mirror, error) {
	return forwarder{c}.CertifiedMirrors(ctx)
}
