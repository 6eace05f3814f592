// Package rerun says whether a request has run, from the history of its name: yes, no, or cannot tell.
//
// A writer that took "I do not recognise it" for "it never ran" would make a change twice, and so might hand over a
// name that has come back. So only No lets a writer go on, and only No lets it say that nothing has changed. The answer
// does not depend on how long the history is, or on which of an owner's keys has signed.
package rerun

import (
	"slices"

	"github.com/ark-registry/ark/record"
)

// An Answer says whether a request has run.
type Answer int

const (
	// CannotTell means that some version may be the request's work, or that the history cannot be read.
	CannotTell Answer = iota
	No
	Yes
)

// A Request is what the caller knows of the change that it is about to make.
type Request struct {
	// ID is what every run of the request gives its record. It is zero if an earlier run would have had another.
	ID record.RequestID
	// Keys are the caller's. An earlier run may have signed with others.
	Keys []record.PublicKey
	// Gives is the owner that a claim, a transfer or a release leaves the name with. It is nil for an edit.
	Gives *record.Owner
	// IsAnyChange is for a caller that has only a draft, and so cannot know what kind of change an earlier run has made.
	// A claim or a transfer that has been made looks like an edit the second time. Every record with the ID then counts.
	IsAnyChange bool
	// Unmarked reports whether a run that left no ID could have ended at the version r. The version before it is nil
	// for version 1. Unmarked is nil if every run leaves the ID.
	Unmarked func(before, r *record.Record) bool
}

// HasRun searches a name's history from its newest record backwards. older returns at least one of the versions before
// a record, newest first and proven by their hash links.
//
// With Yes, the record is the request's. With CannotTell it is the newest that may be, unless the error is older's.
func (q *Request) HasRun(
	newest *record.Record, older func(*record.Record) ([]*record.Record, error),
) (_ Answer, _ *record.Record, err error) {
	var suspect *record.Record
	var page []*record.Record
	for r, before := newest, newest; r != nil; r = before {
		// A record in format 1 has no id, and never follows one in format 2.
		if mayHaveID := !q.ID.IsZero() && r.Format != record.Format1; !mayHaveID && (q.Unmarked == nil || suspect != nil) {
			break
		}
		if before = nil; r.Version > 1 {
			if len(page) == 0 {
				if page, err = older(r); err != nil {
					return CannotTell, nil, err
				}
			}
			before, page = page[0], page[1:]
		}
		if q.Made(before, r) {
			return Yes, r, nil
		}
		// The id under other keys may be the caller's from before a change of key, or a former owner's.
		if suspect == nil && (q.fits(before, r) || q.Unmarked != nil && q.Unmarked(before, r)) {
			suspect = r
		}
	}
	if suspect != nil {
		return CannotTell, suspect, nil
	}
	return No, nil, nil
}

// Made reports whether r, which follows before, is the request's record. Anybody can copy an id or guess its word, so
// the owner that has authorised r must also have one of the caller's keys.
func (q *Request) Made(before, r *record.Record) bool {
	isCallers := func(key record.PublicKey) bool { return slices.Contains(q.Keys, key) }
	return q.fits(before, r) && slices.ContainsFunc(r.Signer(before).Keys, isCallers)
}

// fits reports whether r has the request's id, and leaves the name with the owner that the request would.
func (q *Request) fits(before, r *record.Record) bool {
	if q.ID.IsZero() || r.Request != q.ID {
		return false
	} else if q.IsAnyChange {
		return true
	} else if q.Gives != nil {
		return r.Owner.Equal(*q.Gives)
	}
	return before.Held() && r.Owner.Equal(before.Owner)
}
