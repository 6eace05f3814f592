package main

import (
	"cmp"
	"flag"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/rogpeppe/go-internal/testscript"

	"github.com/ark-registry/ark/internal/store/custody"
	"github.com/ark-registry/ark/record"
)

// With -older, TestUpgrade runs the older releases themselves, and upgrades their directories where they are. It is off because those programs
// must be built first. Give it after a change of format, or of package custody. journal/upgrades.md has such runs, and how the archives are made.
var (
	olderPrograms = flag.String("older", "", "a `directory` that has each older release's program, as ark-RELEASE")
	olderSignal   = flag.String("older-signal", "", "the `signal` that stops those programs (default KILL)")
)

// The last party has replaced party 1.
const firstParty, lastParty = 2, 14

// TestUpgrade takes over the files that older releases have left of a registry, a mirror and an owner's home.
func TestUpgrade(t *testing.T) {
	t.Parallel()
	// Each roster names its operators' ports, so an archive cannot do with any other block.
	for release, port := range map[string]int{"db7e27c": 9800, "d98578b": 9900} {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			testscript.Run(t, testscript.Params{
				Dir: "testdata/upgrade",
				Setup: func(env *testscript.Env) error {
					testdata, err := filepath.Abs("testdata/upgrade")
					if *olderPrograms != "" {
						env.Setenv("OLDER", filepath.Join(*olderPrograms, "ark-"+release))
					}
					if memory, err := os.MkdirTemp("/dev/shm", "ark-test-"); err == nil {
						env.Setenv("ARK_RUNTIME_DIR", memory)
						env.Defer(func() { os.RemoveAll(memory) })
					}
					env.Setenv("SIGNAL", cmp.Or(*olderSignal, "KILL"))
					env.Setenv("TESTDATA", testdata)
					env.Setenv("RELEASE", release)
					env.Setenv("PORT", strconv.Itoa(port))
					env.Setenv("HTTP", strconv.Itoa(port+16))
					return cmp.Or(err, awaitPorts(env, port))
				},
				Cmds: map[string]func(*testscript.TestScript, bool, []string){"exits": exits, "eventually": eventually, "inherit": inherit, "restart": restarter()},
			})
		})
	}
}

// awaitPorts is freePorts for one block, which another run of the tests may be using.
func awaitPorts(env *testscript.Env, first int) error {
	for deadline := time.Now().Add(5 * time.Minute); ; time.Sleep(time.Second) {
		guard, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", first+blockSize-1))
		if err == nil {
			env.Defer(func() { guard.Close() })
		}
		if err == nil || time.Now().After(deadline) {
			return err
		}
	}
}

// inherit fills the script's directory with an older release's files. An operator would rightly take those from an archive for a backup
// that has been put back, so the signs of copying are removed from them.
func inherit(ts *testscript.TestScript, _ bool, _ []string) {
	testdata := ts.Getenv("TESTDATA")
	if older := ts.Getenv("OLDER"); older != "" {
		ts.Check(ts.Exec("bash", filepath.Join(testdata, "live"), older, ts.Getenv("PORT"), ts.Getenv("SIGNAL")))
		return
	}
	archive, err := zstd.DecodeTo(nil, []byte(ts.ReadFile(filepath.Join(testdata, ts.Getenv("RELEASE")+".tar.zst"))))
	ts.Check(cmp.Or(err, os.WriteFile(ts.MkAbs("older.tar"), archive, 0o600)))
	ts.Check(ts.Exec("tar", "-xmof", "older.tar"))
	for party := firstParty; party <= lastParty; party++ {
		data := ts.MkAbs(fmt.Sprint(party, "/data"))
		keeps, err := filepath.Glob(data + ".keep/*/shard-0")
		ts.Check(err)
		for _, keep := range keeps {
			ts.Check(custody.Excuse(custody.Paths{Data: data, Keep: keep}, record.PublicKey{}))
		}
	}
}

// restarter returns a command that kills the operators, if they are running, and starts them as this release.
func restarter() func(*testscript.TestScript, bool, []string) {
	var running []*exec.Cmd
	kill := func() {
		for _, operator := range running {
			operator.Process.Kill()
		}
		for ; len(running) > 0; running = running[1:] {
			running[0].Wait()
		}
	}
	return func(ts *testscript.TestScript, _ bool, _ []string) {
		kill()
		ts.Defer(kill)
		for party := firstParty; party <= lastParty; party++ {
			operator := exec.Command("sh", "-c", fmt.Sprintf("exec ark operator run --config %d/operator.toml 2>>%[1]d.log", party))
			operator.Dir, operator.Env = ts.MkAbs("."), []string{"PATH=" + ts.Getenv("PATH"), "HOME=" + ts.Getenv("HOME"), "ARK_RUNTIME_DIR=" + ts.Getenv("ARK_RUNTIME_DIR")}
			ts.Check(operator.Start())
			running = append(running, operator)
		}
	}
}
