package client

import (
	"bytes"
	"context"
	"fmt"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/record"
)

// An Outcome is how a write ended.
type Outcome struct {
	// Saved is set if the certified record is the one submitted. Otherwise another record won the slot.
	Saved bool
	// Certified is the slot's one record, with its proof.
	Certified *cert.Certified

	witnessed bool // the slot was decided during the call, so this is no old certificate played back
}

// Submit sends a signed record to the operators, and waits for the certified record of its slot for as long as ctx
// allows. An error is a *RefusedError, or else matches ErrOutcomeUnknown.
func (c *Client) Submit(ctx context.Context, r *record.Record) (*Outcome, error) {
	if err := ctx.Err(); err != nil {
		return nil, &RefusedError{Reason: err}
	}
	return wait(ctx, func(done func(*Outcome, error)) func(error) {
		w, ws := &write{record: r, done: done}, c.shardOf(r.Slot().Name).writes
		ws.begin(w)
		return func(cause error) { ws.locked(func(then *after) { ws.giveUp(w, cause, then) }) }
	})
}

// SubmitAsync is Submit without the wait. It calls done once, perhaps before it returns; done must not block.
func (c *Client) SubmitAsync(r *record.Record, deadline time.Time, done func(*Outcome, error)) {
	c.shardOf(r.Slot().Name).writes.begin(&write{record: r, deadline: deadline, done: done})
}

// Claim registers a name for owner, whose keys sign. If the name is taken, the Outcome is not Saved and shows the record
// that holds it. If it already has this owner and data, as after an interrupted Claim, the Outcome is Saved.
//
// Claim does not look the name up first, which would tell one mirror what is about to be claimed.
func (c *Client) Claim(ctx context.Context, name string, owner record.Owner, data []byte, keys ...record.PrivateKey) (*Outcome, error) {
	name, err := record.Canonical(name)
	if err != nil {
		return nil, &RefusedError{Reason: err}
	}
	content := record.Content{Name: name, Version: 1, Owner: owner, Data: data}
	for {
		claim, err := content.Sign(c.verifier.ID(), nil, keys...)
		if err != nil {
			return nil, &RefusedError{Reason: err}
		}
		outcome, err := c.Submit(ctx, claim)
		if err != nil || outcome.witnessed {
			return outcome, err
		}
		// That slot was decided earlier, and the name may have changed hands since.
		now, err := c.Lookup(ctx, name)
		if err != nil {
			return nil, &UnknownError{Reasons: []error{fmt.Errorf("version %d is taken, but the name's newest could not be read: %v", claim.Version, err)}}
		}
		if now.Record == nil || now.Record.Version < claim.Version {
			return outcome, nil // only if more operators lie than the registry can bear
		}
		if !now.Record.Owner.IsNobody() {
			return &Outcome{Saved: holds(now.Record, content), Certified: now.Certified()}, nil
		}
		content.Version, content.Prev = now.Record.Version+1, now.Record.Digest()
	}
}

// Set replaces a name's data. Like Transfer and Release, it writes nothing if the name is already as wanted, so it can be
// run again after an interruption.
func (c *Client) Set(ctx context.Context, name string, data []byte, keys ...record.PrivateKey) (*Outcome, error) {
	return c.change(ctx, name, keys, func(next *record.Content) { next.Data = data })
}

// Transfer hands a name, with its data, to a new owner.
func (c *Client) Transfer(ctx context.Context, name string, to record.Owner, keys ...record.PrivateKey) (*Outcome, error) {
	if to.IsNobody() {
		return nil, &RefusedError{Reason: fmt.Errorf("%w: a transfer needs a new owner", record.ErrBadOwner)}
	}
	return c.change(ctx, name, keys, func(next *record.Content) { next.Owner = to })
}

// Release gives a name up, for anyone to claim.
func (c *Client) Release(ctx context.Context, name string, keys ...record.PrivateKey) (*Outcome, error) {
	return c.change(ctx, name, keys, func(next *record.Content) { next.Owner, next.Data = record.Owner{}, nil })
}

func (c *Client) change(ctx context.Context, name string, keys []record.PrivateKey, edit func(*record.Content)) (*Outcome, error) {
	now, err := c.Lookup(ctx, name)
	if err != nil {
		return nil, err
	}
	if now.Record == nil {
		return nil, &RefusedError{Reason: ErrNotClaimed}
	}
	next := now.Record.Next()
	edit(&next)
	if holds(now.Record, next) && c.signedBy(now.Record, keys) {
		return &Outcome{Saved: true, Certified: now.Certified()}, nil
	}
	if now.Record.Owner.IsNobody() {
		return nil, &RefusedError{Reason: ErrNotClaimed}
	}
	signed, err := next.Sign(c.verifier.ID(), now.Record, keys...)
	if err != nil {
		return nil, &RefusedError{Reason: err}
	}
	return c.Submit(ctx, signed)
}

func holds(r *record.Record, want record.Content) bool {
	return r.Owner.Equal(want.Owner) && bytes.Equal(r.Data, want.Data)
}

// signedBy reports whether one of keys signed r. A stranger is not told that somebody else's write was theirs.
func (c *Client) signedBy(r *record.Record, keys []record.PrivateKey) bool {
	message := r.Message(c.verifier.ID())
	for _, key := range keys {
		for i := range r.Shares {
			if key.Public().Verify(message, &r.Shares[i].Signature) {
				return true
			}
		}
	}
	return false
}
