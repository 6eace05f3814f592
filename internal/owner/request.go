package owner

import (
	"context"
	"errors"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/record"
)

// This file finds the outcome of a Change that has a Request. Two calls with the same Request make just one change,
// even from different machines: either one sees the other's record, or both race for the same version.

// recall returns the outcome that the Store knows of for the change's Request, or nil if it knows of none.
func (t *Turn) recall(ctx context.Context, ch *Change) (*Result, error) {
	if own := t.settled; own != nil && own.entry.ID == ch.id {
		if own.result != nil && own.result.Status == Saved {
			return own.result, nil
		}
		return nil, nil // That record is not saved, but another run's may be.
	}
	entry, err := t.store.Get(t.name, ch.id)
	if err != nil {
		return nil, &UnknownError{Name: t.name, Version: ch.From + 1, Cause: err}
	} else if entry == nil {
		return nil, nil
	}
	certified, err := t.certificate(ctx, entry.Version)
	switch {
	case errors.Is(err, client.ErrNotCertified) || err == nil && !entry.isOf(ch, certified.Record):
		return nil, t.store.Delete(t.name, ch.id) // A rescue has lost the record, so the request is not saved.
	case err != nil:
		return nil, &UnknownError{Name: t.name, Version: entry.Version, Cause: err}
	case entry.Status == Lost && ch.Shared && len(certified.Later) > 0: // A run elsewhere may have come later, and won.
		if own, err := t.hasRun(ctx, ch, certified.Later[len(certified.Later)-1]); own != nil || err != nil {
			return own, err
		}
	}
	result := ch.oldResult(entry.Status, certified)
	result.Earlier = true
	return result, nil
}

// isOf reports whether r is the record in the outcome of a change's entry. Release 691265f4 noted no digest.
func (e *Entry) isOf(ch *Change, r *record.Record) bool {
	return e.Digest == r.Digest() || e.Digest.IsZero() && (e.Status == Lost || ch.isHeldBy(r))
}

// Find returns the outcome of a change whose Request has been saved, and otherwise nil. It signs nothing, and reveals
// no free name to a server.
func (t *Turn) Find(ctx context.Context, ch Change) (*Result, error) {
	ch.identify()
	reading, cancel := t.w.limit(ctx)
	defer cancel()
	current, err := t.w.Lookup(reading, t.name)
	if err != nil {
		return nil, &ReadError{Name: t.name, Cause: err}
	} else if current.Record == nil {
		return nil, nil
	}
	return t.hasRun(ctx, &ch, current.Record)
}
