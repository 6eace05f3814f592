package cli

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
			u := newUser(t)
			must(0, os.WriteFile(u.file("tsig.conf"), []byte(`key "web" { algorithm hmac-sha256; secret "`+strings.Repeat("A", 44)+`"; }; grant web name shop.ark A;`), 0o600))
			u.giveHomeAway()
			args := strings.Fields(strings.Replace(command, "tsig.conf", u.file("tsig.conf"), 1) + " --listen 127.0.0.1:0")

			ctx, stop := context.WithCancel(t.Context())
			var server sync.WaitGroup
			var ended error
			server.Go(func() {
				defer stop()
				ended = u.run(ctx, io.Discard, args...)
			})
			made := func() bool { return len(must(filepath.Glob(u.file("*/"+firstFile)))) > 0 }
			for ctx.Err() == nil && !made() {
				time.Sleep(10 * time.Millisecond)
			}
			stop()
			if server.Wait(); !made() {
				t.Fatalf("the server has stored nothing: %v", ended)
			}
			u.wantAsOwner("claim", "shop")
		})
	}
}

func TestAChangeOfRosterThatRootHasStoredDoesNotLockTheHomesOwnerOut(t *testing.T) {
	for _, first := range []string{"root", "the owner"} {
		t.Run(first+" is the first to store anything", func(t *testing.T) {
			u := newUser(t)
			u.giveHomeAway()
			if first == "the owner" {
				u.wantAsOwner("claim", "earlier")
			}
			genesis := u.cluster.Genesis
			rules := genesis.Roster.Rules
			rules.RejoinCheckpoints++
			change := must(must(genesis.Roster.Amend(rules)).Sign(genesis.ID(), genesis.Roster.Record, u.cluster.OfflineKeys...))
			certified := must(u.cluster.Client().ChangeRoster(t.Context(), change)).Certified
			must(0, (&app{home: u.home}).keepChanges([]*cert.Certified{certified}))
			u.wantAsOwner("claim", "shop", "--timeout", "2m")
		})
	}
}

// giveHomeAway makes the home homeOwner's.
func (u *user) giveHomeAway() {
	if err := os.Chown(u.home, homeOwner, homeOwner); err != nil {
		u.Skipf("only root can act as another user: %v", err)
	}
	must(0, os.Chmod(filepath.Dir(u.home), 0o755))
	for dir := filepath.Dir(u.home); dir != "/"; dir = filepath.Dir(dir) {
		if must(os.Stat(dir)).Mode()&0o001 == 0 {
			u.Skipf("other users cannot enter %s", dir)
		}
	}
	must(0, filepath.WalkDir(u.home, func(path string, _ fs.DirEntry, _ error) error { return os.Chown(path, homeOwner, homeOwner) }))
}

// wantAsOwner demands that a command succeeds on a thread that has only homeOwner's access to files.
func (u *user) wantAsOwner(args ...string) {
	u.Helper()
	var code exit
	var output string
	var thread sync.WaitGroup
	thread.Go(func() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		must(0, syscall.Setfsuid(homeOwner))
		defer syscall.Setfsuid(0)
		code, output = u.ark(args...)
	})
	if thread.Wait(); code != exitOK {
		u.Fatalf("the owner's ark %s: exit code %d:\n%s", strings.Join(args, " "), code, output)
	}
}
