package owner

import (
	"bytes"
	"cmp"
	"context"
	"errors"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/rerun"
	"github.com/ark-registry/ark/record"
)

// This file decides whether a change has been made before. A caller may die after its entry is gone, or retry from
// another machine, so only the name's history can say.

// hasRun returns the outcome of an earlier run of the change. It returns nil and no error only if there has been no
// such run, or if to repeat it would change nothing. If it cannot tell, the error is a *RepeatError, or says that the
// history cannot be read.
func (t *Turn) hasRun(ctx context.Context, ch *Change, current *record.Record) (*Result, error) {
	if ch.From != 0 && ch.From < current.Version {
		return t.findSuccessor(ctx, *ch, current)
	} else if ch.From != 0 {
		return nil, nil
	}
	request := ch.asRequest()
	if !ch.mayRepeat() {
		request.ID = record.RequestID{}
	}
	var err error
	if request.Unmarked, err = t.unmarkedRuns(ctx, ch, current); err != nil {
		return nil, &ReadError{Name: t.name, History: true, Cause: err}
	}
	answer, r, err := request.HasRun(current, func(later *record.Record) ([]*record.Record, error) {
		return t.older(ctx, ch, later)
	})
	switch {
	case answer == rerun.No:
		return nil, nil
	case answer == rerun.Yes:
		return t.outcomeOf(ctx, ch, r)
	case err != nil && ch.mayRepeat():
		return nil, &UnknownError{Name: t.name, Version: current.Version, Earlier: true, Cause: err}
	case err != nil:
		return nil, &ReadError{Name: t.name, History: true, Cause: err}
	case !ch.isHeldBy(current):
	// Keys with no say over the name would go on to a refusal, which says that nothing has changed.
	case ch.canSignFor(current.Owner), r.Version == current.Version && ch.Verb != Set && t.hasSay(ch, current):
		ch.isTraced = true // That version will stop a repetition too.
		return nil, nil
	}
	return nil, &RepeatError{Name: t.name, Made: r.Version, Current: current.Version}
}

// asRequest returns what package rerun needs to know the change's record by its id.
func (ch *Change) asRequest() *rerun.Request {
	request := &rerun.Request{Keys: record.PublicKeys(ch.Keys)}
	if ch.Request != "" {
		request.ID = ch.id
	}
	if ch.Verb == Release {
		request.Gives = new(record.Owner)
	} else if ch.Verb != Set {
		request.Gives = &ch.Owner
	}
	return request
}

// unmarkedRuns returns rerun.Request.Unmarked for a change with no From.
//
// Unless a change is Shared, its caller cannot tie a retry to the first run, which then has another id. The history can
// only show that somebody has made the same change. That stops a change which would do harm if it were made twice.
func (t *Turn) unmarkedRuns(
	ctx context.Context, ch *Change, current *record.Record,
) (func(before, r *record.Record) bool, error) {
	isHarmless := ch.Verb == Claim || ch.Verb == Set && (ch.Resembles == nil || !ch.canSignFor(current.Owner))
	switch {
	case ch.Shared && ch.MayLackID:
		return ch.couldHaveMadeInFormat1, nil
	case ch.Shared || isHarmless || ch.Confirmed || current.Version == 1:
		return nil, nil
	case ch.isHeldBy(current) && ch.canSignFor(current.Owner):
		return nil, nil
	case ch.Verb != Set:
		return ch.couldHaveMade, nil
	}
	ctx, cancel := t.w.limit(ctx)
	defer cancel()
	history, err := patiently(ctx, func() ([]*record.Record, error) { return t.w.Registry.History(ctx, t.name) })
	if err == nil && uint64(len(history)) < current.Version { // There has been a rescue since current was read.
		err = client.ErrNotCertified
	}
	if err != nil {
		return nil, err
	}
	ch.Kept = func(version uint64) *record.Record { return history[version-1] }
	return func(before, r *record.Record) bool {
		return ch.couldHaveMade(before, r) && ch.Resembles(history[:r.Version])
	}, nil
}

// couldHaveMade reports whether an earlier request for the change, with the same keys, could have signed the version r.
func (ch *Change) couldHaveMade(before, r *record.Record) bool {
	switch {
	case before == nil || !ch.canSignFor(before.Owner) || r.SameState(&before.Content):
		return false
	case ch.Verb == Set:
		return r.Owner.Equal(before.Owner)
	case ch.Revise != nil: // What Revise would have returned then is not known, so compare only the owners.
		return r.Owner.Equal(ch.Owner) && !before.Owner.Equal(ch.Owner)
	}
	next, err := ch.contentAfter(before)
	return err == nil && r.SameChange(&next)
}

