package client

import (
	"context"
	"time"

	"github.com/ark-registry/ark/client/internal/holdings"
	"github.com/ark-registry/ark/record"
)

// A Listing is what has been found of a key's names. Each record is proven fresh, and its owner includes the key. Nothing proves that no
// name is missing, unless it is from ScanNames: mirrors can leave one out, and lag by a second or two.
type Listing struct {
	// Signed has the names that the key has signed a version of, since it last became an owner. They are in order.
	Signed []*record.Record
	// Given has the others, in order. Anybody can give a name to any key, without its holder's consent.
	Given []*record.Record
	// MoreGiven is set if the limit on those has been reached, and mirrors list more.
	MoreGiven bool
	// Mirrors is how many mirrors have given their whole list, in the shard where the fewest have.
	Mirrors int
}

// NamesOf finds the names whose owner includes a key, in the indexes of several mirrors, which learn the key. It looks each name up, so a
// mirror cannot invent one. It finds all that the key has signed for, and at most maxGiven that were merely given to it.
//
// With an error it still returns what it has proven. The error wraps ErrNoIndex if there is no mirror to ask.
func (c *Client) NamesOf(ctx context.Context, key record.PublicKey, maxGiven int) (*Listing, error) {
	listing, err := c.finder.NamesOf(ctx, key, maxGiven)
	return (*Listing)(listing), err
}

// A Scan is how far the ledger has been searched for some keys' names. It can be stored as JSON, so that a later call
// reads only what is new.
type Scan struct {
	Keys     []record.PublicKey `json:"keys"`
	MaxGiven int                `json:"max_given"` // the most names to keep that were merely given to those keys

	// These fields are exported only for JSON. Leave them to ScanNames.
	Cursor    string          `json:"cursor"`
	Signed    map[string]bool `json:"signed"`
	Given     map[string]bool `json:"given"`
	MoreGiven bool            `json:"more_given"`
}

// ScanNames is NamesOf for a caller that must miss no name, such as one that is about to destroy a key. It reads all
// the changes since the Scan's last call, at about 250 bytes for each write in the registry, so no server can leave a
// name out. It waits for a new checkpoint of every shard, which takes up to five seconds, and fails if none comes: a
// transfer that has been saved may be missing from the ledger until then.
//
// Each request may take as long as patience. After each, step is told how many records it brought, and may
// store the Scan.
func (c *Client) ScanNames(
	ctx context.Context, s *Scan, patience time.Duration, step func(records int),
) (*Listing, error) {
	listing, err := c.finder.ScanNames(ctx, (*holdings.Scan)(s), patience, step)
	return (*Listing)(listing), err
}

// PageOfNames is NamesOf for a caller that shows a few names at a time. It takes up to limit names that come after a name, from one of the
// key's two lists at one mirror of each shard, and proves them. It returns those that the key holds, in a Listing, and the name after which
// the next page begins, which is empty after the last page.
func (c *Client) PageOfNames(ctx context.Context, key record.PublicKey, given bool, after string, limit int) (_ *Listing, next string, _ error) {
	listing, next, err := c.finder.PageOfNames(ctx, key, given, after, limit)
	return (*Listing)(listing), next, err
}
