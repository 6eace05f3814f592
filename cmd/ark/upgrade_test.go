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

// With -older, TestUpgrade runs the older releases themselves, and upgrades their directories where they are. It is off
// by default because those programs must be built first. Give it after a change of format, or of package custody.
// journal/upgrades.md has such runs, and how the archives are made.
var (
	olderSources = flag.String("older", "", "a `directory` that has each older release's source tree, as RELEASE, after make")
	olderSignal  = flag.String("older-signal", "", "the `signal` that stops those programs (default KILL)")
)

// A legacy is what one older release has left. Its directory has the script "live" that made the files, their archive, and the
// script that takes them over.
type legacy struct {
	dir, release string
	port         int // The roster names its operators' ports, so an archive cannot do with any other block.
}

var legacies = []legacy{
	{"upgrade", "d98578b", 9900},
	{"upgrade", "db7e27c", 9800},
	{"upgrade", "691265f4", 9700},
	{"upgrade", "95d457b7", 9600},
	{"upgrade/rescued", "691265f4", 9500},
	{"upgrade/rescued", "95d457b7", 9400},
	{"upgrade/archived", "344c211f", 9300},
}

// TestUpgrade takes over the files that older releases have left of a registry, a mirror, owners' homes, an EPP store and a sponsor's books.
func TestUpgrade(t *testing.T) {
	t.Parallel()
	for _, l := range legacies {
		t.Run(l.release+"-"+filepath.Base(l.dir), func(t *testing.T) {
			t.Parallel()
			testscript.Run(t, testscript.Params{
				Dir:   filepath.Join("testdata", l.dir),
				Setup: l.setUp,
				Cmds: map[string]func(*testscript.TestScript, bool, []string){
					"exits": exits, "eventually": eventually, "inherit": inherit, "restart": restarter(),
				},
			})
		})
	}
}

func (l legacy) setUp(env *testscript.Env) error {
	testdata, err := filepath.Abs(filepath.Join("testdata", l.dir))
	if memory, err := os.MkdirTemp("/dev/shm", "ark-test-"); err == nil {
		env.Setenv("ARK_RUNTIME_DIR", memory)
		env.Defer(func() { os.RemoveAll(memory) })
	}
	env.Setenv("TESTDATA", testdata)
	env.Setenv("RELEASE", l.release)
	env.Setenv("PORT", strconv.Itoa(l.port))
	env.Setenv("HTTP", strconv.Itoa(l.port+16))
	return cmp.Or(err, awaitPorts(env, l.port))
}

// awaitPorts is reservePorts for one block, which another run of the tests may be using.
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
	if *olderSources != "" {
		source := filepath.Join(*olderSources, ts.Getenv("RELEASE"))
		live := exec.Command(filepath.Join(testdata, "live"), source, ts.Getenv("PORT"), cmp.Or(*olderSignal, "KILL"))
		live.Dir, live.Env = ts.MkAbs("."), append(os.Environ(), "ARK_RUNTIME_DIR="+ts.Getenv("ARK_RUNTIME_DIR"))
		if said, err := live.CombinedOutput(); err != nil {
			ts.Fatalf("%v\n%s", err, said)
		}
		return
	}
	archive, err := zstd.DecodeTo(nil, []byte(ts.ReadFile(filepath.Join(testdata, ts.Getenv("RELEASE")+".tar.zst"))))
	ts.Check(cmp.Or(err, os.WriteFile(ts.MkAbs("older.tar"), archive, 0o600)))
	ts.Check(ts.Exec("tar", "-xmof", "older.tar"))
	for _, party := range parties(ts) {
		data := filepath.Join(party, "data")
		guards, err := filepath.Glob(data + ".keep/*/shard-0")
		ts.Check(err)
		for _, guard := range guards {
			ts.Check(custody.Excuse(custody.Paths{Data: data, Guard: guard}, record.PublicKey{}))
		}
	}
}

// parties returns the directory of each operator.
func parties(ts *testscript.TestScript) (dirs []string) {
	configs, err := filepath.Glob(ts.MkAbs("*/operator.toml"))
	ts.Check(err)
	for _, config := range configs {
		dirs = append(dirs, filepath.Dir(config))
	}
	return dirs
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
		for _, party := range parties(ts) {
			operator := exec.Command("sh", "-c", `exec ark operator run --config "$0/operator.toml" 2>>"$0.log"`, party)
			operator.Dir, operator.Env = ts.MkAbs("."), []string{"PATH=" + ts.Getenv("PATH"), "HOME=" + ts.Getenv("HOME"), "ARK_RUNTIME_DIR=" + ts.Getenv("ARK_RUNTIME_DIR")}
			ts.Check(operator.Start())
			running = append(running, operator)
		}
	}
}
