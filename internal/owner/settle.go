package owner

import (
	"context"
	"encoding/json"
	"errors"
	"syscall"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/record"
)

// This file moves entries from state to state.

// Reported tells the Turn that the caller has stored or passed on the last Result. If the process crashes before then,
// the request's entry stays, and the next writer finds out the outcome again.
func (t *Turn) Reported() (err error) {
	switch last := t.unreported; {
	case last == nil:
	case last.isEarlier && last.result.Status == Saved:
		err = t.store.Put(last.entry.ended(Decided, last.result))
	default:
		err = t.store.Delete(t.name, last.entry.ID)
	}
	if err == nil {
		t.unreported = nil
	}
	return err
}

// Keep is like Reported, for a Result of Make whose Change has a Request. The entry stays in the Store with the
// caller's note, so the caller can later tell what became of the request without asking a server. That works even for a
// request that left no id in the history, because it lost or changed nothing.
func (t *Turn) Keep(note json.RawMessage) error {
	kept := t.unreported.entry.ended(Reported, t.unreported.result)
	kept.Note = note
	if err := t.store.Put(kept); err != nil {
		return err
	}
	t.unreported = nil
	return nil
}

// An outcome ties a Result to the entry of its request, which need not have been stored.
type outcome struct {
	entry     Entry
	result    *Result
	isEarlier bool // the entry is of an earlier run, whose caller has not been told the outcome
}

// Settle finds out the outcome of the record that an earlier run left Signed for this name. It reads the name, and
// sends the record again only if that shows no outcome. The caller must pass the Result on, and then call Reported. The
// Result is nil if there is no such entry, or if its record can never be saved. Make, Draft and Send settle by
// themselves.
func (t *Turn) Settle(ctx context.Context) (*Result, error) {
	earlier, err := t.store.Signed(t.name)
	if err != nil || earlier == nil {
		return nil, err
	}
	signed, err := record.Parse(earlier.Record)
	if err != nil {
		return nil, err
	}
	ctx, cancel := t.w.limit(ctx)
	defer cancel()
	t.settled = &outcome{entry: *earlier, isEarlier: true}
	t.w.notify(Settling, t.name, signed.Version)
	result, err := t.sendAgain(ctx, signed)
	if refused, ok := errors.AsType[*client.RefusedError](err); ok && !refused.Temporary() {
		t.w.notify(Dropped, t.name, signed.Version)
		return nil, t.store.Delete(t.name, earlier.ID)
	} else if err != nil { // Even a refusal now does not show that the earlier attempt failed.
		return nil, &UnknownError{Name: t.name, Version: signed.Version, Earlier: true, Cause: err}
	}
	if won := result.Certified.Record; !won.SameRequest(signed) && won.SameChange(&signed.Content) {
		result.Status = Duplicate
	}
	result.Old, result.ReplacesData = true, earlier.ReplacesData
	t.settled.result, t.unreported = result, t.settled
	return result, nil
}

// sendAgain sends a stored record again. It refuses the record if a fresh lookup shows that the version before it does
// not exist, since no outcome would ever come. A rescue may have lost that version, or the author of a draft may have
// invented it.
func (t *Turn) sendAgain(ctx context.Context, signed *record.Record) (*Result, error) {
	if signed.Version != 1 { // A lookup would give away the name that is being claimed.
		now, err := t.w.Registry.Lookup(ctx, signed.Name)
		if err == nil && (now.Record == nil || now.Record.Version < signed.Version-1) {
			return nil, &client.RefusedError{Reason: record.ErrWrongParent}
		}
	}
	return t.w.save(ctx, nil, signed, true)
}

// begin settles the name's Signed entry, if any, so that no such entry is replaced before its outcome is known.
func (t *Turn) begin(ctx context.Context) error {
	if t.unreported == nil {
		if _, err := t.Settle(ctx); err != nil {
			return err
		}
	}
	return t.Reported()
}

// Send saves a record that has been signed elsewhere. The record before it may be nil; otherwise it spares a lookup.
// The status is Saved if that version has the record's content and id, whichever of the owner's keys have signed it.
// It is Duplicate if only the id differs.
// For isRepeated, see client.Options.
func (t *Turn) Send(ctx context.Context, prev, signed *record.Record, isRepeated bool) (*Result, error) {
	if err := t.begin(ctx); err != nil {
		return nil, err
	}
	ctx, cancel := t.w.limit(ctx)
	defer cancel()
	entry := Entry{Name: t.name, ID: idOf(signed), State: Signed, Record: signed.Bytes()}
	if err := t.store.Put(&entry); err != nil {
		return nil, t.failed(entry.ID, signed.Version, &client.RefusedError{Reason: &StoreError{err}})
	}
	result, err := t.w.save(ctx, prev, signed, isRepeated)
	if err != nil {
		return nil, t.failed(entry.ID, signed.Version, err)
	}
	if result.Status == Lost && result.Certified.Record.SameChange(&signed.Content) {
		result.Status = Duplicate
	}
	t.unreported = &outcome{entry: entry, result: result}
	return result, nil
}

// failed returns the error for a write that got no certificate. The next writer would send a Signed entry again. So a
// refusal is reported as final only if the entry is gone, and otherwise as an UnknownError. The entry may exist even if
// storing it failed.
func (t *Turn) failed(id record.RequestID, version uint64, err error) error {
	if _, refused := errors.AsType[*client.RefusedError](err); refused && !errors.Is(err, client.ErrOutcomeUnknown) {
		stored, unread := t.store.Signed(t.name)
		if stored == nil && (unread == nil || errors.Is(unread, syscall.EISDIR)) {
			return err
		}
		undeleted := t.store.Delete(t.name, id)
		if err = errors.Join(err, undeleted); undeleted == nil {
			return err
		}
	}
	return &UnknownError{Name: t.name, Version: version, Cause: err}
}
