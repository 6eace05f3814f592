package write

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/ark-registry/ark/client/internal/fault"
	"github.com/ark-registry/ark/internal/zonetext"
	"github.com/ark-registry/ark/record"
)

// SignAndSave signs the version after from, and saves it.
func (wr *Writer) SignAndSave(
	ctx context.Context, from *record.Record, next record.Content, keys ...record.Signer,
) (*Outcome, error) {
	if !follows(&next, from) {
		return nil, &fault.RefusedError{Reason: record.ErrWrongParent}
	}
	if from == nil {
		return wr.claimAny(ctx, next, keys)
	}
	if earlier, err := wr.earlierRun(ctx, from, &next, keys); earlier != nil || err != nil {
		return earlier, err
	}
	signed, err := wr.sign(ctx, next, from, keys)
	if err != nil {
		return nil, err
	}
	return wr.saveOwn(ctx, from, signed)
}

// Set replaces a name's data.
func (wr *Writer) Set(ctx context.Context, from *record.Record, data []byte, keys ...record.Signer) (*Outcome, error) {
	next, err := DraftSet(from, data)
	if err != nil {
		return nil, err
	}
	if err := zonetext.CheckAddresses(from.Name, from.Data, data); err != nil {
		return nil, &fault.RefusedError{Reason: err}
	}
	return wr.edit(ctx, next, from, keys)
}

// Transfer hands a name, with the data that it has in from, to a new owner.
func (wr *Writer) Transfer(ctx context.Context, from *record.Record, to record.Owner, keys ...record.Signer) (*Outcome, error) {
	next, err := DraftTransfer(from, to)
	if err != nil {
		return nil, err
	}
	return wr.edit(ctx, next, from, keys)
}

// Release gives a name up, for anyone to claim.
func (wr *Writer) Release(ctx context.Context, from *record.Record, keys ...record.Signer) (*Outcome, error) {
	if from.Released() && wr.signedBy(from, keys) {
		return wr.confirm(ctx, from)
	}
	next, err := DraftRelease(from)
	if err != nil {
		return nil, err
	}
	return wr.edit(ctx, next, from, keys)
}

// DraftClaim returns what Claim would sign, given the name's newest record or nil.
func DraftClaim(name string, from *record.Record, owner record.Owner, data []byte) (record.Content, error) {
	name, err := record.Canonical(name)
	if err != nil {
		return record.Content{}, &fault.RefusedError{Reason: err}
	}
	if err := owner.CheckKeys(); err != nil {
		return record.Content{}, &fault.RefusedError{Reason: err}
	}
	next := record.Content{Name: name, Version: 1}
	if from != nil {
		next = from.Next()
	}
	switch {
	case next.Name != name:
		return record.Content{}, &fault.RefusedError{Reason: record.ErrWrongParent}
	case from.Held():
		return record.Content{}, &fault.RefusedError{Reason: fault.ErrTaken}
	}
	next.Owner, next.Data = owner, data
	return next, nil
}

// DraftSet returns what Set would sign.
func DraftSet(from *record.Record, data []byte) (record.Content, error) {
	next, err := successor(from)
	next.Data = data
	return next, err
}

// DraftTransfer returns what Transfer would sign.
func DraftTransfer(from *record.Record, to record.Owner) (record.Content, error) {
	if to.IsNobody() {
		return record.Content{}, &fault.RefusedError{Reason: fmt.Errorf("%w: a transfer needs a new owner", record.ErrBadOwner)}
	}
	if err := to.CheckKeys(); err != nil {
		return record.Content{}, &fault.RefusedError{Reason: err}
	}
	next, err := successor(from)
	next.Give(to)
	return next, err
}

// DraftRelease returns what Release would sign.
func DraftRelease(from *record.Record) (record.Content, error) {
	next, err := successor(from)
	next.Give(record.Owner{})
	return next, err
}

// successor starts the version after from, for an edit. It fails unless the name has an owner.
func successor(from *record.Record) (record.Content, error) {
	if from.Free() {
		return record.Content{}, &fault.RefusedError{Reason: fault.ErrNotClaimed}
	}
	return from.Next(), nil
}

func (wr *Writer) edit(ctx context.Context, next record.Content, from *record.Record, keys []record.Signer) (*Outcome, error) {
	isNeedless := from.Owner.Equal(next.Owner) && bytes.Equal(from.Data, next.Data)
	// The edit changes nothing, so it succeeds with no write, but only for the owner or the last signer. A stranger
	// must not be told that somebody else's write was theirs, and goes on to be refused for its signature.
	if isNeedless && (hasSay(from.Owner, keys) || wr.signedBy(from, keys)) {
		return wr.confirm(ctx, from)
	}
	return wr.SignAndSave(ctx, from, next, keys...)
}

// confirm ends an edit that changes nothing. The edit holds only if from is still the name's newest version.
func (wr *Writer) confirm(ctx context.Context, from *record.Record) (*Outcome, error) {
	if err := from.Intact(); err != nil { // The caller has made its edit in from itself, so it only seems to change nothing.
		return nil, &fault.RefusedError{Reason: err}
	}
	now, err := wr.reader.Lookup(ctx, from.Name)
	switch {
	case err != nil:
		return nil, err
	case now.Record == nil || now.Record.Version < from.Version:
		return nil, &fault.RefusedError{Reason: record.ErrWrongParent}
	case now.Record.Digest() != from.Digest():
		return nil, &fault.LostError{Certified: now.Certified()}
	}
	return &Outcome{Certified: now.Certified(), Unchanged: true}, nil
}

// hasSay reports whether one of keys is one of the owner's.
func hasSay(owner record.Owner, keys []record.Signer) bool {
	return slices.ContainsFunc(keys, func(key record.Signer) bool { return slices.Contains(owner.Keys, key.Public()) })
}

// signedBy reports whether one of keys signed r.
func (wr *Writer) signedBy(r *record.Record, keys []record.Signer) bool {
	return r.SignedBy(wr.Verifier.ID(), record.PublicKeys(keys))
}
