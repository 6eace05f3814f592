package wide

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/ark-registry/ark/internal/lab/rig"
)

const (
	ark    = "ark"
	arklab = "arklab"
	// arkWithWrongClock is ark, but the time of day that it reads jumps every 3 s: from too early to right, to too late, and back.
	// The variables behindBy and aheadBy say by how many seconds. Go reads the clock without the C library, and a namespace cannot change the
	// time of day, so this is built with an edited copy of the package time.
	arkWithWrongClock = "ark-with-wrong-clock"
	behindBy, aheadBy = "ARKCHECK_CLOCK_BEHIND_BY", "ARKCHECK_CLOCK_AHEAD_BY"

	readsTheClock = "func Now() Time {\n\tsec, nsec, mono := runtimeNow()\n"
	jumps         = "\tsec += wrongBy[mono/3e9%3]\n"
	readsWrongBy  = `package time

import "syscall"

var wrongBy = [3]int64{-secondsIn("` + behindBy + `"), 0, secondsIn("` + aheadBy + `")}

func secondsIn(variable string) int64 {
	text, _ := syscall.Getenv(variable)
	seconds, _ := atoi(text)
	return int64(seconds)
}
`
)

// A skew is how far a clock jumps each way.
type skew struct{ behind, ahead time.Duration }

func (s skew) variables() []string {
	return []string{fmt.Sprint(behindBy, "=", int(s.behind.Seconds())), fmt.Sprint(aheadBy, "=", int(s.ahead.Seconds()))}
}

func (p plan) programs() []string {
	if slices.Contains(p.episodes, "wrong-clocks") {
		return []string{ark, arklab, arkWithWrongClock}
	}
	return []string{ark, arklab}
}

func buildMissing(ctx context.Context, bin string, programs []string) error {
	for _, program := range programs {
		path := filepath.Join(bin, program)
		if _, err := os.Stat(path); err == nil {
			continue
		}
		var edits map[string]string
		if program == arkWithWrongClock {
			program, edits = ark, wrongClock()
		}
		if err := rig.Build(ctx, program, path, edits); err != nil {
			return err
		}
	}
	return nil
}

// wrongClock returns the edited files of the package time.
func wrongClock() map[string]string {
	original := filepath.Join(strings.TrimSpace(string(get(exec.Command("go", "env", "GOROOT").Output()))), "src", "time")
	source := string(get(os.ReadFile(filepath.Join(original, "time.go"))))
	if !strings.Contains(source, readsTheClock) {
		must(fmt.Errorf("this release of Go does not read the clock with %q", readsTheClock))
	}
	return map[string]string{
		filepath.Join(original, "time.go"):  strings.Replace(source, readsTheClock, readsTheClock+jumps, 1),
		filepath.Join(original, "wrong.go"): readsWrongBy,
	}
}
