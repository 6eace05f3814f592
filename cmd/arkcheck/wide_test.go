package main

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ark-registry/ark/internal/lab/wide"
)

// The wide check starts itself again in a network namespace, so it is run as a program. The tests may share their machine, so
// no promise that allows only seconds is demanded.
func TestTheShortPlanOfTheWideCheck(t *testing.T) {
	bin := filepath.Dir(buildArklab(t))
	if out, err := exec.Command("go", "build", "-o", bin, ".", "../ark").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	out, err := exec.CommandContext(t.Context(), filepath.Join(bin, "arkcheck"), "wide", "--only", "short", "--seed", "1", "--unhurried", "--bin", bin).CombinedOutput()
	switch {
	case strings.Contains(string(out), wide.NoNamespaces):
		t.Skipf("%s", out)
	case err != nil:
		t.Fatalf("%v: %s", err, out)
	}
	t.Logf("%s", out)
}
