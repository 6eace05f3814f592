// Package read has the commands that look names up, and that check certificates, ledgers and the state of the operators. None of them
// changes the registry.
package read

import "github.com/ark-registry/ark/internal/cli/home"

// An App is one run of a command that reads or checks.
type App struct {
	*home.Home

	post courier // of "ark watch"
}

// New returns the App of a run.
func New(h *home.Home) *App { return &App{Home: h} }
