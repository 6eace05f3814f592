package owner

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/record"
)

// This file guards against retries that have no Change.Request. Such a caller may die after its entry is gone, or retry
// from another machine. Its retry then has a new id, so the name's history cannot show that it is a retry. It can only
// show that somebody has made the same change.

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

	if t.isOwn(&ch, successor.Record) {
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
	case !ch.canSignFor(next.Signer(base)): // Keys that could not have signed that version must not be told that it may be theirs.
		return nil, &NotOwnerError{ch.Name, next.Signer(base)}
	}
	return t.attribute(&ch, ch.oldResult(Duplicate, &successor))
}

// refuseRepeat guards a change that has no From and would do harm if it were made twice. It returns a RepeatError if
// the history shows that the change may have been made once already. A blind retry of a transfer or a release could
// otherwise give away a name that has since come back.
func (t *Turn) refuseRepeat(ctx context.Context, ch *Change, current *record.Record) error {
	needless := ch.Verb == Release && ch.isNeedlessAt(current) || ch.Verb == Transfer && current.Held() && current.Owner.Equal(ch.Owner)
	harmless := ch.Verb == Claim || ch.Verb == Set && (ch.Resembles == nil || !ch.canSignFor(current.Owner))
	if harmless || ch.Confirmed || current.Version == 1 || needless && ch.canSignFor(current.Owner) {
		return nil
	}
	history, err := t.history(ctx, ch, current)
	if err != nil {
		return &ReadError{Name: t.name, History: true, Cause: err}
	}
	for n := len(history); n > 1; n-- {
		if !ch.couldHaveMade(history[:n]) {
			continue
		}
		if made := history[n-1].Version; !needless || made != current.Version {
			return &RepeatError{Name: t.name, Made: made, Current: max(made, current.Version)}
		}
		break // The change is the newest version, so to repeat it does nothing.
	}
	return nil
}

// history returns all of a name's versions. It asks no server if the caller has kept copies of them all. Those need no
// other proof, since each version holds the digest of the one before.
func (t *Turn) history(ctx context.Context, ch *Change, current *record.Record) ([]*record.Record, error) {
	kept := []*record.Record{current}
	for later := current; ; {
		r := ch.keptBefore(later)
		if r == nil {
			break
		}
		if kept, later = append(kept, r), r; r.Version == 1 {
			slices.Reverse(kept)
			return kept, nil
		}
	}
	return patiently(ctx, func() ([]*record.Record, error) { return t.w.Registry.History(ctx, t.name) })
}

// couldHaveMade reports whether an earlier request for the change could have signed the last version of a history.
func (ch *Change) couldHaveMade(history []*record.Record) bool {
	before, after := history[len(history)-2], history[len(history)-1]
	switch {
	case !ch.canSignFor(before.Owner) || after.SameState(&before.Content):
		return false
	case ch.Verb == Set:
		return after.Owner.Equal(before.Owner) && ch.Resembles(history)
	case ch.Revise != nil: // What Revise would have returned then is not known, so compare only the owners.
		return after.Owner.Equal(ch.Owner) && !before.Owner.Equal(ch.Owner)
	}
	next, err := ch.contentAfter(before)
	return err == nil && after.SameChange(&next)
}
