package home_test

import (
	"context"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/home"
	"github.com/ark-registry/ark/internal/cli/shell"
)

const homeOwner = 1234 // a user who is not root

// A gateway needs root for port 53, and "sudo" may leave it with the home of the user who started it.
func TestAServerThatRunsAsRootDoesNotLockTheHomesOwnerOut(t *testing.T) {
	for command, firstFile := range map[string]string{
		"dns":                              "dnssec.key",
		"updates shop --tsig tsig.conf":    "updates",
		"zone serve --secondary 127.0.0.1": "zone",
		"mirror --http=":                   "mirror",
	} {
		t.Run(strings.Fields(command)[0], func(t *testing.T) {
			u := clitest.NewUser(t)
			clitest.Must(0, os.WriteFile(u.File("tsig.conf"), []byte(`key "web" { algorithm hmac-sha256; secret "`+strings.Repeat("A", 44)+`"; }; grant web name shop.ark A;`), 0o600))
			giveHomeAway(u)
			args := strings.Fields(strings.Replace(command, "tsig.conf", u.File("tsig.conf"), 1) + " --listen 127.0.0.1:0")

			ctx, stop := context.WithCancel(t.Context())
			var server sync.WaitGroup
			var ended error
			server.Go(func() {
				defer stop()
				ended = u.Run(ctx, io.Discard, args...)
			})
			made := func() bool { return len(clitest.Must(filepath.Glob(u.File("*/"+firstFile)))) > 0 }
			for ctx.Err() == nil && !made() {
				time.Sleep(10 * time.Millisecond)
			}
			stop()
			if server.Wait(); !made() {
				t.Fatalf("the server has stored nothing: %v", ended)
			}
			wantAsOwner(u, "claim", "shop")
		})
	}
}

func TestAChangeOfRosterThatRootHasStoredDoesNotLockTheHomesOwnerOut(t *testing.T) {
	for _, first := range []string{"root", "the owner"} {
		t.Run(first+" is the first to store anything", func(t *testing.T) {
			u := clitest.NewUser(t)
			giveHomeAway(u)
			if first == "the owner" {
				wantAsOwner(u, "claim", "earlier")
			}
			genesis := u.Cluster.Genesis
			rules := genesis.Roster.Rules
			rules.RejoinCheckpoints++
			change := clitest.Must(clitest.Must(genesis.Roster.Amend(rules)).Sign(genesis.ID(), genesis.Roster.Record, u.Cluster.OfflineKeys...))
			certified := clitest.Must(u.Cluster.Client().ChangeRoster(t.Context(), change)).Certified
			clitest.Must(0, (&home.Home{Dir: u.Dir, Shell: &shell.Shell{}}).KeepChanges([]*cert.Certified{certified}))
			wantAsOwner(u, "claim", "shop", "--timeout", "2m")
		})
	}
}

// giveHomeAway makes the home homeOwner's.
func giveHomeAway(u *clitest.User) {
	if err := os.Chown(u.Dir, homeOwner, homeOwner); err != nil {
		u.Skipf("only root can act as another user: %v", err)
	}
	clitest.Must(0, os.Chmod(filepath.Dir(u.Dir), 0o755))
	for dir := filepath.Dir(u.Dir); dir != "/"; dir = filepath.Dir(dir) {
		if clitest.Must(os.Stat(dir)).Mode()&0o001 == 0 {
			u.Skipf("other users cannot enter %s", dir)
		}
	}
	clitest.Must(0, filepath.WalkDir(u.Dir, func(path string, _ fs.DirEntry, _ error) error { return os.Chown(path, homeOwner, homeOwner) }))
}

// wantAsOwner demands that a command succeeds on a thread that has only homeOwner's access to files.
func wantAsOwner(u *clitest.User, args ...string) {
	u.Helper()
	var code exit.Code
	var output string
	var thread sync.WaitGroup
	thread.Go(func() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		clitest.Must(0, syscall.Setfsuid(homeOwner))
		defer syscall.Setfsuid(0)
		code, output = u.Ark(args...)
	})
	if thread.Wait(); code != exit.OK {
		u.Fatalf("the owner's ark %s: exit code %d:\n%s", strings.Join(args, " "), code, output)
	}
}
