package owner

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/record"
)

// resume returns the outcome of the record that an earlier call has signed for the change's Request. The Result is nil if the change
// is to be made afresh, because no record of the request is saved or ever will be.
func (t *Turn) resume(ctx context.Context, ch *Change) (*Result, error) {
	if ch.Request == "" {
		return nil, nil
	}
	own, err := t.store.read(requestFile(ch.Request))
	if err == nil && own == nil {
		return nil, nil
	}
	if err == nil {
		err = t.begin(ctx)
	}
	if err == nil && (t.earlier == nil || t.earlier.signed.Digest() != own.signed.Digest()) { // Another writer has settled it.
		if err = t.remember(own, ""); err == nil {
			err = t.begin(ctx)
		}
	}
	if errors.Is(err, client.ErrOutcomeUnknown) {
		return nil, err
	} else if err != nil {
		return nil, &UnknownError{Name: t.name, Version: ch.From + 1, Cause: err}
	}
	result := t.earlier.result
	switch _, unique := record.Uniquely(ch.Keys...); {
	case result == nil:
		return nil, &client.RefusedError{Reason: record.ErrWrongParent}
	case result.Status == Lost && ch.Redo && ch.From == 0:
		return nil, nil
	case ch.Verb == Claim && (result.Status != Saved || own.signed.Version <= ch.From): // The name may be free again.
		return nil, nil
	case own.signed.Version == 1 && !unique && result.Overtaken: // That version may be from long ago.
		return nil, ErrClaimedBefore
	case result.Status == Saved:
		if t.forget = func() error { return t.store.forgetAll(own.signed.Version) }; own.Told {
			return t.attribute(ch, result)
		}
	}
	return result, nil
}

// ForgetRequest drops the record that is kept for a Change.Request, so that the same word begins a new request. It is for a caller
// that has stored the outcome, or has staged it in the Writer's Store. It includes Reported.
func (t *Turn) ForgetRequest(request string) error {
	if err := t.w.Store.Stage(t.name, requestFile(request), nil); err != nil {
		return err
	}
	if err := t.Reported(); err != nil {
		return err
	}
	return t.store.remove()
}

// ForgetRequestsBut drops the records of all requests but some, which are given by their names. It is for a caller that is alone in its
// Store, has stored the outcomes of all its other requests, and has yet to take a Turn.
func (w *Writer) ForgetRequestsBut(unfinished map[string]string) error {
	found, err := w.Store.Scan("*.request")
	if err != nil {
		return err
	}
	for name, files := range found {
		request, goesOn := unfinished[name]
		if !goesOn { // Otherwise the pending record may be that request's.
			files = append(files, pendingFile)
		}
		for _, file := range files {
			if file != requestFile(request) {
				err = errors.Join(err, w.Store.Stage(name, file, nil))
			}
		}
	}
	return errors.Join(err, w.Store.Commit(slices.Collect(maps.Keys(found))...))
}

// HasSigned reports whether a record may be stored for a Change.Request.
func (w *Writer) HasSigned(name, request string) bool {
	own, err := store{w.Store, name}.read(requestFile(request))
	return own != nil || err != nil
}

// filesFor returns where a record is stored that is signed for a request, which may be empty.
func filesFor(request string) []string {
	if request == "" {
		return []string{pendingFile}
	}
	return []string{requestFile(request), pendingFile}
}
