package owner

import (
	"errors"
	"fmt"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/record"
)

// A Status says how a write that has a certificate has ended.
type Status string

const (
	// Saved means that the request's own record is certified. If the request has no word, that includes the record of
	// an earlier run with no word, which asked for just the same and never learnt its outcome.
	Saved Status = "saved"
	// Unchanged means that the name was as asked during the request, without a record of its own.
	Unchanged Status = "unchanged"
	// Duplicate means that the version after Change.From makes exactly this change, but is another request's record.
	// That may have been a rival's, or an earlier request of the same caller. Of all the requests that make one change
	// to one version, only one is Saved.
	Duplicate Status = "duplicate"
	// Lost means that another record holds the version, or for a claim the name. If that record is a release, a claim can name it
	// in Change.From.
	Lost Status = "lost"
)

// A Result is the outcome of a write.
type Result struct {
	Status    Status
	Certified *cert.Certified // the record that holds the change, or else the winner's
	Loser     *record.Record  // as in client.LostError
	// Overtaken is set if the name is known to have versions after that record.
	Overtaken bool
	// Old is set if the record was signed before this request began, so that it may be far from the newest.
	Old bool
	// Earlier is set if this is the outcome of another run of the change's Request, so that this call has written nothing.
	Earlier bool
	// ReplacesData is Change.ReplacesData of the request that signed the record.
	ReplacesData bool

	isTraceless bool // another request for the very same change has come first, and this one has yet to leave its id
}

// resultOf makes a result of the client's outcome, or of its error if that has a certificate.
func resultOf(outcome *client.Outcome, err error) (*Result, error) {
	if lost, ok := errors.AsType[*client.LostError](err); ok {
		return &Result{Status: Lost, Certified: lost.Certified, Loser: lost.Loser}, nil
	}
	if err != nil {
		return nil, err
	}
	result := &Result{Status: Saved, Certified: outcome.Certified, Overtaken: len(outcome.Certified.Later) > 0}
	if outcome.Unchanged {
		result.Status = Unchanged
	} else if outcome.Duplicate {
		result.Status = Duplicate
	}
	return result, nil
}

// Besides the errors below, a write can end with a *client.RefusedError, or with an error of the caller's
// own Revise or Approve. After any error but an *UnknownError, this call has changed nothing and never will.

// An UnknownError means that the change may have been saved as some version of the name, or may yet be. It matches
// client.ErrOutcomeUnknown. To find out, make the same Change with From set to the version before. That makes the
// change once at most.
type UnknownError struct {
	Name    string
	Version uint64
	Earlier bool // it is an earlier call's record that has no outcome, and this call has signed nothing
	Cause   error
}

func (e *UnknownError) Error() string {
	return fmt.Sprintf("outcome unknown: %s version %d may be saved, or may be yet (%v)", e.Name, e.Version, e.Cause)
}

// Unwrap leaves the cause out. The cause may be one seat's refusal, which errors.As would mistake for a refusal of the
// whole write.
func (e *UnknownError) Unwrap() error { return client.ErrOutcomeUnknown }

// A ReadError means that the name, or the history that the change depends on, could not be read.
type ReadError struct {
	Name    string
	History bool
	Cause   error
}

func (e *ReadError) Error() string {
	if e.History {
		return fmt.Sprintf("the history of %s cannot be read: %v", e.Name, e.Cause)
	}
	return fmt.Sprintf("%s cannot be read: %v", e.Name, e.Cause)
}

func (e *ReadError) Unwrap() error { return e.Cause }

// A StoreError means that a signed record was not sent, because it could not be stored.
type StoreError struct{ Cause error }

func (e *StoreError) Error() string { return "the signed record cannot be stored: " + e.Cause.Error() }
func (e *StoreError) Unwrap() error { return e.Cause }

// A StaleError means that the name is not at the version which Change.From names, and that the change is not the one after it.
type StaleError struct {
	From    uint64
	Current *record.Record
}

func (e *StaleError) Error() string {
	return fmt.Sprintf("the change was made from another record (version %d) than version %d of %s", e.From, e.Current.Version, e.Current.Name)
}

// A RepeatError means that a change without From was not made, because an earlier request may have made it already. A
// caller that does want the change made again sets From to Current.
type RepeatError struct {
	Name    string
	Made    uint64 // that request's version
	Current uint64
}

func (e *RepeatError) Error() string {
	return fmt.Sprintf("version %d of %s may be this very change, and the name is at version %d", e.Made, e.Name, e.Current)
}

// An IdleError means that the name is already as a Shared transfer or release asks, and that its keys can sign for the
// name no longer. The request can then leave no id. If it were told that it had succeeded, a repetition would find no
// sign of that, and would hand the name over after it had come back.
type IdleError struct {
	Name    string
	Version uint64
}

func (e *IdleError) Error() string {
	return fmt.Sprintf("another request has left %s as you ask, at version %d", e.Name, e.Version)
}

// A NotOwnerError means that the change's keys cannot sign it. It matches record.ErrBadSignature.
type NotOwnerError struct {
	Name   string
	Signer record.Owner // who can
}

func (e *NotOwnerError) Error() string { return "these keys cannot sign for " + e.Name }
func (e *NotOwnerError) Unwrap() error { return record.ErrBadSignature }
