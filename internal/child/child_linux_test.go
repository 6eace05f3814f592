package child

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// TestMain lets the test binary play a parent, which pauses a child and prints its id.
func TestMain(m *testing.M) {
	if os.Args[len(os.Args)-1] != "parent" {
		m.Run()
		return
	}
	cmd := exec.Command("sleep", "600")
	cmd.Stdout = os.Stdout
	p, err := Start(cmd, "")
	if err != nil {
		panic(err)
	}
	Pause(p)
	fmt.Println(p.Pid())
	p.Wait()
}

// start returns a process and its output, which ends once it and all its children have.
func start(t *testing.T, cmd *exec.Cmd) (*Process, *os.File) {
	out, in, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer in.Close()
	cmd.Stdout = in
	p, err := Start(cmd, "")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { Kill(p); out.Close() })
	out.SetDeadline(time.Now().Add(time.Minute))
	return p, out
}

func TestAPausedChildDiesWithItsParent(t *testing.T) {
	parent, out := start(t, Self("parent"))
	var pid int
	if _, err := fmt.Fscanln(out, &pid); err != nil || !standsStill(pid) {
		t.Fatalf("child %d was not paused: %v", pid, err)
	}
	Kill(parent)
	if _, err := io.ReadAll(out); err != nil {
		t.Errorf("child %d lives on: %v", pid, err)
	}
}

func TestOnlyAnEndThatNobodyAskedForIsACrash(t *testing.T) {
	log := filepath.Join(t.TempDir(), "log")
	quitter, err := Start(exec.Command("sh", "-c", "echo out; echo err >&2"), log)
	if err != nil {
		t.Fatal(err)
	}
	if quitter.Crash() == nil || quitter.Wait() != nil {
		t.Errorf("an exit with status 0 gave %v and %v", quitter.Crash(), quitter.Wait())
	}
	if text, _ := os.ReadFile(log); string(text) != "out\nerr\n" {
		t.Errorf("the log holds %q", text)
	}
	sleeper, _ := start(t, exec.Command("sleep", "600"))
	Kill(sleeper)
	if err := sleeper.Crash(); err != nil {
		t.Errorf("a kill counts as a crash: %v", err)
	}
}

func TestStopAsksBeforeItKills(t *testing.T) {
	polite, _ := start(t, exec.Command("sleep", "600"))
	Pause(polite)
	Stop(time.Minute, polite)
	if err := polite.Wait(); !strings.Contains(err.Error(), "terminated") {
		t.Errorf("a paused process ended with %v", err)
	}
	deaf, out := start(t, exec.Command("sh", "-c", "trap '' TERM; echo; exec sleep 600"))
	out.Read(make([]byte, 1))
	Stop(10*time.Millisecond, deaf)
	if err := deaf.Wait(); !strings.Contains(err.Error(), "killed") {
		t.Errorf("a process that ignores the request ended with %v", err)
	}
}
