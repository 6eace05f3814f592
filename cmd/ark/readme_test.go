package main

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

const startDev = `exec sh -c 'exec ark dev --port $PORT --http 127.0.0.1:$HTTP --dns 127.0.0.1:$DNS >dev.out' &
eventually grep ^Ready dev.out
`

var consoleBlock = regexp.MustCompile("(?s)```console\n(.*?)```")

// TestReadme runs the README's commands, and looks for each line shown in what they print. An ellipsis stands for anything.
func TestReadme(t *testing.T) {
	readme, err := os.ReadFile("../../README.md")
	if err != nil {
		t.Fatal(err)
	}
	script := startDev
	for _, block := range consoleBlock.FindAllStringSubmatch(string(readme), -1) {
		for _, step := range strings.Split("\n"+strings.TrimSpace(block[1]), "\n$ ")[1:] {
			script += scriptStep(strings.Split(step, "\n"))
		}
	}
	if !strings.Contains(script, "ark transfer") {
		t.Fatal("the walk-through is missing")
	}
	dir := t.TempDir()
	if err := os.WriteFile(filepath.Join(dir, "readme.txtar"), []byte(script), 0o600); err != nil {
		t.Fatal(err)
	}
	runScripts(t, dir)
}

func scriptStep(lines []string) string {
	command, shown := strings.ReplaceAll(lines[0], "-p 5300", "-p $DNS"), lines[1:]
	script := fmt.Sprintf("exec bash -c %s\n", quote(command+" 2>&1"))
	if len(shown) > 0 && (strings.HasPrefix(shown[0], "ark: ") || strings.HasPrefix(shown[0], "Lost: ")) {
		script = "! " + script
	}
	for _, line := range shown {
		script += fmt.Sprintf("stdout %s\n", quote("^"+strings.ReplaceAll(regexp.QuoteMeta(line), "…", ".*")+"$"))
	}
	return script
}

func quote(word string) string { return "'" + strings.ReplaceAll(word, "'", "''") + "'" }
