package write

import (
	"context"
	"errors"

	"github.com/ark-registry/ark/client/internal/fault"
	"github.com/ark-registry/ark/internal/zonetext"
	"github.com/ark-registry/ark/record"
)

// Complete is documented in package client.
func (wr *Writer) Complete(ctx context.Context, from *record.Record, draft record.Content) (record.Content, error) {
	if !follows(&draft, from) {
		return record.Content{}, &fault.RefusedError{Reason: record.ErrWrongParent}
	}
	if _, err := wr.newestFormat(ctx); err != nil {
		return record.Content{}, err
	}
	return wr.complete(ctx, draft, from)
}

// follows reports whether a draft is the version after from, which is nil for a first claim.
func follows(draft *record.Content, from *record.Record) bool {
	if from == nil {
		return draft.Version == 1
	}
	return draft.Name == from.Name && draft.Prev == from.Digest()
}

// newestFormat returns the registry's format of records. The Client may not have heard of the amendment that brings format 2.
func (wr *Writer) newestFormat(ctx context.Context) (_ record.Format, err error) {
	if wr.Verifier.Roster().Rules.RecordFormat() == record.Format1 {
		_, err = wr.reader.LookupPatiently(ctx, record.RosterName)
	}
	return wr.Verifier.Roster().Rules.RecordFormat(), err
}

// complete makes the version after from, in the registry's format. Wanted gives the name, the state that the name is to
// have, and perhaps a claim's Since and the request's id, which is otherwise random. References are pinned, unless the
// caller has done that already.
func (wr *Writer) complete(ctx context.Context, wanted record.Content, from *record.Record) (record.Content, error) {
	next := record.After(wanted.Name, from, wr.Verifier.Roster().Rules.RecordFormat())
	isPinned := zonetext.HasNewPins(wanted.Extensions, next.Extensions)
	next.Owner, next.Data, next.Memo, next.Extensions = wanted.Owner, wanted.Data, wanted.Memo, wanted.Extensions
	if !isPinned {
		if err := wr.pin(ctx, &next, from); err != nil {
			return record.Content{}, &fault.RefusedError{Reason: err, RetryAfter: fault.RetryAfter(err)}
		}
	}
	if from == nil && next.Format == record.Format2 {
		next.Since = wanted.Since
	}
	if next.Format == record.Format2 && !wanted.Request.IsZero() {
		next.Request = wanted.Request
	}
	return next, nil
}

// sign completes what is wanted, and signs it.
func (wr *Writer) sign(
	ctx context.Context, wanted record.Content, from *record.Record, keys []record.Signer,
) (*record.Record, error) {
	next, err := wr.complete(ctx, wanted, from)
	if err != nil {
		return nil, err
	}
	if next.Format == record.Format1 {
		keys, _ = record.Uniquely(keys...) // With no id, two requests for one change differ only if their signatures do.
	}
	signed, err := next.SignWith(wr.Verifier.ID(), from, keys...)
	if err != nil {
		return nil, &fault.RefusedError{Reason: err}
	}
	return signed, nil
}

// pin ties a record's new references to the present tenures of their names. It looks them up privately, so that a free
// name is not given away.
func (wr *Writer) pin(ctx context.Context, next *record.Content, from *record.Record) error {
	return zonetext.Pin(next, from, func(name string) (*record.Record, error) {
		found, err := wr.reader.LookupPrivately(ctx, name)
		for attempt := 0; fault.RetryAfter(err) > 0 && wr.PauseAfter(ctx, attempt, err); attempt++ {
			found, err = wr.reader.LookupPrivately(ctx, name)
		}
		if err != nil {
			return nil, err
		}
		return found.Record, nil
	})
}

// saveOwn saves a record that this call has signed. It also succeeds if another request has made the very same change,
// as an earlier call with the same arguments may have.
func (wr *Writer) saveOwn(ctx context.Context, from, signed *record.Record) (*Outcome, error) {
	outcome, err := wr.SaveAfter(ctx, from, signed)
	if lost, ok := errors.AsType[*fault.LostError](err); ok && lost.Certified.Record.SameChange(&signed.Content) {
		outcome, err = &Outcome{Certified: lost.Certified}, nil
	}
	if err == nil {
		outcome.Duplicate = !outcome.Certified.Record.SameRequest(signed)
	}
	return outcome, err
}

// A secretKey is a record.PrivateKey, or a pointer to one.
type secretKey interface {
	record.Signer
	Seed() [32]byte
}

func isSecret(key record.Signer) bool {
	_, ok := key.(secretKey)
	return ok
}
