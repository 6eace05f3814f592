package owner

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/record"
)

// A caller that has no word may die after its entry is gone, or retry from another machine. Its retry has a new id, so
// the history cannot show that it is one. It can only show that somebody has made the same change.

// findSuccessor ends a request whose From names an older version than current. Its change can only be the version after that one.
func (t *Turn) findSuccessor(ctx context.Context, ch Change, current *record.Record) (*Result, error) {
	unknown := func(cause error) error { return &UnknownError{Name: t.name, Version: ch.From + 1, Cause: cause} }
	certified, err := t.certificate(ctx, ch.From)
	if err != nil || len(certified.Later) == 0 { // A rescue may have given the later versions up since they were looked up.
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
	case !ch.canSignFor(next.Signer(base)): // A stranger is not told that somebody else's write could be theirs.
		return nil, &NotOwnerError{ch.Name, next.Signer(base)}
	}
	return t.attribute(&ch, ch.oldResult(Duplicate, &successor))
}

// refuseRepeat stops a change without From that would do harm if it were made twice, unless the history shows that it has not been
// made once. A blind retry of a transfer or a release would otherwise give away a name that has come back.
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
		break // Nothing has happened since, so there is nothing to do.
	}
	return nil
}

// history returns a name's versions. It asks no server if the caller has kept them all, since each one's successor has its digest.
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
	case ch.Revise != nil: // The data that it would have made then is not known.
		return after.Owner.Equal(ch.Owner) && !before.Owner.Equal(ch.Owner)
	}
	next, err := ch.contentAfter(before)
	return err == nil && after.SameChange(&next)
}
