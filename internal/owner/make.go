package owner

import (
	"context"
	"errors"
	"slices"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/record"
)

// maxRedos bounds how often a change is made again because another writer came first. Each time, one of them has succeeded.
const maxRedos = 100

// Make carries a change out. The caller passes the Result on, and then calls Reported.
func (t *Turn) Make(ctx context.Context, ch Change) (*Result, error) {
	if result, err := t.resume(ctx, &ch); result != nil || err != nil {
		return result, err
	}
	for redos := 0; ; redos++ {
		if err := t.begin(ctx); err != nil {
			return nil, err
		}
		if redos > 0 || t.earlier != nil {
			ch.Current, ch.checked = nil, false
		}
		mayRedo := ch.Redo && ch.From == 0 && redos < maxRedos
		result, err := t.attempt(ctx, ch, mayRedo)
		if err != nil {
			return nil, err
		}
		version := result.Certified.Record.Version
		if result.Status != Lost {
			t.forget = func() error { return t.store.forgetAll(version) }
			return result, nil
		}
		if t.forget = t.store.forget; !mayRedo {
			return result, nil
		}
		t.w.notify(Redoing, t.name, version)
	}
}

// Draft returns what Make would sign, and the version that it follows, for keys that are kept elsewhere. A claim is drafted as
// version 1, with no lookup, unless it has a From or released is set.
func (t *Turn) Draft(ctx context.Context, ch Change, released bool) (next record.Content, from *record.Record, err error) {
	if err := t.begin(ctx); err != nil {
		return next, nil, err
	}
	reading, cancel := t.w.limit(ctx)
	defer cancel()
	current, err := t.newest(reading, &ch, released)
	if err != nil {
		return next, nil, err
	}
	from = current.Record
	if ch.From != 0 && from != nil && !ch.isFrom(from) {
		return next, nil, &StaleError{ch.From, from}
	}
	if err := ch.prepare(from, true); err != nil {
		return next, nil, err
	}
	next, err = ch.contentAfter(from)
	return next, from, err
}

// Check returns the error with which Make would refuse a change, and signs nothing. It is for a caller that has many changes, and has
// looked all their names up at once. The change must be no claim. Current is nil for a name that was never claimed.
//
// Make does not read the name again for a change that has passed. It signs the version after current, and so is Lost if another
// writer has come between.
func (w *Writer) Check(ctx context.Context, ch *Change, current *record.Record) error {
	ctx, cancel := w.limit(ctx)
	defer cancel()
	reader := &Turn{w: w, name: ch.Name}
	switch made, err := reader.examine(ctx, ch, current); {
	case made != nil || err != nil:
		return err
	case current.Free() && !ch.isNeedlessAt(current):
		return &client.RefusedError{Reason: client.ErrNotClaimed}
	case !ch.canSignFor(current.Owner) && (ch.Verb == Set || !ch.isNeedlessAt(current)):
		return &NotOwnerError{ch.Name, current.Owner}
	}
	ch.Current, ch.checked = &client.Result{Name: ch.Name, Record: current}, true
	return nil
}

// attempt makes a change to the newest version, once.
func (t *Turn) attempt(ctx context.Context, ch Change, mayRedo bool) (*Result, error) {
	reading, cancel := t.w.limit(ctx)
	defer cancel()
	current, err := t.newest(reading, &ch, false)
	if err != nil {
		return nil, err
	}
	from := current.Record
	if ch.OnRead != nil && from != nil {
		if err := ch.OnRead(current); err != nil {
			return nil, err
		}
	}
	if !ch.checked {
		if made, err := t.examine(reading, &ch, from); made != nil || err != nil {
			return made, err
		}
	}
	ch.mark(from)
	result, err := t.signAndSend(ctx, &ch, from)
	if err == nil && result.Status == Lost && !mayRedo && ch.isNeedlessAt(from) {
		if ch.checked { // Check was given no certificate to show.
			ch.Current, ch.checked = nil, false
			return t.attempt(ctx, ch, mayRedo)
		}
		// Nothing was signed that could have lost, and the name was as asked during the request.
		if err := t.w.Registry.Verifier().Certified(current.Certified()); err != nil { // There has been news of a rescue, or of retired keys.
			return nil, &ReadError{Name: t.name, Cause: err}
		}
		return &Result{Status: Unchanged, Certified: current.Certified(), Overtaken: true, ReplacesData: ch.ReplacesData}, nil
	}
	return result, err
}

// examine decides whether a change may follow the newest version, and completes its data. It has a Result if the change has been made.
func (t *Turn) examine(ctx context.Context, ch *Change, from *record.Record) (made *Result, err error) {
	switch {
	case from == nil:
	case ch.From == 0:
		err = t.refuseRepeat(ctx, ch, from)
	case ch.From < from.Version:
		return t.findSuccessor(ctx, *ch, from)
	case !ch.isFrom(from):
		err = &StaleError{ch.From, from}
	}
	if err != nil {
		return nil, err
	}
	return nil, ch.prepare(from, from != nil && ch.canSignFor(from.Owner))
}

