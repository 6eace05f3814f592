// Package govern has the commands that found a registry, change its roster and rescue it. A change of roster is drafted, signed and sent
// like any other write, so this package builds on own. A rescue works on an operator's directory, so it builds on serve too.
package govern

import (
	"github.com/ark-registry/ark/internal/cli/home"
	"github.com/ark-registry/ark/internal/cli/own"
	"github.com/ark-registry/ark/internal/cli/serve"
)

// An App is one run of a command that governs a registry.
type App struct {
	*home.Home
	own   *own.App
	serve *serve.App
}

// New returns the App of a run.
func New(h *home.Home) *App { return &App{Home: h, own: own.New(h), serve: serve.New(h)} }
