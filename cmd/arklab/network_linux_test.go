package main

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/child"
	"github.com/ark-registry/ark/internal/lab/packets"
	"github.com/ark-registry/ark/internal/lab/report"
)

// onPackets returns a command of arklab's on a network of packets. It is a process, since it starts its own arguments again.
func onPackets(t *testing.T, args ...string) *exec.Cmd {
	probe, err := packets.Isolate(exec.Command("true"))
	if err != nil {
		t.Skip("no network of packets here:", err)
	}
	probe.Wait()
	return child.Self(append(args, "--network", "packets", "--wan", "../../wan.json", "--dir", filepath.Join(t.TempDir(), "cluster"))...)
}

func TestEveryFaultOnPackets(t *testing.T) {
	path := filepath.Join(t.TempDir(), "report.json")
	out, err := onPackets(t, "bench", "testdata/every-fault.json", "--loss", "0.1", "--shards", "2", "--mirrors", "2", "--report", path).CombinedOutput()
	t.Logf("%s", out)
	if err != nil {
		t.Fatal(err)
	}
	r, err := report.Read(path)
	if err != nil {
		t.Fatal(err)
	}
	if p := r.Packets; p == nil || p.Lost == 0 || p.Lost > p.Sent/100 || p.Cut == 0 || p.CPU == 0 || p.LateP99 == 0 || p.CongestionControl == "" {
		t.Errorf("the forwarder's account is %+v", p)
	}
	// No city is within 100 ms of nine operators, and a slow machine can only add to that.
	if claims := r.Phases[0].Of(report.ClaimUncontested); claims.Completed == 0 || claims.P50 < 100 {
		t.Errorf("%d claims took %g ms", claims.Completed, claims.P50)
	}
	if len(r.RosterChanges) != 1 || !r.RosterChanges[0].Finished {
		t.Errorf("the changes of roster are %+v", r.RosterChanges)
	}
}

// upOnPackets starts a cluster on packets, and returns once it is ready. The namespace is the name that /proc has for it.
func upOnPackets(t *testing.T) (p *child.Process, namespace string) {
	cmd := onPackets(t, "up")
	out, in := io.Pipe()
	cmd.Stdout, cmd.Stderr = in, t.Output()
	p, err := child.Start(cmd, "")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { child.Kill(p) })
	go func() { in.CloseWithError(p.Wait()) }()
	defer func() { go io.Copy(io.Discard, out) }()
	for lines := bufio.NewScanner(out); lines.Scan(); {
		if match := regexp.MustCompile(`nsenter --target (\d+)`).FindStringSubmatch(lines.Text()); match != nil {
			// The kernel gives the name of a namespace that has ended to the next one, whoever makes it. An open file prevents that.
			held, err := os.Open(fmt.Sprintf("/proc/%s/ns/net", match[1]))
			if err != nil {
				t.Fatal(err)
			}
			t.Cleanup(func() { held.Close() })
			namespace, _ = os.Readlink(held.Name())
			return p, namespace
		}
	}
	t.Fatal("the cluster did not come up")
	return nil, ""
}

func processesIn(namespace string) int {
	links, _ := filepath.Glob("/proc/[0-9]*/ns/net")
	return len(slices.DeleteFunc(links, func(link string) bool {
		target, _ := os.Readlink(link)
		return target != namespace
	}))
}

func TestRunsKeepApartAndAKilledOneLeavesNothing(t *testing.T) {
	const processes = 13 + 2 // with the supervisor and the forwarder
	killed, first := upOnPackets(t)
	stopped, second := upOnPackets(t)
	if processesIn(first) != processes || processesIn(second) != processes {
		t.Fatalf("%s has %d processes, and %s has %d", first, processesIn(first), second, processesIn(second))
	}
	child.Kill(killed)
	for limit := time.Now().Add(time.Minute); processesIn(first) > 0; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(limit) {
			t.Fatalf("%d processes outlived a killed run, and keep its namespace", processesIn(first))
		}
	}
	child.Stop(time.Minute, stopped)
	if err := stopped.Wait(); err != nil || processesIn(second) > 0 {
		t.Errorf("the other run ended with %v, and left %d processes", err, processesIn(second))
	}
}

func TestWithoutRootItSaysSoAndStops(t *testing.T) {
	const nobody = 65534
	cmd := onPackets(t, "up")
	cmd.Path = "/proc/self/exe" // because the test's own directory is closed to others
	cmd.Args = []string{"arklab", "up", "--network", "packets"}
	cmd.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: nobody, Gid: nobody}}
	out, err := cmd.CombinedOutput()
	if err == nil || !strings.Contains(string(out), "needs root") {
		t.Errorf("it ended with %v, and said %q", err, out)
	}
}
