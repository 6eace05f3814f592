//go:build unix

package main

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
)

// The Go runtime ends a process with status 2 after a panic or a fatal error, such as running out of memory or of threads. That is
// also the status of a bad configuration, after which the units do not start the service again.
func TestTheUnitsStartAServiceAgainAfterACrash(t *testing.T) {
	if os.Getenv("ARK_TEST_PANIC") != "" {
		syscall.Setrlimit(syscall.RLIMIT_CORE, new(syscall.Rlimit))
		go panic("a bug")
		select {}
	}
	units, _ := filepath.Glob("../../deploy/*.service")
	if len(units) == 0 {
		t.Fatal("there are no units")
	}
	for _, path := range units {
		unit, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		setting := func(name string) (words []string) {
			for _, line := range regexp.MustCompile(`(?m)^`+name+`=(.*)$`).FindAllSubmatch(unit, -1) {
				words = append(words, strings.Fields(string(line[1]))...)
			}
			return words
		}
		self, _ := os.Executable()
		service := exec.Command(self, "-test.run=^"+t.Name()+"$")
		service.Env = append(setting("Environment"), "ARK_TEST_PANIC=1", "PATH="+os.Getenv("PATH"))
		out, err := service.CombinedOutput()
		ended, failed := errors.AsType[*exec.ExitError](err)
		if !failed || !strings.Contains(string(out), "panic: a bug") {
			t.Fatalf("the process did not panic: %v\n%s", err, out)
		}
		if slices.Contains(setting("RestartPreventExitStatus"), strconv.Itoa(ended.ExitCode())) {
			t.Errorf("%s: a panic ends the process with status %d, after which systemd does not start it again", filepath.Base(path), ended.ExitCode())
		}
	}
}
