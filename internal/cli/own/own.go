// Package own has the commands that make keys, and that claim and change names, at once or through a draft. Package
// owner carries a write out, and this package adds the flags, the questions and the messages.
package own

import (
	"context"
	"time"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/cli/home"
	"github.com/ark-registry/ark/record"
)

// An App is one run of a command that writes.
type App struct {
	*home.Home
	// SaveRoster, unless it is nil, saves a change of roster in place of the client's usual call.
	SaveRoster func(*client.Client, context.Context, *record.Record) (*client.Outcome, error)

	claimAt      time.Time       // when to send the command's claim; zero for at once
	lastProgress client.Progress // the last that was shown
	hasWarned    bool            // the claim's data is being checked a second time
	others       *otherNames     // nil unless the write is one of a Batch
}

// New returns the App of a run.
func New(h *home.Home) *App { return &App{Home: h} }
