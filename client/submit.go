package client

import (
	"context"
	"time"

	"github.com/ark-registry/ark/client/internal/write"
	"github.com/ark-registry/ark/record"
)

// DraftClaim returns what Claim would sign, given the name's newest record or nil. Like the other drafts, it is for keys
// that are kept apart: give it to Client.Complete, have each key sign the content's Message, and give the finished record to Save.
//
// These functions know no registry. They keep the format of from, and pin no name server. A claim of a released name is
// in the format of the registry from which a Client has read the release, and otherwise in format 2, which a registry
// refuses until its roster has revision 3. Complete mends both the format and the pins.
func DraftClaim(name string, from *record.Record, owner record.Owner, data []byte) (record.Content, error) {
	return write.DraftClaim(name, from, owner, data)
}

// DraftSet returns what Set would sign.
func DraftSet(from *record.Record, data []byte) (record.Content, error) {
	return write.DraftSet(from, data)
}

// DraftTransfer returns what Transfer would sign.
func DraftTransfer(from *record.Record, to record.Owner) (record.Content, error) {
	return write.DraftTransfer(from, to)
}

// DraftRelease returns what Release would sign.
func DraftRelease(from *record.Record) (record.Content, error) {
	return write.DraftRelease(from)
}

// Complete returns a draft as Claim or Set would sign it: in the registry's format, and with each new name server in another
// .ark name, and a new $INCLUDE line, tied to that name's present tenure. Without that, gateways serve such a server only if
// its name was claimed in format 1. From is the record that the draft follows, or nil for a first claim.
//
// It is refused if a new reference leads to a name with no owner. It does not show the draft's own name to any server.
func (c *Client) Complete(ctx context.Context, from *record.Record, draft record.Content) (record.Content, error) {
	return c.writer.Complete(ctx, from, draft)
}

// Save sends a record that has been signed elsewhere, and waits for its certificate for as long as ctx allows. While the
// operators are overloaded, Save waits and sends the record again.
//
// A claim is sealed before it is sent. A later version is a claim if the one before it is a release, which the record itself does
// not show, so Save first looks the name up. It never does that for version 1. SaveAfter needs no lookup.
//
// A nil error means that the record is its version of the name, for good. The record may have been saved long ago, and
// the name may have later versions. An error is a *LostError, a *RefusedError or an *UnknownError.
//
// The certified record may have another digest than r, since operators date a release, and put a claim that has a Since
// after the name's release. Make the next version from the Outcome's record.
func (c *Client) Save(ctx context.Context, r *record.Record) (*Outcome, error) {
	return c.SaveAfter(ctx, nil, r)
}

// SaveAfter is Save for a caller that has the record which r follows. That saves the time of a lookup, and keeps the operators
// from learning beforehand that a released name is wanted. If prev is nil or is another record, it is ignored.
func (c *Client) SaveAfter(ctx context.Context, prev, r *record.Record) (*Outcome, error) {
	return c.outcomeOf(c.writing(ctx).SaveAfter(ctx, prev, r))
}

// Submit is Save for a caller that has its own way to deal with overload. It gives up as soon as more seats than can lie have
// said that they are overloaded.
func (c *Client) Submit(ctx context.Context, r *record.Record) (*Outcome, error) {
	return c.SubmitAfter(ctx, nil, r)
}

// SubmitAfter is Submit for a caller that has the record which r follows. See SaveAfter.
func (c *Client) SubmitAfter(ctx context.Context, prev, r *record.Record) (*Outcome, error) {
	return c.outcomeOf(c.writing(ctx).SubmitAfter(ctx, prev, r))
}

// SubmitAfterAsync is SubmitAfter without the wait. It calls done once, perhaps before it returns; done must not block.
func (c *Client) SubmitAfterAsync(prev, r *record.Record, deadline time.Time, done func(*Outcome, error)) {
	c.writer.SubmitAfterAsync(prev, r, deadline, func(o *write.Outcome, err error) { done(c.outcomeOf(o, err)) })
}

// Update is the same as Submit. It cannot skip Submit's lookup, since r may be a claim of a released name, which must
// be sealed. SubmitAfter can.
func (c *Client) Update(ctx context.Context, r *record.Record) (*Outcome, error) {
	return c.Submit(ctx, r)
}
