// Package exit has ark's exit codes, and finds the one that belongs to an error.
package exit

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/files"
	"github.com/ark-registry/ark/internal/store/members"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// A Code is an exit code. Scripts depend on the numbers.
type Code int

const (
	OK Code = iota
	Error
	Usage
	Lost
	NoOwner
	Refused
	Unavailable
	Unknown
	Invalid
	Retired
	Short
	Duplicate
	Superseded
	Closed
	Rationed
)

var exits = [...]struct{ kind, meaning string }{
	OK:          {"ok", "done"},
	Error:       {"error", "a local problem, such as a file that cannot be read"},
	Usage:       {"usage", "a bad command line, name, record or configuration"},
	Lost:        {"lost", "another record holds that name, or it has changed since the version that was edited"},
	NoOwner:     {"no-owner", "the name is proven to have no owner"},
	Refused:     {"refused", "the write is not allowed, such as for lack of the owner's key"},
	Unavailable: {"unavailable", "too few operators answered; nothing was changed"},
	Unknown:     {"unknown", "the write may or may not be saved; run the command again as its message says"},
	Invalid:     {"invalid", "something does not verify"},
	Retired:     {"retired", "a proof is in order, but there has been a change of roster or a rescue since it was signed; see \"ark renew\""},
	Short:       {"short", "the machine or its links cannot carry the roster's rates; see \"ark operator check\""},
	Duplicate:   {"duplicate", "the change is saved as the version after --from, but by another run than this one"},
	Superseded:  {"superseded", "a certificate or saved lookup is in order, but the name has changed owner since"},
	Closed:      {"closed", "the registry has not opened for claims; nothing was sent"},
	Rationed:    {"rationed", "the operators have no allowance left for a claim; run the command again later"},
}

// Kind returns the word that stands for the code in JSON.
func (c Code) Kind() string { return exits[c].kind }

// Meaning returns what the help says of the code.
func (c Code) Meaning() string { return exits[c].meaning }

// Help lists the codes.
func Help() string {
	lines := []string{"Exit codes:"}
	for code, e := range exits {
		lines = append(lines, fmt.Sprintf(" %2d  %-12s %s", code, e.kind, e.meaning))
	}
	return strings.Join(lines, "\n")
}

// A failure is an error with its exit code.
type failure struct {
	error
	code Code
}

func (f failure) Unwrap() error { return f.error }

// With gives err an exit code.
func With(code Code, err error) error { return failure{err, code} }

// Errorf returns a new error that has an exit code.
func Errorf(code Code, format string, args ...any) error {
	return failure{fmt.Errorf(format, args...), code}
}

// Of returns the exit code of an error.
func Of(err error) Code {
	if f, ok := errors.AsType[failure](err); ok {
		return f.code
	}
	if _, ok := errors.AsType[*files.TooLargeError](err); ok {
		return Usage
	}
	switch {
	case errors.Is(err, client.ErrOutcomeUnknown):
		return Unknown
	case IsAny(err, client.ErrUnavailable, client.ErrOverloaded, context.DeadlineExceeded):
		return Unavailable
	case IsAny(err, cert.ErrInvalid, cert.ErrUnknownRoster):
		return Invalid
	case IsAny(err, record.ErrBadName, record.ErrBadOwner, record.ErrBadKey, record.ErrTooLarge, roster.ErrBadRoster, disk.ErrUnknownFormat, members.ErrHalted):
		return Usage
	}
	return Error
}

// IsExplicit reports whether With or Errorf has given err its code.
func IsExplicit(err error) bool {
	_, ok := errors.AsType[failure](err)
	return ok
}

// IsAny reports whether err is one of the targets.
func IsAny(err error, targets ...error) bool {
	for _, target := range targets {
		if errors.Is(err, target) {
			return true
		}
	}
	return false
}
