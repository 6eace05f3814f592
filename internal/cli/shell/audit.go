package shell

import (
	"context"
	"errors"
	"io/fs"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/server/audit"
	"github.com/ark-registry/ark/internal/store/ledger"
)

// AuditError gives the error of an audit its exit code.
func AuditError(err error) error {
	_, local := errors.AsType[*fs.PathError](err)
	switch {
	case errors.Is(err, audit.ErrUnreachable):
		return exit.Errorf(exit.Unavailable, "%w\nSee \"ark status\".", err)
	case errors.Is(err, cert.ErrRetired):
		return exit.With(exit.Retired, err)
	case errors.Is(err, ledger.ErrArchived):
		return exit.Errorf(exit.Usage, "%w. Give it with --archive", err)
	case errors.Is(err, ledger.ErrNoHistory):
		return exit.Errorf(exit.Unavailable, "%w. Let the operator run until it has them, or audit the running registry", err)
	case local || errors.Is(err, context.Canceled):
		return err
	}
	return exit.Errorf(exit.Invalid, "the audit failed: %w", err)
}

// Progress notes how far a long job is, every few seconds.
func (sh *Shell) Progress() audit.Progress {
	last := time.Now()
	return func(stage audit.Stage, done, total uint64) {
		if time.Since(last) > 2*time.Second {
			last = time.Now()
			sh.Notef("%s: %d of %d pages", stage, done, total)
		}
	}
}
