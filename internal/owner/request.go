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
// is to be made afresh, because no record of the request is saved or ever will be, or because it is a claim, which is safe to repeat.
func (t *Turn) resume(ctx context.Context, ch *Change) (*Result, error) {
	if ch.Request == "" {
		return nil, nil
	}
	earlier, err := t.store.read(requestFile(ch.Request))
	if err != nil {
		return nil, &UnknownError{Name: t.name, Version: ch.From + 1, Cause: err}
	} else if earlier == nil {
		return nil, nil
	}
	signed := earlier.signed
	pending, err := t.store.read(pendingFile)
	if err == nil && (pending == nil || pending.signed.Digest() != signed.Digest()) {
		if err = t.begin(ctx); err == nil {
			err = t.remember(signed, earlier.ReplacesData, "")
		}
	}
	if err != nil {
		return nil, &UnknownError{Name: t.name, Version: signed.Version, Cause: err}
	}
	result, err := t.settle(ctx, earlier, false)
	switch _, unique := record.Uniquely(ch.Keys...); {
	case err != nil:
		return nil, err
	case result == nil:
		return nil, &client.RefusedError{Reason: record.ErrWrongParent}
	case result.Status == Lost && ch.Redo && ch.From == 0:
		return nil, nil
	case ch.Verb == Claim && (result.Status != Saved || !unique): // That version may be from long ago, and the name free again.
		return nil, nil
	case result.Status == Saved:
		t.forget = func() error { return t.store.forgetAll(signed.Version) }
	}
	return result, nil
}

// ForgetRequest drops the record that is kept for a Change.Request, so that the same word begins a new request. It is for a caller
// that has stored the outcome, or has staged it in the Writer's Store. It includes Reported.
func (t *Turn) ForgetRequest(request string) error {
	if t.store.files != nil {
		if err := t.store.files.Stage(t.name, requestFile(request), nil); err != nil {
			return err
		}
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

// Unreported returns the names that Pending does, and those that have the record of a Change.Request.
func (w *Writer) Unreported() (map[string]bool, error) {
	found, err := w.Store.Scan(pendingFile, "*.request")
	names := map[string]bool{}
	for name := range found {
		names[name] = true
	}
	return names, err
}

// filesFor returns where a record is stored that is signed for a request, which may be empty.
func filesFor(request string) []string {
	if request == "" {
		return []string{pendingFile}
	}
	return []string{requestFile(request), pendingFile}
}
