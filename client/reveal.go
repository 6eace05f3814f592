package client

import (
	"context"
	"errors"
	"time"

	"github.com/ark-registry/ark/client/internal/fault"
)

// Reveal says which free names a Client may show to servers. A server can guess a name from its hash, and claim it first.
type Reveal uint8

const (
	// RevealLookups has every lookup send its name's hash at once, even if the name has never been claimed.
	RevealLookups Reveal = 1 << iota
	// RevealReleased has a claim leave with no lookup. If its name turns out to be released, the servers then learn that
	// it is wanted before the claim of the next version is sealed.
	RevealReleased
	// RevealAll is both.
	RevealAll = RevealLookups | RevealReleased
)

// ErrWouldReveal is the Reason for which a proof is refused that a name has never been claimed.
var ErrWouldReveal = errors.New("the name has never been claimed, and to prove that to others would show it to the operators: " +
	"set Config.Reveal to RevealLookups")

// isHiddenAndFree reports whether a call must not send a name's hash.
func (c *Client) isHiddenAndFree(ctx context.Context, name string) (bool, error) {
	if !c.hides {
		return false, nil
	}
	isClaimed, err := c.reader.WasClaimed(ctx, name)
	return !isClaimed && err == nil, err
}

// refuseFree is isHiddenAndFree for a call that then has no answer.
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
		done(c.reader.LookupPrivately(promptly(ctx), name))
	})
	if !started {
		done(nil, fault.RefusedClosed)
	}
}
