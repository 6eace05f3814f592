package client

import (
	"context"

	"github.com/ark-registry/ark/client/internal/holdings"
	"github.com/ark-registry/ark/record"
)

// A Listing is what has been found of a key's names. Each record is proven fresh, and its owner includes the key. Nothing proves that no
// name is missing: mirrors can leave one out, and they learn of a write a second or two after it is saved.
//
//	Signed    []*record.Record // the names that the key has signed a version of since it last became an owner, in order
//	Given     []*record.Record // the others, in order; anybody can give a name to any key
//	MoreGiven bool             // the limit on those has been reached, and mirrors list more
//	Mirrors   int              // how many have given their whole list, in the shard where the fewest have
type Listing = holdings.Listing

// NamesOf finds the names whose owner includes a key, in the indexes of several mirrors, which learn the key. It looks each name up, so a
// mirror cannot invent one. It finds all that the key has signed for, and at most maxGiven that were merely given to it.
//
// With an error it still returns what it has proven. The error wraps ErrNoIndex if there is no mirror to ask.
func (c *Client) NamesOf(ctx context.Context, key record.PublicKey, maxGiven int) (*Listing, error) {
	return c.finder.NamesOf(ctx, key, maxGiven)
}

// PageOfNames is NamesOf for a caller that shows a few names at a time. It takes up to limit names that come after a name, from one of the
// key's two lists at one mirror of each shard, and proves them. It returns those that the key holds, in a Listing, and the name after which
// the next page begins, which is empty after the last page.
func (c *Client) PageOfNames(ctx context.Context, key record.PublicKey, given bool, after string, limit int) (_ *Listing, next string, _ error) {
	return c.finder.PageOfNames(ctx, key, given, after, limit)
}
