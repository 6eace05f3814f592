package main

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"
)

func TestMain(m *testing.M) { testscript.Main(m, map[string]func(){"ark": main}) }

// TestScripts runs testdata/*.txtar against real processes.
func TestScripts(t *testing.T) { runScripts(t, "testdata") }

// runScripts gives each script a home, the repository as $REPO, and ports of its own: $PORT and the 89 after it, $HTTP and $DNS.
// To empty its $ARK_RUNTIME_DIR is to reboot its machines.
func runScripts(t *testing.T, dir string) {
	repo, err := filepath.Abs("../..")
	if err != nil {
		t.Fatal(err)
	}
	testscript.Run(t, testscript.Params{
		Dir: dir,
		Setup: func(env *testscript.Env) error {
			port, release, err := reservePorts()
			env.Defer(release)
			if memory, err := os.MkdirTemp("/dev/shm", "ark-test-"); err == nil {
				env.Setenv("ARK_RUNTIME_DIR", memory)
				env.Defer(func() { os.RemoveAll(memory) })
			}
			env.Setenv("HOME", filepath.Join(env.WorkDir, "home"))
			env.Setenv("REPO", repo)
			env.Setenv("PORT", strconv.Itoa(port))
			env.Setenv("ADMIN", strconv.Itoa(port+1)) // of the first operator of "ark dev"
			env.Setenv("MIRROR_ADMIN", strconv.Itoa(port+27))
			env.Setenv("DNS_ADMIN", strconv.Itoa(port+29))
			env.Setenv("HTTP", strconv.Itoa(port+90))
			env.Setenv("DNS", strconv.Itoa(port+91))
			return err
		},
		Cmds: map[string]func(*testscript.TestScript, bool, []string){"exits": exits, "eventually": eventually, "get": get, "dashboard": dashboard},
	})
}

// Blocks of ports come from below the range that the kernel hands out, and below arklab's.
const blockSize, firstPort, lastPort = 100, 10_000, 13_000

// reservePorts returns the first of a block. Listening on its last port until it is released keeps other tests out of it, in
// this process and in any other.
func reservePorts() (first int, release func(), _ error) {
	listen := func(port int) (net.Listener, error) { return net.Listen("tcp", fmt.Sprint("127.0.0.1:", port)) }
search:
	for first := firstPort; first < lastPort; first += blockSize {
		guard, err := listen(first + blockSize - 1)
		if err != nil {
			continue
		}
		for port := first; port < first+blockSize-1; port++ {
			probe, err := listen(port)
			if err != nil {
				guard.Close()
				continue search
			}
			probe.Close()
		}
		return first, func() { guard.Close() }, nil
	}
	return 0, func() {}, errors.New("no block of ports is free")
}

// exits CODE COMMAND... runs a command that must end with that exit code.
func exits(ts *testscript.TestScript, _ bool, args []string) {
	code, err := 0, ts.Exec(args[1], args[2:]...)
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		code, err = exit.ExitCode(), nil
	}
	ts.Check(err)
	if strconv.Itoa(code) != args[0] {
		ts.Fatalf("exit code %d, want %s", code, args[0])
	}
}

// eventually SHELL-COMMAND repeats a command until it succeeds. It is for what takes time by design, such as starting.
func eventually(ts *testscript.TestScript, _ bool, args []string) {
	for deadline := time.Now().Add(2 * time.Minute); ; time.Sleep(200 * time.Millisecond) {
		err := ts.Exec("bash", "-o", "pipefail", "-c", strings.Join(args, " "))
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			ts.Fatalf("never succeeded: %v", err)
		}
	}
}

// get URL prints the status code and the body.
func get(ts *testscript.TestScript, _ bool, args []string) {
	response, err := http.Get(args[0])
	ts.Check(err)
	defer response.Body.Close()
	fmt.Fprintln(ts.Stdout(), response.StatusCode)
	_, err = io.Copy(ts.Stdout(), response.Body)
	ts.Check(err)
}

// TestImports checks that ark builds without cgo, and holds none of the lab's liars.
func TestImports(t *testing.T) {
	build := exec.Command("go", "build", "-o", os.DevNull, ".")
	build.Env = append(os.Environ(), "CGO_ENABLED=0")
	if out, err := build.CombinedOutput(); err != nil {
		t.Errorf("without cgo: %v\n%s", err, out)
	}
	imports, err := exec.Command("go", "list", "-deps", ".").Output()
	if err != nil || !strings.Contains(string(imports), "/ark/internal/cli\n") {
		t.Fatalf("go list: %v\n%s", err, imports)
	}
	for path := range strings.Lines(string(imports)) {
		if strings.Contains(path, "/ark/internal/lab") {
			t.Errorf("ark imports %s", path)
		}
	}
}
