package cli

import (
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/cli/files"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// A claim that is run again first sends the pending record, and then makes the claim once more. If the first step saves it, and
// the network is cut before the second, the command must not say that nothing was written.
func TestARepeatedClaimThatIsSavedIsNotReportedAsUnwritten(t *testing.T) {
	var dropping atomic.Bool
	keep := func(m wire.Message) bool {
		_, isWrite := m.(*wire.Submit)
		return !isWrite || !dropping.Load()
	}
	cluster := inproc.Start(t, inproc.Options{Wrap: func(*inproc.Cluster, inproc.Server) func(transport.Conn) transport.Conn {
		return func(conn transport.Conn) transport.Conn { return &lossyConn{conn, keep} }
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
	dropping.Store(true)
	want(exitUnknown, "claim", "shop", "--timeout", "1s")
	dropping.Store(false)

	// The operators become unreachable while the command stores the certificate.
	output := &cuttingOutput{cut: func() {
		cluster.Stop(0, 1, 2, 3)
		time.Sleep(200 * time.Millisecond)
	}}
	root := (&app{stdout: output, stderr: output, opened: map[string]record.Signer{}}).root()
	root.SetArgs([]string{"claim", "shop", "--home", home, "--timeout", "8s"})
	err := root.ExecuteContext(t.Context())
	if !strings.Contains(output.String(), "that write was saved") {
		t.Fatalf("the claim was not saved: %v\n%s", err, output)
	}
	if code := exitCode(err); err != nil && code != exitUnknown {
		t.Errorf("the claim is saved, but the exit code is %d (%s):\n%s%v", code, exits[code].meaning, output, err)
	}
}

// A cuttingOutput calls cut when the command says that the pending write is saved.
type cuttingOutput struct {
	strings.Builder
	cut func()
}

func (o *cuttingOutput) Write(text []byte) (int, error) {
	if strings.Contains(string(text), "that write was saved") {
		o.cut()
	}
	return o.Builder.Write(text)
}

// lossyConn lets the test see, or drop, what a server receives.
type lossyConn struct {
	transport.Conn
	keep func(wire.Message) bool
}

func (c *lossyConn) Recv() (wire.Message, error) {
	for {
		if m, err := c.Conn.Recv(); err != nil || c.keep(m) {
			return m, err
		}
	}
}
