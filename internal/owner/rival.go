package owner

import (
	"context"
	"fmt"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/record"
)

// A rescue may leave out the last saved writes of a name, whose versions are then free again. Their certificates can put them back, but
// only in order, and only until another record takes one of those versions. So no record leaves a Writer while it would end such a write.

// KeptAfter returns the first record after a version of a name whose certificate the caller has, or nil if there is none.
type KeptAfter func(name string, version uint64) (*record.Record, error)

// A LeftOutError means that a record was not sent, because a rescue has left out a saved write that the record would end.
type LeftOutError struct {
	Name    string
	Version uint64 // of the saved write
}

func (e *LeftOutError) Error() string {
	return fmt.Sprintf(`a rescue has left out version %d of %s, whose certificate is in this home. Put it back with "ark renew", `+
		`first in any home that has written the versions before it. Or give it up with "ark renew --give-up %[2]s"`, e.Version, e.Name)
}

// An UnreadKeptError means that a record was not sent, because KeptAfter has failed and there has been a rescue.
type UnreadKeptError struct {
	Name  string
	Cause error
}

func (e *UnreadKeptError) Error() string {
	return fmt.Sprintf("a rescue may have left out a write of %s, and this home's certificates of that name cannot be read: %v", e.Name, e.Cause)
}

func (e *UnreadKeptError) Unwrap() error { return e.Cause }

// refuseRival returns an error unless a record can be sent without harm to a left-out write. The digest is that of a record which may have
// been sent before, and whose outcome is wanted. It is zero for a new request.
func (w *Writer) refuseRival(ctx context.Context, next *record.Content, digest record.Digest) error {
	if w.KeptAfter == nil || next.Name == record.RosterName { // A change of roster is never put back.
		return nil
	}
	kept, unread := w.KeptAfter(next.Name, next.Version-1)
	if unread == nil && (kept == nil || kept.Digest() == digest || !digest.IsZero() && kept.Prev == digest) {
		return nil
	}
	// The lookup also brings the news of a rescue. Only a certificate shows that the name is no secret.
	asked := next.Name
	if kept == nil {
		asked = record.RosterName
	}
	now, err := patiently(ctx, func() (*client.Result, error) { return w.Registry.Lookup(ctx, asked) })
	switch {
	case err != nil:
		return &ReadError{Name: next.Name, Cause: err}
	case !w.knowsOfRescue():
		return nil
	case kept == nil || now.Record == nil || now.Record.Version < next.Version:
	case digest.IsZero(): // The version is decided. But a claim is judged by the newest one, which a left-out write may follow.
		return w.refuseRival(ctx, new(now.Record.Next()), digest)
	default:
		return nil
	}
	// A write that follows another record than the registry's has been ended already, and so have those that follow it.
	for isEnded := kept != nil && kept.Version == next.Version && kept.Prev != next.Prev; isEnded; {
		ended := kept
		kept, unread = w.KeptAfter(next.Name, ended.Version)
		isEnded = kept != nil && kept.Prev == ended.Digest()
	}
	if unread != nil {
		return &UnreadKeptError{next.Name, unread}
	} else if kept != nil {
		return &LeftOutError{next.Name, kept.Version}
	}
	return nil
}

// CheckNoneLeftOut returns the error with which any change after a record that has just been read would be refused, so that nobody edits
// or confirms in vain. It is also for a request that needs no record, since that would be undone when the left-out write came back.
// The record is nil if the name has never been claimed.
func (w *Writer) CheckNoneLeftOut(ctx context.Context, name string, newest *record.Record) error {
	if !w.knowsOfRescue() {
		return nil
	}
	next := record.Content{Name: name, Version: 1}
	if newest != nil {
		next = newest.Next()
	}
	return w.refuseRival(ctx, &next, record.Digest{})
}

func (w *Writer) knowsOfRescue() bool { return w.Registry.Verifier().LastRescue() != 0 }
