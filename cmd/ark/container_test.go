package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// The linker passes over a variable that does not exist, and an image's build has no .git to take a version from.
func TestTheImageKnowsItsVersion(t *testing.T) {
	flags := regexp.MustCompile(`-ldflags "([^"]*)"`).FindSubmatch(must(os.ReadFile("../../deploy/Containerfile")))
	ark := filepath.Join(t.TempDir(), "ark")
	build := exec.Command("go", "build", "-buildvcs=false", "-ldflags", strings.ReplaceAll(string(flags[1]), "$VERSION", "1.2.3"), "-o", ark, ".")
	build.Env = append(os.Environ(), "CGO_ENABLED=0")
	if out, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	if shown := string(must(exec.Command(ark, "--version").Output())); !strings.Contains(shown, "1.2.3") {
		t.Errorf("built as 1.2.3, it says: %s", shown)
	}
}

// "ark audit" and "ark zone" download the ledger into a temporary directory, and an image from scratch has no /tmp.
func TestTheImageHasATemporaryDirectory(t *testing.T) {
	if !regexp.MustCompile(`(?m)^ENV .*\bTMPDIR=/data\b|^COPY .* /tmp$`).Match(must(os.ReadFile("../../deploy/Containerfile"))) {
		t.Error("it has neither /tmp nor a TMPDIR")
	}
}
