package sim

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
)

var (
	// -mutate shows that some test notices the loss of each rule; without it a mutation is only checked to fit the code, which once hid two
	// that nothing caught (journal/changed-tests.md). It is off because it builds the tests again for each. "make test" gives it, and so
	// should whoever changes the core or a test's judge. See journal/simulator.md.
	mutate      = flag.Bool("mutate", false, "build the tests with each mutation, and demand that they fail (some minutes)")
	mutantSeeds = flag.Int("mutant-seeds", 3000, "how many seeds may be needed to catch a mutation")
)

// A mutation breaks the production code on purpose. Its edits are pairs: some text in one of the files, and what replaces it.
type mutation struct {
	name  string
	files string // with spaces between them. There are several where several rules each stop the same attack.
	by    judge
	edits []string
}

// A judge is the pattern of the simulator's tests that must notice a mutation.
type judge string

const theSeeds judge = "^TestSeeds$"

func theAttack(name string) judge { return judge("^TestAttack" + name + "$") }

// run returns the first failure that counts, or nil. A mutation can also derail an attack's script, or fail to compile, and
// that is not catching it.
func (j judge) run(flags ...string) (failure [][]byte, out []byte, _ error) {
	args := append([]string{"test", "-vet=off", "-ldflags=-s -w", "-timeout=0", "-run", string(j)}, flags...)
	out, err := exec.Command("go", append(args, ".", "-seeds", fmt.Sprint(*mutantSeeds), "-failures", "1")...).CombinedOutput()
	return verdict.FindSubmatch(out), out, err
}

var verdict = regexp.MustCompile(`(?:-seed (\d+)|the attack worked) .*`)

// Without -mutate this only checks that each mutation still fits the code.
func TestMutationsAreCaught(t *testing.T) {
	for _, m := range slices.Concat(safety, progress, handovers, admission, dealing, windows, fairness, opening, adjourning, seconding, backlogs, sponsoring, proving, standstills, metering, timekeeping) {
		t.Run(m.name, func(t *testing.T) {
			overlay := m.overlay(t)
			if !*mutate {
				return
			}
			t.Parallel()
			failure, out, _ := m.by.run("-overlay", overlay)
			if failure == nil {
				t.Fatalf("not caught:\n%s", out)
			}
			if bytes.Contains(failure[0], []byte("panic")) {
				t.Fatalf("it breaks the code, and so does not show that its rule is missed: %s", failure[0])
			}
			if seed, err := strconv.ParseUint(string(failure[1]), 10, 64); err == nil {
				if Run(seed, nil).Err != nil {
					t.Fatalf("seed %d fails without the mutation too", seed)
				}
			} else if _, _, err := m.by.run(); err != nil {
				t.Fatalf("%s fails without the mutation too", m.by)
			}
			t.Logf("%s", failure[0])
		})
	}
}

// overlay writes the mutated files, and returns a file that has the go command use them in place of the real ones.
func (m mutation) overlay(t *testing.T) string {
	dir, replace, matches := t.TempDir(), map[string]string{}, map[string]int{}
	for _, file := range strings.Fields(m.files) {
		path := must(filepath.Abs(filepath.Join("..", "..", "core", file)))
		source := string(must(os.ReadFile(path)))
		for i := 0; i < len(m.edits); i += 2 {
			matches[m.edits[i]] += strings.Count(source, m.edits[i])
			source = strings.Replace(source, m.edits[i], m.edits[i+1], 1)
		}
		replace[path] = filepath.Join(dir, filepath.Base(file))
		must(0, os.WriteFile(replace[path], []byte(source), 0o600))
	}
	for text, count := range matches {
		if count != 1 {
			t.Fatalf("%s has %q %d times: bring the mutation up to date", m.files, text, count)
		}
	}
	overlay := filepath.Join(dir, "overlay.json")
	must(0, os.WriteFile(overlay, fmt.Appendf(nil, `{"Replace": %s}`, must(json.Marshal(replace))), 0o600))
	return overlay
}
