// Package clitest runs ark's commands inside a test's process, against a registry that is in that process too.
package clitest

import (
	"context"
	"io"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/home"
	"github.com/ark-registry/ark/internal/cli/keyfile"
	"github.com/ark-registry/ark/internal/cli/shell"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/files"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// Elsewhere returns the same owner on another machine, whose home has nothing but the key.
func (u *User) Elsewhere() *User {
	other := &User{T: u.T, Cluster: u.Cluster, Dir: u.TempDir()}
	for _, name := range []string{"genesis.json", "owner.key"} {
		Must(0, files.Create(other.File(name), Must(os.ReadFile(u.File(name))), 0o600))
	}
	return other
}

// SetElsewhere writes the next version of shop.ark as another machine would.
func (u *User) SetElsewhere(data string) {
	c, key := u.Cluster.Client(), Must(keyfile.Read(u.File("owner.key")))
	Must(c.Set(u.Context(), Must(c.Lookup(u.Context(), "shop")).Record, []byte(data), key))
}

// Root is cli.Root. The packages of commands use this package in their own tests, and cli imports them, so this package cannot import
// cli. An external test file of each package sets Root instead.
var Root func(*home.Home) *cobra.Command

// A User has a home directory with a key, and a registry of four to run commands against.
type User struct {
	*testing.T
	Cluster     *inproc.Cluster
	Dir         string
	Opened      map[string]record.Signer    // keys that stand in for their files
	Dropping    atomic.Pointer[func() bool] // a connection that is made while this is set asks it, of each write, whether that is lost
	Withholding atomic.Pointer[func()]      // while this is set, it is called in place of answering a request for history
	Asked       sync.Map                    // the hashes of the names that any server has been asked for
}

// NewUser starts a registry for a test, which then runs in parallel with others.
func NewUser(t *testing.T) *User {
	t.Parallel()
	return NewLoneUser(t)
}

// NewLoneUser is for a test that sets the environment, and so cannot run beside others.
func NewLoneUser(t *testing.T) *User { return newUser(t, nil) }

// NewUserAtOpening is NewUser for a registry that has the rules of an opening.
func NewUserAtOpening(t *testing.T, opening roster.Opening) *User {
	t.Parallel()
	rules := roster.DefaultRules()
	rules.Opening = opening
	return newUser(t, &rules)
}

// NewUserBeforeAmendment is NewUser for a registry that has been upgraded, and does not take format 2 yet.
func NewUserBeforeAmendment(t *testing.T) *User {
	t.Parallel()
	rules := roster.DefaultRules()
	rules.Revision = roster.Revision2
	return newUser(t, &rules)
}

func newUser(t *testing.T, rules *roster.Rules) *User {
	u := &User{T: t, Dir: t.TempDir()}
	u.Cluster = inproc.Start(t, inproc.Options{Rules: rules, Wrap: func(*inproc.Cluster, inproc.Server) func(transport.Conn) transport.Conn {
		return func(conn transport.Conn) transport.Conn { return usersConn{conn, u, u.Dropping.Load()} }
	}})
	Must(0, files.WriteJSON(files.Create, u.File("genesis.json"), u.Cluster.Genesis))
	u.Want(exit.OK, "keygen")
	return u
}

// File returns the path of a file in the home directory.
func (u *User) File(name string) string { return filepath.Join(u.Dir, name) }

// Run runs a command, whose results and notes both go to output.
func (u *User) Run(ctx context.Context, output io.Writer, args ...string) error {
	a := &home.Home{Shell: &shell.Shell{Stdout: output, Stderr: output}}
	a.Opened = maps.Clone(u.Opened)
	root := Root(a)
	root.SetArgs(append(args, "--home", u.Dir, "--genesis", u.File("genesis.json")))
	return root.ExecuteContext(ctx)
}

// Ark runs a command, and returns its exit code and all that it says.
func (u *User) Ark(args ...string) (exit.Code, string) {
	var output strings.Builder
	if err := u.Run(u.Context(), &output, args...); err != nil {
		return exit.Of(err), output.String() + err.Error()
	}
	return exit.OK, output.String()
}

// Want is Ark for a command that must end with the given code.
func (u *User) Want(code exit.Code, args ...string) string {
	u.Helper()
	got, output := u.Ark(args...)
	if got != code {
		u.Fatalf("ark %s: exit code %d, want %d:\n%s", strings.Join(args, " "), got, code, output)
	}
	return output
}

// LeavePending runs a write that is lost on its way. It ends the command once the signed record has been sent, and returns all that it says.
func (u *User) LeavePending(args ...string) (said string) {
	u.Helper()
	ctx, interrupt := context.WithCancel(u.Context())
	defer interrupt()
	u.Dropping.Store(new(func() bool { interrupt(); return true }))
	defer u.Dropping.Store(nil)
	var output strings.Builder
	err := u.Run(ctx, &output, args...)
	if exit.Of(err) != exit.Unknown {
		u.Fatalf("ark %s should have had no outcome: %v\n%s", strings.Join(args, " "), err, &output)
	}
	return output.String() + err.Error()
}

// A usersConn is a server's end of a connection. Whether a write is dropped is decided when its connection is made, and
// not when the write is read, since a server may read it after its command has ended.
type usersConn struct {
	transport.Conn
	user  *User
	drops *func() bool
}

func (c usersConn) Recv() (wire.Message, error) {
	for {
		m, err := c.Conn.Recv()
		switch m := m.(type) {
		case *wire.Ask:
			for _, name := range m.Names {
				c.user.Asked.Store(name, true)
			}
		case *wire.GetHistory:
			if withhold := c.user.Withholding.Load(); withhold != nil {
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

// A TriggeredOutput calls act when a command says some text.
type TriggeredOutput struct {
	strings.Builder
	Text string
	Act  func()
}

func (o *TriggeredOutput) Write(text []byte) (int, error) {
	if strings.Contains(string(text), o.Text) {
		o.Act()
	}
	return o.Builder.Write(text)
}

// WantVersion checks the version of shop.ark.
func (u *User) WantVersion(c *client.Client, version uint64) {
	u.Helper()
	if now := Must(c.Lookup(u.Context(), "shop")).Record; now.Version != version {
		u.Errorf("the name is at version %d, and should be at %d", now.Version, version)
	}
}

// Rekey gives an operator a new key, and returns once the registry answers again. The user's home has yet to hear of it.
func (u *User) Rekey() {
	c := u.Cluster.Client()
	u.Cluster.Rekey(u.Context(), c, 1)
	for {
		if _, err := c.Lookup(u.Context(), "other"); err == nil {
			return
		}
		time.Sleep(50 * time.Millisecond)
	}
}

// Must panics if there is an error.
func Must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// WatchOnce returns what "ark watch" reports at its first look.
func (u *User) WatchOnce(name string) string {
	ctx, stop := context.WithCancel(u.Context())
	defer stop()
	output := &TriggeredOutput{Text: "watching", Act: stop}
	if err := u.Run(ctx, output, "watch", name); err != nil {
		u.Fatal(err)
	}
	return output.String()
}

// Rescued gives up all that has been written since seat 0 was stopped, and has a thief claim the name.
func (u *User) Rescued(name string) *record.Record {
	u.Cluster.Wipe(1)
	u.Cluster.Wipe(2)
	u.Cluster.Stop(3)
	u.Cluster.Rescue(0, 1, 2)
	thief := record.GenerateKey()
	for ; ; time.Sleep(100 * time.Millisecond) {
		if outcome, err := u.Cluster.Client().Claim(u.Context(), name, record.Sole(thief.Public()), nil, thief); err == nil {
			return outcome.Certified.Record
		} else if exit.Of(err) == exit.Lost {
			u.Fatal(err)
		}
	}
}

// SubmitLost runs the commands that "ark renew" prints for the writes that a rescue has lost.
func (u *User) SubmitLost() {
	u.Helper()
	for line := range strings.Lines(u.Want(exit.Lost, "renew")) {
		if _, path, isCommand := strings.Cut(line, ": ark submit "); isCommand {
			u.Want(exit.OK, "submit", strings.Trim(path, "'\n"))
		}
	}
}
