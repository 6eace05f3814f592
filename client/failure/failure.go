// Package failure defines the types of a client.Client's errors. They stand apart so that each part of the client can
// make them. Programs use them under the same names in package client, which they need alone.
package failure

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/record"
)

// The errors that these types match. Package client says what each means.
var (
	ErrOutcomeUnknown = errors.New("outcome unknown")
	ErrReleased       = errors.New("the name has been released")
	ErrLost           = errors.New("another record holds that version")
	ErrClosed         = errors.New("the client is closed")
)

// A LostError means that a write is not saved, because another record has taken its place: a rival's claim, or an edit that
// was made since the version that the write was made from. The name may have later versions. It matches ErrLost,
// and ErrReleased too if the other record is a release.
type LostError struct {
	Certified *cert.Certified // the other record, with what certifies it
	// Loser is the caller's own record, if it competed for that version. If both are claims, the certificate's Lot may rank them.
	Loser *record.Record
}

func (e *LostError) Error() string {
	return fmt.Sprintf("lost: another record holds %s version %d", e.Certified.Record.Name, e.Certified.Record.Version)
}

func (e *LostError) Unwrap() error { return ErrLost }

// Is makes the error match ErrReleased if the other record is a release.
func (e *LostError) Is(target error) bool {
	return target == ErrReleased && e.Certified.Record.Released()
}

// A RefusedError means that a lookup has no answer, or that a write changed nothing and never will unless it is
// submitted again. Reason is ErrOverloaded, ErrUnavailable, ErrClosed, or what is wrong with the record, such as
// record.ErrBadSignature.
type RefusedError struct {
	Reason     error
	RetryAfter time.Duration // 0 if trying again is of no use
}

func (e *RefusedError) Error() string {
	return "refused: " + e.Reason.Error() + retryHint(e.RetryAfter)
}

func (e *RefusedError) Unwrap() error { return e.Reason }

// Temporary reports whether the refusal is for the moment only, and finds no fault with the request itself. Such a
// refusal says nothing of an earlier attempt at the same write.
func (e *RefusedError) Temporary() bool {
	return e.RetryAfter > 0 || errors.Is(e, ErrClosed) || errors.Is(e, context.Canceled) || errors.Is(e, context.DeadlineExceeded)
}

// An UnknownError means that a record was sent and no certificate came back. One operator that has received a write can
// get it certified, so the write may be saved even though others refused it. The error matches ErrOutcomeUnknown, and
// each of Reasons.
type UnknownError struct {
	Reasons    []error       // why the wait ended, and what operators said; none of it is proven
	RetryAfter time.Duration // 0 if no operator named a time
}

func (e *UnknownError) Error() string {
	reasons := make([]string, len(e.Reasons))
	for i, reason := range e.Reasons {
		reasons[i] = reason.Error()
	}
	return fmt.Sprintf("%v (%s): the record may still be saved%s", ErrOutcomeUnknown, strings.Join(reasons, "; "), retryHint(e.RetryAfter))
}

func (e *UnknownError) Unwrap() []error { return append([]error{ErrOutcomeUnknown}, e.Reasons...) }

func retryHint(after time.Duration) string {
	if after == 0 {
		return ""
	}
	return fmt.Sprintf("; try again in %v", after)
}

// A NotOpenError is the Reason for which a claim is refused before the roster's opening time. See
// client.Client.AwaitOpening.
type NotOpenError struct{ OpensAt time.Time }

func (e *NotOpenError) Error() string {
	return fmt.Sprintf("the registry takes no claim before %s UTC", e.OpensAt.UTC().Format(time.DateTime))
}
