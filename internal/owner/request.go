package owner

import (
	"context"
	"errors"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/record"
)

// This file finds the outcome of a Change that has a Request. Two calls with the same Request make just one change,
// even from different machines: either one sees the other's record, or both race for the same version.

// maxSearched bounds the versions that are fetched in the search for an id. An owner can make a history of any length.
const maxSearched = 256

// recall returns the outcome that the Store knows of for the change's Request, or nil if it knows of none.
func (t *Turn) recall(ctx context.Context, ch *Change) (*Result, error) {
	if own := t.settled; own != nil && own.entry.ID == ch.id {
		switch result := own.result; {
		case result == nil:
			return nil, &client.RefusedError{Reason: record.ErrWrongParent}
		case result.Status == Saved:
			return result, nil
		case ch.Verb == Claim || ch.Redo && ch.From == 0: // It lost, but may be tried again: the name may be free by now, or Redo applies.
			return nil, nil
		}
		return own.result, nil
	}
	entry, err := t.store.Get(t.name, ch.id)
	if err != nil {
		return nil, &UnknownError{Name: t.name, Version: ch.From + 1, Cause: err}
	} else if entry == nil {
		return nil, nil
	}
	ctx, cancel := t.w.limit(ctx)
	defer cancel()
	certified, err := t.certificate(ctx, entry.Version)
	switch {
	case errors.Is(err, client.ErrNotCertified) || err == nil && certified.Record.Digest() != entry.Digest:
		return nil, t.store.Delete(t.name, ch.id) // A rescue has lost the record, so the request is not saved.
	case err != nil:
		return nil, &UnknownError{Name: t.name, Version: entry.Version, Cause: err}
	}
	return ch.oldResult(entry.Status, certified), nil
}

// Find returns the outcome of a change whose Request has been saved, and otherwise nil. It signs nothing, and reveals
// no free name to a server.
func (t *Turn) Find(ctx context.Context, ch Change) (*Result, error) {
	ch.identify()
	ctx, cancel := t.w.limit(ctx)
	defer cancel()
	current, err := t.w.Lookup(ctx, t.name)
	if err != nil {
		return nil, &ReadError{Name: t.name, Cause: err}
	} else if current.Record == nil {
		return nil, nil
	}
	return t.search(ctx, &ch, current.Record)
}

// search returns the outcome of the change's Request if its id is in the history up to current, and otherwise nil.
func (t *Turn) search(ctx context.Context, ch *Change, current *record.Record) (*Result, error) {
	own, err := t.findOwn(ctx, ch, current)
	if own == nil {
		return nil, err
	}
	certified, err := t.certificate(ctx, own.Version)
	if err == nil && certified.Record.Digest() != own.Digest() { // There has been a rescue since current was read.
		err = client.ErrNotCertified
	}
	if err != nil {
		return nil, &UnknownError{Name: t.name, Version: own.Version, Cause: err}
	}
	return ch.oldResult(Saved, certified), nil
}

// findOwn searches the name's history, from current backwards, for the request's record. It stops at a record in format
// 1, since those have no ids and never follow one in format 2.
func (t *Turn) findOwn(ctx context.Context, ch *Change, current *record.Record) (*record.Record, error) {
	for page, fetched := []*record.Record{current}, 0; ; {
		for _, r := range page {
			if t.isOwn(ch, r) {
				return r, nil
			}
		}
		oldest := page[len(page)-1]
		if oldest.Version == 1 || oldest.Format == record.Format1 {
			return nil, nil
		}
		if kept := ch.keptBefore(oldest); kept != nil {
			page = []*record.Record{kept}
			continue
		}
		if fetched >= maxSearched {
			return nil, &RepeatError{Name: t.name, Current: current.Version}
		}
		var err error
		page, err = patiently(ctx, func() ([]*record.Record, error) {
			return t.w.Registry.Versions(ctx, t.name, oldest.Version-1, oldest.Prev)
		})
		if err != nil {
			return nil, &UnknownError{Name: t.name, Version: current.Version, Earlier: true, Cause: err}
		}
		fetched += len(page)
	}
}

// isOwn reports whether a record is the request's. Anybody can copy an id, or guess a word, so the signature counts
// too.
func (t *Turn) isOwn(ch *Change, r *record.Record) bool {
	return ch.Request != "" && r.Request == ch.id && r.SignedBy(t.w.Registry.Verifier().ID(), record.PublicKeys(ch.Keys))
}

func (t *Turn) certificate(ctx context.Context, version uint64) (*cert.Certified, error) {
	return patiently(ctx, func() (*cert.Certified, error) { return t.w.Registry.Certificate(ctx, t.name, version) })
}

// oldResult returns the Result for a record that was signed before this call.
func (ch *Change) oldResult(status Status, c *cert.Certified) *Result {
	return &Result{Status: status, Certified: c, Overtaken: len(c.Later) > 0, Old: true, ReplacesData: ch.ReplacesData}
}
