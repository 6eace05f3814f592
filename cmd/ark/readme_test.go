package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

const startDev = `exec sh -c 'exec ark dev --port $PORT --http 127.0.0.1:$HTTP --dns 127.0.0.1:$DNS >dev.out' &
eventually grep ^Ready dev.out
`

var consoleBlock = regexp.MustCompile("(?s)```console\n(.*?)```")

// rehearsalLine is how a document that is about an opening has its registry started.
var rehearsalLine = regexp.MustCompile("(?m)^    (ark dev --opens-at .*)$")

func TestReadme(t *testing.T)         { runDocument(t, "../../README.md", "../../docs/tour.md") }
func TestOwnersGuide(t *testing.T)    { runDocument(t, "../../docs/owning.md") }
func TestBulkGuide(t *testing.T)      { runDocument(t, "../../docs/bulk.md") }
func TestLaunchGuide(t *testing.T)    { runDocument(t, "../../docs/launch.md") }
func TestScriptersGuide(t *testing.T) { runDocument(t, "../../docs/libraries.md") }

// runDocument runs a document's commands, and looks for each line shown in what they print. An ellipsis stands for anything.
// A document may go on over several files.
func runDocument(t *testing.T, paths ...string) {
	var readme []byte
	for _, path := range paths {
		text, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		readme = append(readme, text...)
	}
	dir := t.TempDir()
	if out, err := exec.Command("go", "build", "-o", dir, "../arklab").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	script := "env PATH=$PATH:" + quote(dir) + "\n" + startDev
	landmark := "ark transfer"
	if rehearsal := rehearsalLine.FindSubmatch(readme); rehearsal != nil {
		script, landmark = strings.Replace(script, "ark dev", string(rehearsal[1]), 1), "--wait"
	}
	script += strings.Join(scriptSteps(readme), "")
	if !strings.Contains(script, landmark) {
		t.Fatal("the walk-through is missing")
	}
	if err := os.WriteFile(filepath.Join(dir, "readme.txtar"), []byte(script), 0o600); err != nil {
		t.Fatal(err)
	}
	runScripts(t, dir)
}

// scriptSteps returns the testscript for each command in a document.
func scriptSteps(document []byte) (steps []string) {
	for _, block := range consoleBlock.FindAllStringSubmatch(string(document), -1) {
		for _, step := range strings.Split("\n"+strings.TrimSpace(block[1]), "\n$ ")[1:] {
			lines := strings.Split(step, "\n")
			steps = append(steps, scriptStep(lines[0], lines[1:]))
		}
	}
	return steps
}

// scriptStep turns a command, and the lines shown after it, into testscript.
func scriptStep(command string, shown []string) string {
	var patterns []string
	for _, line := range shown {
		patterns = append(patterns, quote("^"+strings.ReplaceAll(regexp.QuoteMeta(line), "…", ".*")+"$"))
	}
	command = strings.ReplaceAll(command, "-p 5300", "-p $DNS")
	if variables, ok := strings.CutPrefix(command, "export "); ok {
		return "env " + variables + "\n"
	}
	if server, ok := strings.CutSuffix(command, " &"); ok {
		return fmt.Sprintf("exec bash -c %s &\neventually grep %s server.out\n", quote("exec "+server+" >server.out"), quote(patterns[0]))
	}
	script := fmt.Sprintf("exec bash -c %s\n", quote(command+" 2>&1"))
	switch {
	case command == "ark evidence": // it takes a moment to go round, which a person typing allows
		script = fmt.Sprintf("eventually ark evidence | grep %s\n", quote(patterns[0]))
	case strings.Contains(strings.Join(shown, ""), "certified    … UTC"): // so does a date
		script = fmt.Sprintf("eventually %s | grep %s\n", command, quote("'certified .* UTC'"))
	case strings.HasPrefix(command, "curl -sS --fail --proxy"): // so does a reload of nginx
		script = fmt.Sprintf("eventually %s\n", quote(command))
	case strings.Contains(command, "is in force") || strings.HasPrefix(command, "ark operator statement"): // likewise
		script = fmt.Sprintf("eventually %s\n", quote(command+" | grep -E "+quote(patterns[len(patterns)-1]))) + script
	case len(shown) > 0 && (strings.HasPrefix(shown[0], "ark: ") && !strings.HasPrefix(shown[0], "ark: warning: ") || strings.HasPrefix(shown[0], "Lost: ")):
		script = "! " + script
	}
	for _, pattern := range patterns {
		script += "stdout " + pattern + "\n"
	}
	return script
}

func quote(word string) string { return "'" + strings.ReplaceAll(word, "'", "''") + "'" }
