package dnstest

import (
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
)

const isolatedVariable = "ARK_TEST_ISOLATED"

// Isolated runs a top-level test in a new process, with a network, mounts and process ids of its own. There, recipes can
// use port 53 as they are written, no query can leave the machine, and no server can outlive the test. It needs no
// privilege, but skips the test on a system that forbids user namespaces.
//
// The network has only loopback. Its addresses are 127.0.0.1 to 127.0.0.9, and 192.0.2.0/24 for stand-ins of the
// Internet's servers, since resolvers will not follow a delegation to 127.0.0.0/8.
func Isolated(t *testing.T, test func(*testing.T)) {
	ip := Need(t, "ip")
	if os.Getenv(isolatedVariable) != "" {
		setup := "link set lo up\naddress add 192.0.2.1/24 dev lo\n"
		for _, last := range "23456789" {
			setup += "address add 127.0.0." + string(last) + "/8 dev lo\n" // BIND listens only on addresses that are listed
		}
		cmd := exec.Command(ip, "-batch", "-")
		cmd.Stdin = strings.NewReader(setup)
		if output, err := cmd.CombinedOutput(); err != nil {
			t.Skipf("this system does not let a test set up its own network: %v: %s", err, output)
		}
		test(t)
		return
	}
	t.Parallel()
	document(t) // go test reuses a result unless a file has changed that this process read
	var output strings.Builder
	cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
	cmd.Env, cmd.Stdout, cmd.Stderr = append(os.Environ(), isolatedVariable+"=1"), &output, &output
	cmd.SysProcAttr = &syscall.SysProcAttr{
		Pdeathsig:   syscall.SIGKILL,
		Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWNET | syscall.CLONE_NEWNS | syscall.CLONE_NEWPID,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
	}
	if err := cmd.Start(); err != nil {
		t.Skipf("this system does not let a test have its own network: %v", err)
	}
	err := cmd.Wait()
	switch {
	case err != nil:
		t.Errorf("%v:\n%s", err, &output)
	case strings.Contains(output.String(), "--- SKIP"):
		t.Skip(&output)
	case testing.Verbose():
		t.Log(&output)
	}
}

// Cover puts a file or a directory of the test's in the place of one of the system's. It is for a test that is Isolated.
func Cover(t *testing.T, path, with string) {
	t.Helper()
	if os.Getenv(isolatedVariable) == "" {
		t.Fatalf("only an isolated test may cover %s", path)
	}
	if err := syscall.Mount(with, path, "", syscall.MS_BIND, ""); err != nil {
		t.Skipf("cannot cover %s: %v", path, err)
	}
}
