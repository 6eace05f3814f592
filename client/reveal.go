package client

import (
	"context"
	"errors"
	"time"

	"github.com/ark-registry/ark/client/internal/fault"
)

// ErrWouldReveal is the Reason for which a proof is refused that a name has never been claimed.
var ErrWouldReveal = errors.New("the name has never been claimed, " +
	"and to prove that to others would show it to the operators: set Config.Reveal")

// isHiddenAndFree reports whether a call must not send a name's hash, because lookups are private and the name has
// never been claimed.
func (c *Client) isHiddenAndFree(ctx context.Context, name string) (bool, error) {
	if !c.hides {
		return false, nil
	}
	isClaimed, err := c.reader.WasClaimed(ctx, name)
	return !isClaimed && err == nil, err
}

// refuseFree returns a refusal with the given reason if isHiddenAndFree holds, for a call that cannot answer without
// sending the hash.
func (c *Client) refuseFree(ctx context.Context, name string, reason error) error {
	isFree, err := c.isHiddenAndFree(ctx, name)
	if isFree {
		return &RefusedError{Reason: reason}
	}
	return err
}

func (c *Client) lookupPrivatelyAsync(name string, deadline time.Time, done func(*Result, error)) {
	started := c.pool.Spawn(func() {
		ctx := context.Background() // Close ends every wait by itself.
		if !deadline.IsZero() {
			var cancel context.CancelFunc
			ctx, cancel = context.WithDeadline(ctx, deadline)
			defer cancel()
		}
		done(c.resultOf(c.reader.LookupPrivately(c.promptly(ctx), name)))
	})
	if !started {
		done(nil, fault.RefusedClosed)
	}
}
