package sim

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/ark-registry/ark/internal/mutate"
	"github.com/ark-registry/ark/internal/mutate/live"
)

var (
	// -mutate shows that some test notices the loss of each rule; without it a mutation is only checked to fit the
	// code, which once hid two that nothing caught (journal/changed-tests.md). It is off by default because it runs a
	// judge for each. "make test" gives it, and so should whoever changes the core or a test's judge. See
	// journal/simulator.md.
	runMutants  = flag.Bool("mutate", false, "run the tests with each mutation, and demand that they fail (some minutes)")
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

// A build is these tests as a program, with mutations in it.
type build string

func newBuild(t *testing.T, overlay string) build {
	program := filepath.Join(t.TempDir(), "sim.test")
	compile := exec.Command("go", "test", "-c", "-vet=off", "-ldflags=-s -w", "-overlay", overlay, "-o", program, ".")
	if out, err := compile.CombinedOutput(); err != nil {
		t.Fatalf("a mutation does not compile:\n%s", out)
	}
	return build(program)
}

// A judge of seeds runs one on each core that it has, and each takes some 400 MB. If every such judge had every core, a large machine
// would run out of memory. So they take turns, and share the cores.
var seedTurns = make(chan struct{}, 4)

// run returns a judge's first failure that counts, or nil. A mutation can also derail an attack's script, and that is not catching it.
func (b build) run(j judge, mutant int) (failure [][]byte, out []byte) {
	cmd := exec.Command(string(b), "-test.run", string(j), "-seeds", fmt.Sprint(*mutantSeeds), "-failures", "1")
	cmd.Env = append(os.Environ(), fmt.Sprint(live.Variable, "=", mutant))
	if j == theSeeds {
		seedTurns <- struct{}{}
		defer func() { <-seedTurns }()
		cmd.Env = append(cmd.Env, fmt.Sprint("GOMAXPROCS=", max(1, runtime.GOMAXPROCS(0)/cap(seedTurns))))
	}
	out, err := cmd.CombinedOutput()
	if err != nil {
		out = fmt.Appendln(out, "the judge ended with", err)
	}
	return verdict.FindSubmatch(out), out
}

var verdict = regexp.MustCompile(`(?:-seed (\d+)|the attack worked) .*`)

// Without -mutate this only checks that each mutation still fits the code. The judges are ordinary tests of this package, so its
// own run shows that they pass without a mutation. Only a seed may lie beyond those that it runs.
func TestMutationsAreCaught(t *testing.T) {
	mutations := slices.Concat(safety, progress, duties, handovers, admitting, basing, dealing, windows, fairness, opening, awaiting, lives, backlogs, sponsoring, proving, standstills, metering, timekeeping, budgets)
	if !*runMutants {
		for _, m := range mutations {
			t.Run(m.name, func(t *testing.T) { m.apply(t) })
		}
		return
	}

	// One build serves nearly all. Those that change a constant or a declaration get their own.
	switches, apart := mutate.Switches{}, map[int]bool{}
	for i, m := range mutations {
		err := switches.Add(i, m.apply(t))
		if apart[i] = errors.Is(err, mutate.ErrNoSwitch); err != nil && !apart[i] {
			t.Fatalf("%s: %v", m.name, err)
		}
	}
	shared := newBuild(t, must(switches.Overlay(t.TempDir())))
	for i, m := range mutations {
		t.Run(m.name, func(t *testing.T) {
			t.Parallel()
			b := shared
			if apart[i] {
				b = newBuild(t, must(mutate.WriteOverlay(t.TempDir(), m.apply(t))))
			}
			failure, out := b.run(m.by, i)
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
			}
			t.Logf("%s", failure[0])
		})
	}
}

// apply returns the text of each mutated file, by its path.
func (m mutation) apply(t *testing.T) map[string]string {
	files, matches := map[string]string{}, map[string]int{}
	for _, file := range strings.Fields(m.files) {
		path := must(filepath.Abs(filepath.Join("..", "..", "core", file)))
		source := string(must(os.ReadFile(path)))
		for i := 0; i < len(m.edits); i += 2 {
			matches[m.edits[i]] += strings.Count(source, m.edits[i])
			source = strings.Replace(source, m.edits[i], m.edits[i+1], 1)
		}
		files[path] = source
	}
	for text, count := range matches {
		if count != 1 {
			t.Fatalf("%s: %s has %q %d times: bring the mutation up to date", m.name, m.files, text, count)
		}
	}
	return files
}
