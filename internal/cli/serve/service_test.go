package serve

import (
	"context"
	"errors"
	"fmt"
	"io"
	"testing"

	"github.com/ark-registry/ark/internal/cli/config"
	"github.com/ark-registry/ark/internal/cli/home"
	"github.com/ark-registry/ark/internal/cli/shell"
)

// The units start a service again only if it has failed, and a task that fails may well cancel its own work first.
func TestAServiceEndsWellOnlyIfItWasToldToStop(t *testing.T) {
	for _, told := range []bool{false, true} {
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		a := New(&home.Home{Shell: &shell.Shell{Stdout: io.Discard, Stderr: io.Discard}})
		err := a.serve(ctx, config.Log{}, func(*service) error {
			if told {
				stop()
			}
			return fmt.Errorf("storing: %w", errors.Join(io.ErrShortWrite, context.Canceled))
		})
		if (err == nil) != told {
			t.Errorf("told to stop: %v; it ends with: %v", told, err)
		}
	}
}
