package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/cli/files"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/members"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// An exit is an exit code. Scripts depend on the numbers.
type exit int

const (
	exitOK exit = iota
	exitError
	exitUsage
	exitLost
	exitNoOwner
	exitRefused
	exitUnavailable
	exitUnknown
	exitInvalid
	exitRetired
	exitShort
	exitDuplicate
	exitSuperseded
)

var exits = [...]struct{ kind, meaning string }{
	exitOK:          {"ok", "done"},
	exitError:       {"error", "a local problem, such as a file that cannot be read"},
	exitUsage:       {"usage", "a bad command line, name, record or configuration"},
	exitLost:        {"lost", "another record holds that name, or it has changed since the version that was edited"},
	exitNoOwner:     {"no-owner", "the name is proven to have no owner"},
	exitRefused:     {"refused", "the write is not allowed, such as for lack of the owner's key"},
	exitUnavailable: {"unavailable", "too few operators answered; nothing was changed"},
	exitUnknown:     {"unknown", "the write may or may not be saved; run the command again as its message says"},
	exitInvalid:     {"invalid", "something does not verify"},
	exitRetired:     {"retired", "a proof is in order, but there has been a change of roster or a rescue since it was signed; see \"ark renew\""},
	exitShort:       {"short", "the machine or its links cannot carry the roster's rates; see \"ark operator check\""},
	exitDuplicate:   {"duplicate", "the change is saved as the version after --from, but by another run than this one"},
	exitSuperseded:  {"superseded", "a certificate or saved lookup is in order, but the name has changed owner since"},
}

func exitHelp() string {
	lines := []string{"Exit codes:"}
	for code, e := range exits {
		lines = append(lines, fmt.Sprintf(" %2d  %-12s %s", code, e.kind, e.meaning))
	}
	return strings.Join(lines, "\n")
}

// A failure is an error with its exit code.
type failure struct {
	error
	code exit
}

func (f failure) Unwrap() error { return f.error }

func fail(code exit, format string, args ...any) error {
	return failure{fmt.Errorf(format, args...), code}
}

func exitCode(err error) exit {
	if f, ok := errors.AsType[failure](err); ok {
		return f.code
	}
	if _, ok := errors.AsType[*files.TooLargeError](err); ok {
		return exitUsage
	}
	switch {
	case errors.Is(err, client.ErrOutcomeUnknown):
		return exitUnknown
	case isAny(err, client.ErrUnavailable, client.ErrOverloaded, context.DeadlineExceeded):
		return exitUnavailable
	case isAny(err, cert.ErrInvalid, cert.ErrUnknownRoster):
		return exitInvalid
	case isAny(err, record.ErrBadName, record.ErrBadOwner, record.ErrBadKey, record.ErrTooLarge, roster.ErrBadRoster, disk.ErrUnknownFormat, members.ErrHalted):
		return exitUsage
	}
	return exitError
}

func isAny(err error, targets ...error) bool {
	for _, target := range targets {
		if errors.Is(err, target) {
			return true
		}
	}
	return false
}