// couldHaveMadeInFormat1 reports whether a run from before records had ids could have signed the version r, or found
// nothing to do there, with any keys.
func (ch *Change) couldHaveMadeInFormat1(before, r *record.Record) bool {
	hasChangedHands := before.Held() && !before.Owner.Equal(r.Owner)
	return r.Format == record.Format1 && ch.isHeldBy(r) && (ch.Verb == Claim || ch.Verb == Set || hasChangedHands)
}

// isHeldBy reports whether a version is known to be as the change asks, without running Revise.
func (ch *Change) isHeldBy(r *record.Record) bool {
	hasOwner, hasData := r.Owner.Equal(ch.Owner), ch.Revise == nil && bytes.Equal(r.Data, ch.Data)
	if ch.Verb == Release {
		return r.Released()
	}
	return r.Held() && (hasOwner || ch.Verb == Set) && (hasData || ch.Verb == Transfer)
}

// older returns some of the versions before a record, newest first. Each page has the time limit to itself, so that a
// name's age never decides whether it can be written to.
func (t *Turn) older(ctx context.Context, ch *Change, later *record.Record) ([]*record.Record, error) {
	if kept := ch.kept(later.Version-1, later.Prev); kept != nil {
		return []*record.Record{kept}, nil
	}
	ctx, cancel := t.w.limit(ctx)
	defer cancel()
	return patiently(ctx, func() ([]*record.Record, error) {
		return t.w.Registry.Versions(ctx, t.name, later.Version-1, later.Prev)
	})
}

// outcomeOf returns the Result for the record of an earlier run.
func (t *Turn) outcomeOf(ctx context.Context, ch *Change, own *record.Record) (*Result, error) {
	certified, err := t.certificate(ctx, own.Version)
	if err == nil && certified.Record.Digest() != own.Digest() { // There has been a rescue since it was read.
		err = client.ErrNotCertified
	}
	if err != nil {
		return nil, &UnknownError{Name: t.name, Version: own.Version, Cause: err}
	}
	return ch.oldResult(Saved, certified), nil
}

// findSuccessor returns the outcome of a request whose From is older than the current version. If the change has been
// made, it can only be the version right after From, so findSuccessor compares that one with it.
func (t *Turn) findSuccessor(ctx context.Context, ch Change, current *record.Record) (*Result, error) {
	unknown := func(cause error) error { return &UnknownError{Name: t.name, Version: ch.From + 1, Cause: cause} }
	certified, err := t.certificate(ctx, ch.From)
	if err != nil || len(certified.Later) == 0 { // A rescue may have dropped the later versions since the lookup.
		return nil, unknown(cmp.Or(err, client.ErrNotCertified))
	}
	base, successor := certified.Record, *certified
	successor.Record, successor.Later = certified.Later[0], certified.Later[1:]

	if ch.asRequest().Made(base, successor.Record) {
		return ch.oldResult(Saved, &successor), nil
	}
	stale := &StaleError{ch.From, current}
	if !ch.isFrom(base) || ch.Recognises != nil && !ch.Recognises(base, successor.Record.Data) {
		return nil, stale
	} else if ch.Recognises != nil {
		ch.Data = successor.Record.Data
	} else if ch.Revise != nil && base.Held() {
		if ch.Data, err = ch.Revise(base); errors.Is(err, ErrInapplicable) {
			return nil, stale
		} else if err != nil {
			return nil, unknown(err)
		}
	}
	next, err := ch.contentAfter(base)
	switch {
	case err != nil || !successor.Record.SameChange(&next):
		return nil, stale
	case ch.canSignFor(next.Signer(base)):
		return t.attribute(&ch, ch.oldResult(Duplicate, &successor))
	case ch.Request != "" && successor.Record.Request == ch.id: // The keys may have been changed since.
		return nil, &RepeatError{Name: t.name, Made: successor.Record.Version, Current: current.Version}
	}
	// Keys that could not have signed that version must not be told that it may be theirs.
	return nil, &NotOwnerError{ch.Name, next.Signer(base)}
}

func (t *Turn) certificate(ctx context.Context, version uint64) (*cert.Certified, error) {
	ctx, cancel := t.w.limit(ctx)
	defer cancel()
	return patiently(ctx, func() (*cert.Certified, error) { return t.w.Registry.Certificate(ctx, t.name, version) })
}

// oldResult returns the Result for a record that was signed before this call.
func (ch *Change) oldResult(status Status, c *cert.Certified) *Result {
	return &Result{
		Status: status, Certified: c, Overtaken: len(c.Later) > 0, Old: true, Earlier: ch.Request != "" && status == Saved,
		ReplacesData: ch.ReplacesData,
	}
}
