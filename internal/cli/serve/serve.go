// Package serve has the commands that start an operator, a mirror or a gateway, and those that prepare and check what such a server needs.
package serve

import "github.com/ark-registry/ark/internal/cli/home"

// An App is one run of a command that starts or prepares a server.
type App struct {
	*home.Home
}

// New returns the App of a run.
func New(h *home.Home) *App { return &App{Home: h} }
