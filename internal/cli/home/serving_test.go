package home_test

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/home"
	"github.com/ark-registry/ark/internal/lab/inproc"
)

func TestAServerThatCouldNotRememberTheRostersDoesNotStart(t *testing.T) {
	unmounted := filepath.Join(t.TempDir(), "home") // It reads as empty, and not even root can write there.
	if err := os.Symlink("missing", unmounted); err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		h := &home.Home{Dir: unmounted, Client: inproc.StartSimulated(t, inproc.Options{}).Client()}
		if err := h.Serving(t.Context(), func(context.Context, *client.Client) error { return nil }); exit.Of(err) != exit.Error { // which a unit retries
			t.Error("the server ends with", err)
		}
	})
}
