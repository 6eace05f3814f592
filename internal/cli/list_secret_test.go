package cli

import (
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/ark-registry/ark/internal/cli/files"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// docs/owning.md says not to look a name up before it is claimed, or while a claim's outcome is unknown. Nor may "ark list".
func TestListDoesNotShowANameWhoseClaimHasNoPlace(t *testing.T) {
	var dropping atomic.Bool
	var asked sync.Map // the hashes of the names that any server has been asked for
	keep := func(m wire.Message) bool {
		if ask, ok := m.(*wire.Ask); ok {
			for _, name := range ask.Names {
				asked.Store(name, true)
			}
		}
		_, isWrite := m.(*wire.Submit)
		return !isWrite || !dropping.Load()
	}
	cluster := inproc.Start(t, inproc.Options{Wrap: func(*inproc.Cluster, inproc.Server) func(transport.Conn) transport.Conn {
		return func(conn transport.Conn) transport.Conn { return &overheardConn{conn, keep} }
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
	want(exitOK, "claim", "mine")

	key, draft := filepath.Join(home, "owner.key"), filepath.Join(home, "draft.json")
	want(exitOK, "claim", "drafted", "--key", key, "--propose", draft)
	dropping.Store(true) // the claim is lost on its way
	want(exitUnknown, "claim", "interrupted", "--timeout", "1s")
	dropping.Store(false)

	output := want(exitOK, "list")
	for _, name := range []string{"drafted.ark", "interrupted.ark"} {
		if _, shown := asked.Load(record.HashName(name)); shown {
			t.Errorf("ark list has shown the operators that %s is wanted, and it is still free:\n%s", name, output)
		}
	}

	want(exitOK, "submit", draft)
	want(exitOK, "claim", "interrupted")
	if output := want(exitOK, "list"); strings.Count(output, "yours") != 3 {
		t.Errorf("three names are saved, and the list is:\n%s", output)
	}
}

// overheardConn lets the test see, or drop, what a server receives.
type overheardConn struct {
	transport.Conn
	keep func(wire.Message) bool
}

func (c *overheardConn) Recv() (wire.Message, error) {
	for {
		if m, err := c.Conn.Recv(); err != nil || c.keep(m) {
			return m, err
		}
	}
}