// newest looks up the version that a change is made from. The result has no record for a name that was never claimed.
func (t *Turn) newest(ctx context.Context, ch *Change, released bool) (*client.Result, error) {
	if ch.Verb == Claim && ch.From == 0 && !released {
		return new(client.Result), nil // A lookup would tell the operators which name is wanted.
	}
	if ch.Current != nil && ch.Verb != Claim {
		return ch.Current, nil
	}
	current, err := t.w.Lookup(ctx, t.name)
	switch {
	case err != nil:
		return nil, &ReadError{Name: t.name, Cause: err}
	case current.Record == nil && ch.Verb == Claim && ch.From != 0:
		return nil, &client.RefusedError{Reason: client.ErrNotCertified}
	}
	return current, nil
}

// Lookup is the Registry's, but keeps a name to itself if Claimed says that it is free. That result has no record, and no proof.
func (w *Writer) Lookup(ctx context.Context, name string) (*client.Result, error) {
	if w.Claimed != nil {
		if claimed, err := w.Claimed(ctx, name); err != nil {
			return nil, err
		} else if !claimed {
			return &client.Result{Name: name}, nil
		}
	}
	return w.Registry.Lookup(ctx, name)
}

// prepare completes the data of a change to a name that has an owner, and has it approved. Nobody is asked to edit or to confirm
// what they cannot sign.
func (ch *Change) prepare(from *record.Record, canSign bool) (err error) {
	if ch.Verb == Claim || from.Free() {
		return nil
	}
	if ch.Revise != nil && canSign {
		if ch.Data, err = ch.Revise(from); err != nil {
			return err
		}
	} else if ch.Revise != nil && ch.Verb == Transfer && !ch.Always {
		ch.Data = from.Data // The transfer may have been made, so that there is nothing to do.
	} else if ch.Revise != nil {
		return &NotOwnerError{ch.Name, from.Owner}
	}
	next, err := ch.contentAfter(from)
	if err != nil || !canSign || from.SameState(&next) || ch.Approve == nil {
		return nil // There is nothing to approve. The client meets the same case, and reports it.
	}
	return ch.Approve(from, &next)
}

// signAndSend stores each record that the client signs for a change before it leaves. A claim of a released name signs two.
func (t *Turn) signAndSend(ctx context.Context, ch *Change, from *record.Record) (*Result, error) {
	ctx, cancel := t.w.limit(ctx)
	defer cancel()
	if t.earlier != nil {
		ctx = client.Repeated(ctx)
	}
	var sent []record.Digest
	version := ch.From + 1
	if from != nil {
		version = from.Version + 1
	}
	storing := client.WithBeforeSend(ctx, func(signed *record.Record) error {
		sent, version = append(sent, signed.Digest()), signed.Version
		store := func() error { return t.remember(&entry{signed: signed, ReplacesData: ch.ReplacesData}, ch.Request) }
		if ch.Hold != nil {
			return ch.Hold(ctx, store)
		}
		return store()
	})
	result, err := resultOf(ch.send(storing, t.w.Registry, from))
	switch {
	case errors.Is(err, client.ErrClaimedBefore):
		return nil, errors.Join(ErrClaimedBefore, t.store.forget())
	case errors.Is(err, record.ErrBadSignature) && len(sent) == 0:
		next := record.Content{Owner: ch.Owner}
		return nil, &NotOwnerError{ch.Name, next.Signer(from)}
	case err != nil:
		return nil, t.failed(version, ch.Request, err)
	}
	result.ReplacesData = ch.ReplacesData
	if slices.Contains(sent, result.Certified.Record.Digest()) {
		return result, nil
	}
	if result.Status == Lost {
		if next, err := ch.contentAfter(from); err != nil || !ch.mayBeMarked() || !ch.isMadeBy(result.Certified.Record, next) {
			return result, nil
		}
		result.Overtaken = len(result.Certified.Later) > 0
	}
	return t.attribute(ch, result)
}

// attribute gives a status to a record that holds a change, and that this request has not signed.
func (t *Turn) attribute(ch *Change, result *Result) (*Result, error) {
	r := result.Certified.Record
	untold, err := t.store.read(untoldFile(r.Version))
	switch {
	case untold != nil && untold.signed.Digest() == r.Digest():
		result.Status, err = Saved, t.store.markTold(r, ch.Request)
	case ch.From != 0 && r.Version > ch.From:
		result.Status = Duplicate
	default:
		result.Status = Unchanged
	}
	if err != nil {
		return nil, &UnknownError{Name: t.name, Version: r.Version, Cause: err}
	}
	return result, nil
}
