// Package fault defines the client's errors, so that each of its parts can make them. Package client says what they mean to a caller.
package fault

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client/failure"
	"github.com/ark-registry/ark/client/internal/limits"
	"github.com/ark-registry/ark/internal/net/wire"
)

// These are documented in package client.
var (
	ErrOutcomeUnknown = failure.ErrOutcomeUnknown
	ErrNotClaimed     = errors.New("the name has no owner")
	ErrNotCertified   = errors.New("that version of the name is not certified")
	ErrClaimedBefore  = errors.New("this claim or an older one is saved, and overtaken")
	ErrTaken          = errors.New("the name has an owner")
	ErrReleased       = failure.ErrReleased
	ErrLost           = failure.ErrLost
	ErrClosed         = failure.ErrClosed

	ErrOverloaded    = wire.Overloaded.Err()
	ErrUnavailable   = errors.New("too few operators are available")
	ErrFutureVersion = wire.FutureVersion.Err()

	ErrNoAllowance = errors.New("the operators have used up their allowances of claims for now")
	ErrCursorLost  = errors.New("the cursor is no place in this registry's ledger")
	ErrLagging     = errors.New("not every operator can follow that revision of the rules")
	ErrNoIndex     = errors.New("no mirror with an index of keys is known")
)

// The types are public, and have these names too so that the client's parts need one import for all their errors.
type (
	LostError    = failure.LostError
	RefusedError = failure.RefusedError
	UnknownError = failure.UnknownError
	NotOpenError = failure.NotOpenError
)

// Undetermined returns the error for a write that was sent, and whose outcome a later read failed to establish. It
// keeps only the text of the read's refusal. If it wrapped that, callers would take the write for refused too.
func Undetermined(what string, read error) *UnknownError {
	return &UnknownError{Reasons: []error{fmt.Errorf("%s: %v", what, read)}, RetryAfter: RetryAfter(read)}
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
	UnknownRetired = &UnknownError{Reasons: []error{cert.ErrRetired}, RetryAfter: limits.RetrySoon}
	// RefusedFull is for a request for which there is no room just now.
	RefusedFull = &RefusedError{Reason: ErrOverloaded, RetryAfter: limits.RetrySoon}
)

// Unavailable is the refusal for a request that ran out of time, or whose caller gave up.
func Unavailable(cause error) *RefusedError {
	if cause == ErrClosed || cause == context.Canceled {
		return &RefusedError{Reason: cause}
	}
	return &RefusedError{Reason: fmt.Errorf("%w (%w)", ErrUnavailable, cause), RetryAfter: time.Second}
}

// RetryTime returns how long a refusal asks to be left alone for, but no less than 50 ms.
func RetryTime(m *wire.Refusal) time.Duration {
	return max(time.Duration(m.RetryMS)*time.Millisecond, 50*time.Millisecond)
}
