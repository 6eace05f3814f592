package conn

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/ark-registry/ark/client/internal/fault"
	"github.com/ark-registry/ark/client/internal/limits"
	"github.com/ark-registry/ark/internal/net/hosts"
)

// This file keeps the lookup of host names out of a Client's own limits, which are shorter than the wait for a dead
// resolver. Only the caller's deadline covers it.

// mostRepeats is how often a request is made again for slow lookups. A seat's relays and its operator may be looked up in turn.
const mostRepeats = relaysTried + 1

var errResolver = errors.New("a host name has no address")

// DelayedUntil returns the last moment at which a dial was waiting for the resolver.
func (p *Pool) DelayedUntil() time.Time {
	if p.dial != nil {
		return time.Time{}
	}
	return hosts.System.DelayedUntil()
}

// Explain adds to an error what is wrong with the resolver, if a host that was wanted since a time has no address.
func (p *Pool) Explain(err error, since time.Time) error {
	if trouble := hosts.System.Trouble(since); trouble != nil && p.dial == nil && !errors.Is(err, errResolver) {
		return fmt.Errorf("%w; %w: %v", err, errResolver, trouble)
	}
	return err
}

// PastSlowLookups makes a request, and makes it again if it has found nobody while host names were being looked up.
func PastSlowLookups[T any](ctx context.Context, p *Pool, request func(context.Context) (T, error)) (T, error) {
	for repeats := 0; ; repeats++ {
		began := time.Now()
		result, err := request(ctx)
		if !errors.Is(err, fault.ErrUnavailable) {
			return result, err
		}
		if ctx.Err() != nil || repeats == mostRepeats || !p.DelayedUntil().After(began) {
			return result, p.Explain(err, began)
		}
		for time.Since(p.DelayedUntil()) < limits.LookAgain && p.Sleep(ctx, limits.LookAgain) == nil {
		}
	}
}
