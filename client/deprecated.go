package client

import (
	"context"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/record"
)

// These calls are documented in the manual of release 95d457b7, so they are kept. Each is now a shorthand for another
// call.

type optionsKey struct{}

func optionsIn(ctx context.Context) Options {
	o, _ := ctx.Value(optionsKey{}).(Options)
	return o
}

func withOptions(ctx context.Context, o Options) context.Context {
	return context.WithValue(ctx, optionsKey{}, optionsIn(ctx).and(o))
}

// Repeated returns a context under which calls have Options.Repeated.
//
// Deprecated: Use [Client.With].
func Repeated(ctx context.Context) context.Context { return withOptions(ctx, Options{Repeated: true}) }

// WithBeforeSend returns a context under which calls have store as Options.BeforeSend.
//
// Deprecated: Use [Client.With].
func WithBeforeSend(ctx context.Context, store func(*record.Record) error) context.Context {
	return withOptions(ctx, Options{BeforeSend: store})
}

// OutlastRosters returns a context under which calls have Options.OutlastRosters.
//
// Deprecated: Use [Client.With].
func OutlastRosters(ctx context.Context) context.Context {
	return withOptions(ctx, Options{OutlastRosters: true})
}

// Reclaim claims a name whose version released is a release. It signs only the version after that one, so it is safe to
// call again. It begins with a lookup.
//
// Deprecated: [Client.Claim] takes a released name too, and does not show it to the operators first.
func (c *Client) Reclaim(
	ctx context.Context, name string, released uint64, owner record.Owner, data []byte, keys ...record.Signer,
) (*Outcome, error) {
	return c.outcomeOf(c.writing(ctx).Reclaim(ctx, name, released, owner, data, keys...))
}

// Restore brings back a saved record that a rescue has left out, given its certificate from before the rescue, and
// returns the new certificate. Restore a name's records in order. It is safe to call it again.
//
// Deprecated: Give the record to [Client.Save].
func (c *Client) Restore(ctx context.Context, old *cert.Certified) (*cert.Certified, error) {
	return c.writer.Restore(ctx, old)
}
