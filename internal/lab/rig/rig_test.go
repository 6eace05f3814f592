package rig

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/child"
)

// The labs start a node again as soon as Kill returns, and count on hearing no more of its last life.
func TestKillWaitsForTheWatcher(t *testing.T) {
	var n Node
	watched := false
	must(t, n.Start(exec.Command("sleep", "600"), "", func(p *child.Process) {
		if err := p.Crash(); err != nil {
			t.Error("a kill counts as a crash:", err)
		}
		time.Sleep(10 * time.Millisecond)
		watched = n.Process() == p
	}))
	Pause(&n)
	if Kill(&n); !watched || n.Process() != nil {
		t.Errorf("its watcher has finished while it was alive: %t, and its process is %v", watched, n.Process())
	}
}

func TestANodeThatExitsByItselfIsReportedAndCanStartAgain(t *testing.T) {
	var n Node
	crashes := make(chan error)
	for range 2 {
		must(t, n.Start(exec.Command("true"), "", func(p *child.Process) { crashes <- p.Crash() }))
		if <-crashes == nil {
			t.Error("its exit was not reported")
		}
		Kill(&n)
	}
}

func TestNothingVouchesForADiskThatWasWipedOrRestored(t *testing.T) {
	disk, snapshot := Disk(filepath.Join(t.TempDir(), "data")), filepath.Join(t.TempDir(), "snapshot")
	file := filepath.Join(string(disk), "log")
	must(t, disk.Wipe())
	must(t, os.WriteFile(file, []byte("old"), 0o600))
	must(t, disk.Snapshot(snapshot))
	for want, harm := range map[string]func() error{"": disk.Wipe, "old": func() error { return disk.Restore(snapshot) }} {
		must(t, os.WriteFile(file, []byte("new"), 0o600))
		must(t, os.WriteFile(disk.IntactPath(), nil, 0o600))
		must(t, harm())
		got, _ := os.ReadFile(file)
		if _, err := os.Stat(disk.IntactPath()); err == nil || string(got) != want {
			t.Errorf("the disk has %q, want %q, and is marked as intact: %t", got, want, err == nil)
		}
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
