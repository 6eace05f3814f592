package cli

import (
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/ark-registry/ark/internal/cli/files"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// The help says of an unknown outcome: "run it again: it sends the same signed record, and never applies a change twice". That must
// hold if another command, such as an ACME client's, has finished the pending write in between.
func TestACommandThatAnotherHasFinishedIsNotAppliedAgain(t *testing.T) {
	var dropping atomic.Bool
	keep := func(m wire.Message) bool {
		_, isWrite := m.(*wire.Submit)
		return !isWrite || !dropping.Load()
	}
	cluster := inproc.Start(t, inproc.Options{Wrap: func(*inproc.Cluster, inproc.Server) func(transport.Conn) transport.Conn {
		return func(conn transport.Conn) transport.Conn { return &droppingConn{conn, keep} }
	}})
	t.Setenv("ARK_GENESIS", "")
	home := t.TempDir()
	if err := files.WriteJSON(files.Create, filepath.Join(home, "genesis.json"), cluster.Genesis); err != nil {
		t.Fatal(err)
	}
	ark := func(args ...string) (exit, string) {
		var output strings.Builder
		root := (&app{stdout: &output, stderr: &output, opened: map[string]record.Signer{}}).root()
		root.SetArgs(append(args, "--home", home))
		if err := root.ExecuteContext(t.Context()); err != nil {
			return exitCode(err), output.String() + err.Error()
		}
		return exitOK, output.String()
	}
	want := func(code exit, args ...string) string {
		t.Helper()
		got, output := ark(args...)
		if got != code {
			t.Fatalf("ark %s: exit code %d, want %d:\n%s", strings.Join(args, " "), got, code, output)
		}
		return output
	}
	want(exitOK, "keygen")
	for name, command := range map[string][]string{
		"reverted": {"revert", "reverted"},
		"set":      {"set", "set", "@ A 192.0.2.1"},
	} {
		want(exitOK, "claim", name, "@ A 192.0.2.1")
		want(exitOK, "add", name, "www A 192.0.2.2")
		dropping.Store(true)
		want(exitUnknown, append(command, "--timeout", "3s")...)
		dropping.Store(false)
		want(exitOK, "add", name, "_acme-challenge TXT token") // finishes version 3, and saves version 4

		code, output := ark(command...)
		if now := want(exitOK, "lookup", name); !strings.Contains(now, "version 4") {
			t.Errorf("ark %s is saved as version 3. Run again, it exits with %d, and says:\n%s", strings.Join(command, " "), code, output)
		}
	}
}

// droppingConn lets the test see, or drop, what a server receives.
type droppingConn struct {
	transport.Conn
	keep func(wire.Message) bool
}

func (c *droppingConn) Recv() (wire.Message, error) {
	for {
		if m, err := c.Conn.Recv(); err != nil || c.keep(m) {
			return m, err
		}
	}
}
