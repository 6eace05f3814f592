package main

import (
	"encoding/json"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"
)

// TestOtherSystems checks that ark compiles for the owners who have macOS or Windows.
func TestOtherSystems(t *testing.T) {
	for system, arch := range map[string]string{"darwin": "arm64", "windows": "amd64"} {
		// The first run compiles the standard library too. Leaving out optimisation makes that quicker,
		// and -p keeps it from starving other packages' tests.
		build := exec.Command("go", "build", "-p", "2", "-gcflags", "all=-N -l -dwarf=false", "-ldflags", "-w", "-o", os.DevNull, ".")
		build.Env = append(os.Environ(), "CGO_ENABLED=0", "GOOS="+system, "GOARCH="+arch)
		if out, err := build.CombinedOutput(); err != nil {
			t.Errorf("for %s: %v\n%s", system, err, out)
		}
	}
}

// dashboard FILE prints the queries of a Grafana dashboard's panels, one on a line, with its variables filled in.
func dashboard(ts *testscript.TestScript, _ bool, args []string) {
	var board struct {
		Panels []struct {
			Type, Title string
			Targets     []struct{ Expr string }
		}
	}
	ts.Check(json.Unmarshal([]byte(ts.ReadFile(args[0])), &board))
	variables := strings.NewReplacer("$__rate_interval", "5m", "$operator", ".+")
	for _, panel := range board.Panels {
		if len(panel.Targets) == 0 && panel.Type != "row" {
			ts.Fatalf("the panel %q has no query", panel.Title)
		}
		for _, target := range panel.Targets {
			_, err := variables.WriteString(ts.Stdout(), target.Expr+"\n")
			ts.Check(err)
		}
	}
}
