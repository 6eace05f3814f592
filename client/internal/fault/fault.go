// Package fault defines the client's errors, so that each of its parts can make them. Package client says what they mean to a caller.
package fault

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client/internal/limits"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// These are documented in package client.
var (
	ErrOutcomeUnknown = errors.New("outcome unknown")
	ErrNotClaimed     = errors.New("the name has no owner")
	ErrNotCertified   = errors.New("that version of the name is not certified")
	ErrTaken          = errors.New("the name has an owner")
	ErrReleased       = errors.New("the name has been released")
	ErrLost           = errors.New("another record holds that version")
	ErrClosed         = errors.New("the client is closed")

	ErrOverloaded    = wire.Overloaded.Err()
	ErrUnavailable   = errors.New("too few operators are available")
	ErrFutureVersion = wire.FutureVersion.Err()

	ErrNoAllowance = errors.New("the operators have used up their allowances of claims for now")
	ErrCursorLost  = errors.New("the cursor is no place in this registry's ledger")
	ErrLagging     = errors.New("not every operator can follow that revision of the rules")
	ErrNoIndex     = errors.New("no mirror with an index of keys is known")
)

// A LostError means that a write is not saved, because another record has taken its place: a rival's claim, or an edit that
// was made since the version that the write was made from. The name may have later versions. It matches ErrLost.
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

// An UnknownError means that a record was sent and no certificate came back. One operator's vote can carry a write
// through, so it may be saved even though others turned it away. It matches ErrOutcomeUnknown, and each of Reasons.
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

// Undetermined is the error for a write that was sent, and whose outcome a read then failed to establish. It keeps only
// the text of the read's refusal, or the write could be taken for refused too.
func Undetermined(what string, read error) *UnknownError {
	return &UnknownError{Reasons: []error{fmt.Errorf("%s: %v", what, read)}, RetryAfter: RetryAfter(read)}
}

func retryHint(after time.Duration) string {
	if after == 0 {
		return ""
	}
	return fmt.Sprintf("; try again in %v", after)
}

// RetryAfter returns how long to wait before repeating the request that failed with err, or 0 if no time was named.
func RetryAfter(err error) time.Duration {
	if refused, ok := errors.AsType[*RefusedError](err); ok {
		return refused.RetryAfter
	}
	if unknown, ok := errors.AsType[*UnknownError](err); ok {
		return unknown.RetryAfter
	}
	return 0
}

var (
	// RefusedClosed is for a request that comes to a Client which is closed.
	RefusedClosed = &RefusedError{Reason: ErrClosed}
	// ErrStaleAnswer can come only if more operators lie than the registry can bear.
	ErrStaleAnswer = errors.New("a fresh answer is older than a certificate")
	// UnknownRetired is for a write whose certificate had a key that turned out to have left the roster.
	UnknownRetired = &UnknownError{[]error{cert.ErrRetired}, limits.RetrySoon}
	// RefusedFull is for a request for which there is no room just now.
	RefusedFull = &RefusedError{ErrOverloaded, limits.RetrySoon}
)

// Unavailable is the refusal for a request that ran out of time, or whose caller gave up.
func Unavailable(cause error) *RefusedError {
	if cause == ErrClosed || cause == context.Canceled {
		return &RefusedError{Reason: cause}
	}
	return &RefusedError{fmt.Errorf("%w (%w)", ErrUnavailable, cause), time.Second}
}

// RetryTime returns how long a refusal asks to be left alone for, but no less than 50 ms.
func RetryTime(m *wire.Refusal) time.Duration {
	return max(time.Duration(m.RetryMS)*time.Millisecond, 50*time.Millisecond)
}

// A NotOpenError is the Reason for which a claim is refused before the roster's opening time. See AwaitOpening.
type NotOpenError struct{ OpensAt time.Time }

func (e *NotOpenError) Error() string {
	return fmt.Sprintf("the registry takes no claim before %s UTC", e.OpensAt.UTC().Format(time.DateTime))
}
