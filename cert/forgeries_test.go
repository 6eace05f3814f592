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
)

// A weakening takes a rule out of the protocol itself, for signers and verifiers alike. Taking it out of the verifier alone,
// as TestVectorsCatchTheLossOfAnyRule does, would only make every hash come out wrong.
type weakening struct {
	file, from, to string
	admits         []string // the vectors that must then pass
}

var weakenings = map[string]weakening{
	"count": {"winners.go", `"ark/winners\x00"...), uint64(count))`, `"ark/winners\x00"...), 0)`, []string{countForgery}},
}

// -weakened is how the test speaks to a build of itself that lacks a rule. It is off by default because the ordinary
// build lacks none, so never give it by hand.
var weakened = flag.String("weakened", "", "the rule that this build lacks; TestForgeriesPassWithoutTheirRule sets this for itself")

// TestForgeriesPassWithoutTheirRule shows that the forgeries among the vectors are real ones. It builds the package again
// without each rule, forges again, and wants exactly the forgeries against that rule to pass.
func TestForgeriesPassWithoutTheirRule(t *testing.T) {
	if *weakened != "" {
		w := newWorld()
		for _, vec := range w.forgeryVectors() {
			verdict, _ := vec.judge(w.verifier(0))
			if (verdict == ok) != slices.Contains(weakenings[*weakened].admits, vec.Name) {
				t.Errorf("%s: got %s", vec.Name, verdict)
			}
		}
		return
	}
	if testing.Short() {
		t.Skip("it builds the package again")
	}
	t.Parallel()
	for rule, weak := range weakenings {
		source := string(must(os.ReadFile(weak.file)))
		if strings.Count(source, weak.from) != 1 {
			t.Fatalf("%s must say %q exactly once", weak.file, weak.from)
		}
		dir := t.TempDir()
		edited, overlay := filepath.Join(dir, weak.file), filepath.Join(dir, "overlay.json")
		must(0, os.WriteFile(edited, []byte(strings.Replace(source, weak.from, weak.to, 1)), 0o644))
		replace := map[string]string{must(filepath.Abs(weak.file)): edited}
		must(0, os.WriteFile(overlay, must(json.Marshal(map[string]any{"Replace": replace})), 0o644))
		run := exec.CommandContext(t.Context(), "go", "test", "-overlay", overlay, "-vet=off", "-run", "^"+t.Name()+"$", ".", "-weakened", rule)
		if output, err := run.CombinedOutput(); err != nil {
			t.Errorf("without %s: %v\n%s", rule, err, output)
		}
	}
}
