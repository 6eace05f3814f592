// Package own has the commands that make keys, and that claim and change names, at once or through a draft. Package owner carries a write
// out, and this package adds the flags, the questions and the words.
package own

import (
	"time"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/cli/home"
)

// An App is one run of a command that writes.
type App struct {
	*home.Home

	claimAt      time.Time       // when to send the command's claim; zero for at once
	lastProgress client.Progress // the last that was shown
	Handover     bool            // the write is a change of roster whose new key takes over the old key's directory
	hasWarned    bool            // the claim's data is being checked a second time
	others       *otherNames     // nil unless the write is one of a Batch
}

// New returns the App of a run.
func New(h *home.Home) *App { return &App{Home: h} }
