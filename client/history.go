package client

import (
	"context"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client/internal/read"
	"github.com/ark-registry/ark/record"
)

// History returns every version of a name, oldest first, up to a fresh one. It is empty if the name was never claimed.
// It checks the owner's signature on each, and the error for one that is bad wraps cert.ErrInvalid.
//
// A Client reads at most 256 MiB of histories at once, which is some 56,000 versions of 4 KiB. Beyond that it refuses with
// record.ErrTooLarge, and the refusal is temporary if other calls hold a part. Versions reads a history of any length.
func (c *Client) History(ctx context.Context, name string) ([]*record.Record, error) {
	if isFree, err := c.isHiddenAndFree(ctx, name); isFree || err != nil {
		return nil, err
	}
	records, err := c.reader.History(ctx, name)
	return c.markedAll(records), err
}

// Versions returns a page of a name's history, newest first: the record with a version and a digest, and some of those before
// it. The hash links prove them, so they are as trustworthy as the digest, which is usually the Prev of a record in hand.
func (c *Client) Versions(ctx context.Context, name string, version uint64, digest record.Digest) ([]*record.Record, error) {
	return c.reader.Versions(ctx, name, version, digest)
}

// Renew returns a certificate from today's operators for a record that was certified earlier. It is for one whose own
// certificate fails with cert.ErrRetired. If the registry has another record of that version, the error is a *LostError.
func (c *Client) Renew(ctx context.Context, r *record.Record) (*cert.Certified, error) {
	return c.reader.Renew(ctx, r)
}

// Certificate is like Renew, but takes a name and a version number instead of a record. The certificate comes with all
// the later versions, up to a fresh one.
func (c *Client) Certificate(ctx context.Context, name string, version uint64) (*cert.Certified, error) {
	if err := c.refuseFree(ctx, name, ErrNotCertified); err != nil {
		return nil, err
	}
	return c.reader.Certificate(ctx, name, version)
}

// Dates are the two dates of a version that registries show. Each is zero if it has none.
type Dates struct {
	Claimed time.Time // when the claim that the version goes back to was saved, unless hundreds of versions lie between them
	Changed time.Time // when the version itself was saved, unless it is the claim
}

// Dates says when a version and its claim were certified, to about a second, by the operators' agreed time. Each date
// is proven by the page of the ledger that holds the version, which may take 256 KiB. This shows the name's hash.
//
// A version has no date if it was imported, carried over by a rescue or certified while the registry had no sure time.
// Nor has it one for about its first second.
func (c *Client) Dates(ctx context.Context, of record.Slot) (Dates, error) {
	dates, err := c.reader.Dates(ctx, of)
	return Dates(dates), err
}

// VersionDates proves the dates of so many versions of a name, from one downwards, as Dates does. It leaves out those
// that have none. With an error it still returns what it has proven.
func (c *Client) VersionDates(ctx context.Context, from record.Slot, count int) (map[uint64]time.Time, error) {
	return c.reader.VersionDates(ctx, from, count)
}

// ProveAt returns a proof of what a name was at some past time, by the dates that Dates gives. Anyone can check it with
// cert.Verifier.Dated. It is refused if the version that held then, or the next, has no date. This shows the name's hash.
func (c *Client) ProveAt(ctx context.Context, name string, at time.Time) (*cert.Dated, error) {
	canonical, err := record.Readable(name)
	if err == nil && canonical == record.RosterName {
		err = record.CheckName(canonical)
	}
	if err != nil {
		return nil, &RefusedError{Reason: err}
	}
	return c.reader.ProveAt(ctx, canonical, at)
}

// NewestCheckpoint returns a shard's newest checkpoint, from a fresh lookup.
func (c *Client) NewestCheckpoint(ctx context.Context, shard int) (*cert.CertifiedCheckpoint, error) {
	return c.reader.NewestCheckpoint(ctx, shard)
}

// Consistency returns the proof of RFC 6962, section 2.1.2, that a checkpoint's pages begin with those of an earlier one.
func (c *Client) Consistency(ctx context.Context, k *cert.Checkpoint, earlierPages uint64) ([]record.Digest, error) {
	return c.reader.Consistency(ctx, k, earlierPages)
}

// A Cursor is a place in the registry's ledger, as text that can be stored. It holds at every server. The empty one is the beginning.
type Cursor string

// CaughtUp reports whether the Cursor was the end of the ledger when it was returned, which is how to tell when to pause.
func (cur Cursor) CaughtUp() bool { return read.Cursor(cur).CaughtUp() }

// Earlier returns a Cursor that misses nothing which comes after either of two.
func (cur Cursor) Earlier(other Cursor) Cursor {
	return Cursor(read.Cursor(cur).Earlier(read.Cursor(other)))
}

// AwaitCheckpoints is AwaitCheckpoint for all the shards at once.
func (c *Client) AwaitCheckpoints(ctx context.Context) error { return c.reader.AwaitCheckpoints(ctx) }

// CursorNow returns the end of the ledger. Every write that is made after the call comes after it, and so may an update that was saved in
// the last few seconds. To follow some names, take it first, and then look them up.
func (c *Client) CursorNow(ctx context.Context) (Cursor, error) {
	now, err := c.reader.CursorNow(ctx)
	return Cursor(now), err
}

// Changes returns the records that come next in the ledger, up to about a megabyte from each shard, and the Cursor after them. From one
// call to the next every version of every name comes once, and a name's versions come in order. They are proven against certified
// checkpoints, so no server can leave one out. No server learns which of them you care for, and the cost is the same for any number of
// names: about 250 bytes for each write in the registry.
//
// Changes does not wait for a write. If it returns no record, nine operators have said that their ledgers had no more when the call began.
// A saved update reaches those within a second or two, unless the operators are replacing their leader. With an error, it returns no
// record and the Cursor that it was given.
func (c *Client) Changes(ctx context.Context, after Cursor) ([]*record.Record, Cursor, error) {
	records, next, err := c.reader.Changes(ctx, read.Cursor(after))
	return c.markedAll(records), Cursor(next), err
}

// ChangesIn is Changes for the shard with some number. Changes fails while any shard is down, so a program that must go on
// following the others keeps a Cursor for each.
func (c *Client) ChangesIn(ctx context.Context, shard int, after Cursor) ([]*record.Record, Cursor, error) {
	records, next, err := c.reader.ChangesIn(ctx, shard, read.Cursor(after))
	return c.markedAll(records), Cursor(next), err
}
