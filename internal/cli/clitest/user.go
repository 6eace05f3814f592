package cli

import (
	"context"
	"io"
	"maps"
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

// A user has a home directory with a key, and a registry of four to run commands against.
type user struct {
	*testing.T
	cluster     *inproc.Cluster
	home        string
	opened      map[string]record.Signer    // keys that stand in for their files
	dropping    atomic.Pointer[func() bool] // a connection that is made while this is set asks it, of each write, whether that is lost
	withholding atomic.Pointer[func()]      // while this is set, it is called in place of answering a request for history
	asked       sync.Map                    // the hashes of the names that any server has been asked for
}

func newUser(t *testing.T) *user {
	t.Parallel()
	return newLoneUser(t)
}

// newLoneUser is for a test that sets the environment, and so cannot run beside others.
func newLoneUser(t *testing.T) *user {
	u := &user{T: t, home: t.TempDir()}
	u.cluster = inproc.Start(t, inproc.Options{Wrap: func(*inproc.Cluster, inproc.Server) func(transport.Conn) transport.Conn {
		return func(conn transport.Conn) transport.Conn { return usersConn{conn, u, u.dropping.Load()} }
	}})
	must(0, files.WriteJSON(files.Create, u.file("genesis.json"), u.cluster.Genesis))
	u.want(exitOK, "keygen")
	return u
}

func (u *user) file(name string) string { return filepath.Join(u.home, name) }

func (u *user) run(ctx context.Context, output io.Writer, args ...string) error {
	a := &app{stdout: output, stderr: output, opened: map[string]record.Signer{}}
	maps.Copy(a.opened, u.opened)
	root := a.root()
	root.SetArgs(append(args, "--home", u.home, "--genesis", u.file("genesis.json")))
	return root.ExecuteContext(ctx)
}

// ark runs a command, and returns its exit code and all that it says.
func (u *user) ark(args ...string) (exit, string) {
	var output strings.Builder
	if err := u.run(u.Context(), &output, args...); err != nil {
		return exitCode(err), output.String() + err.Error()
	}
	return exitOK, output.String()
}

func (u *user) want(code exit, args ...string) string {
	u.Helper()
	got, output := u.ark(args...)
	if got != code {
		u.Fatalf("ark %s: exit code %d, want %d:\n%s", strings.Join(args, " "), got, code, output)
	}
	return output
}

// leavePending runs a write that is lost on its way. It ends the command once the signed record has been sent, and returns all that it says.
func (u *user) leavePending(args ...string) (said string) {
	u.Helper()
	ctx, interrupt := context.WithCancel(u.Context())
	defer interrupt()
	u.dropping.Store(new(func() bool { interrupt(); return true }))
	defer u.dropping.Store(nil)
	var output strings.Builder
	err := u.run(ctx, &output, args...)
	if exitCode(err) != exitUnknown {
		u.Fatalf("ark %s should have had no outcome: %v\n%s", strings.Join(args, " "), err, &output)
	}
	return output.String() + err.Error()
}

// A usersConn is a server's end of a connection. A server may read a write after its command has ended, so what becomes of the
// write is settled by the connection that brought it, and not by the command that is running then.
type usersConn struct {
	transport.Conn
	user  *user
	drops *func() bool
}

func (c usersConn) Recv() (wire.Message, error) {
	for {
		m, err := c.Conn.Recv()
		switch m := m.(type) {
		case *wire.Ask:
			for _, name := range m.Names {
				c.user.asked.Store(name, true)
			}
		case *wire.GetHistory:
			if withhold := c.user.withholding.Load(); withhold != nil {
				(*withhold)()
				continue
			}
		case *wire.Submit:
			if c.drops != nil && (*c.drops)() {
				continue
			}
		}
		return m, err
	}
}

// A triggeredOutput calls act when a command says some text.
type triggeredOutput struct {
	strings.Builder
	text string
	act  func()
}

func (o *triggeredOutput) Write(text []byte) (int, error) {
	if strings.Contains(string(text), o.text) {
		o.act()
	}
	return o.Builder.Write(text)
}
