package main

import (
	"os/exec"
	"path/filepath"
	"testing"
)

// Seed 1 has three liars, which leaves room for wipes and rollbacks.
func TestEveryFaultOnce(t *testing.T) {
	if testing.Short() {
		t.Skip("runs 13 processes for a minute")
	}
	o := options{seed: 1, rounds: 1, rate: 40, out: t.Output(), arklab: buildArklab(t), record: filepath.Join(t.TempDir(), "record.jsonl")}
	if err := o.run(t.Context(), nil); err != nil {
		t.Fatal(err)
	}
	if out, err := exec.Command(o.arklab, "check", "--partial", o.record).CombinedOutput(); err != nil {
		t.Errorf("arklab's checker disagrees: %v: %s", err, out)
	}
}
