package serve

import (
	"io"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/ark-registry/ark/internal/cli/config"
	"github.com/ark-registry/ark/internal/cli/home"
	"github.com/ark-registry/ark/internal/cli/shell"
)

// The units have a panic end in SIGABRT, so that systemd starts the service again. That signal asks for a core dump.
func TestAServerThatCrashesDumpsNoKeys(t *testing.T) {
	err := New(&home.Home{Shell: &shell.Shell{Stderr: io.Discard}}).serve(t.Context(), config.Log{}, func(*service) error {
		dumpable, err := unix.PrctlRetInt(unix.PR_GET_DUMPABLE, 0, 0, 0, 0)
		if dumpable != 0 {
			t.Error("the system would dump its memory")
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}
