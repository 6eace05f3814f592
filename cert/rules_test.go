package cert

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/ark-registry/ark/internal/mutate"
	"github.com/ark-registry/ark/internal/mutate/live"
)

// trusted are the packages that a verifier is made of.
var trusted = []string{".", "../record", "../roster", "../internal/merkle", "../internal/codec"}

// -mutants is how the test speaks to a build of itself whose rules can be taken out (journal/vectors.md). It is off by
// default because the ordinary build is not such a one, so never give it by hand.
var mutantsPath = flag.String("mutants", "", "a list of mutants; TestVectorsCatchTheLossOfAnyRule sets this for itself")

// TestVectorsCatchTheLossOfAnyRule takes each rule out of the verifier in turn, and wants some vector to notice. It runs
// itself again in a build that has a switch for every rule.
//
// If it fails after you have added a rule, add a vector that breaks that rule and no other, and run it with -update. Only a
// rule that no vector could ever notice belongs in excuses_test.go.
func TestVectorsCatchTheLossOfAnyRule(t *testing.T) {
	if *mutantsPath != "" {
		tryMutants(t)
		return
	}
	if testing.Short() {
		t.Skip("it builds the verifier again")
	}
	t.Parallel()
	readVectors() // so that "go test" runs this again when they change
	dir := t.TempDir()
	overlay, mutants, err := mutate.Overlay(dir, trusted...)
	if err != nil {
		t.Fatal(err)
	}
	list := filepath.Join(dir, "mutants.json")
	must(0, os.WriteFile(list, must(json.Marshal(mutants)), 0o644))
	output, err := exec.CommandContext(t.Context(), "go", "test", "-overlay", overlay, "-vet=off", "-v", "-run", "^"+t.Name()+"$", ".", "-mutants", list).CombinedOutput()
	t.Logf("%s", output)
	if err != nil {
		t.Fatal(err)
	}
}

func tryMutants(t *testing.T) {
	var mutants []mutate.Mutant
	must(0, json.Unmarshal(must(os.ReadFile(*mutantsPath)), &mutants))
	file := readVectors()

	// A mutant can only be noticed by a vector that reaches it. Malformed ones are tried first, since they are quick.
	reaching := make([][]*vector, len(mutants))
	for i := range file.Vectors {
		vec := &file.Vectors[i]
		clear(live.Reached)
		if noticed(&file, vec) {
			t.Fatalf("%s: %s fails with no rule taken out", vec.Type, vec.Name)
		}
		for mutant := range live.Reached {
			at := len(reaching[mutant])
			if vec.Verdict == malformed {
				at = 0
			}
			reaching[mutant] = slices.Insert(reaching[mutant], at, vec)
		}
	}

	caught, excused, needed := 0, map[string]int{}, map[string]bool{}
	for number, mutant := range mutants {
		live.Active = number
		if noticed(&file, reaching[number]...) {
			caught++
		} else if why, pattern := excuse(mutant); pattern != "" {
			needed[pattern] = true
			excused[why]++
		} else {
			t.Errorf("%s: no vector notices %s", mutant.Position, mutant.Name)
		}
	}
	live.Active = live.None
	// A mutant that had damaged something shared would make all the later ones seem caught.
	for i := range file.Vectors {
		if noticed(&file, &file.Vectors[i]) {
			t.Fatal("a mutant has left damage behind, so the results mean nothing")
		}
	}
	for _, patterns := range excuses {
		for _, pattern := range patterns {
			if !needed[pattern] {
				t.Errorf("the excuse for %q is no longer needed", pattern)
			}
		}
	}
	t.Logf("%d vectors catch %d of %d mutants", len(file.Vectors), caught, len(mutants))
	for why, count := range excused {
		t.Logf("%d are excused: %s", count, why)
	}
}

// noticed reports whether the verifier gets any of the vectors wrong, or panics.
func noticed(file *vectorFile, vectors ...*vector) (wrong bool) {
	defer func() {
		if recover() != nil {
			wrong = true
		}
	}()
	verifiers := map[int]*Verifier{}
	for _, vec := range vectors {
		if verifiers[vec.Follow] == nil {
			verifiers[vec.Follow] = file.verifier(vec.Follow)
		}
		if verdict, value := vec.judge(verifiers[vec.Follow]); verdict != vec.Verdict || value != vec.Value {
			return true
		}
	}
	return false
}

// excuse returns the entry in excuses that covers a mutant, if there is one.
func excuse(mutant mutate.Mutant) (why, pattern string) {
	for why, patterns := range excuses {
		for _, pattern := range patterns {
			start, end, wild := strings.Cut(pattern, "…")
			if pattern == mutant.Name || wild && strings.HasPrefix(mutant.Name, start) && strings.HasSuffix(mutant.Name, end) {
				return why, pattern
			}
		}
	}
	return "", ""
}
