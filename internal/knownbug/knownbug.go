// Package knownbug marks the tests that show a bug which is still open.
//
// Such a test is written as it should pass once the bug is fixed. Skipping it would let it rot, so it is run, in a process of
// its own, and has to fail there for the reason that it gives. To see the failure itself:
//
//	ARK_SHOW_BUGS=1 go test PACKAGE -run TEST
package knownbug

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

// showBugs is the variable that lets a marked test fail in the open. It is unset by default so that the suite passes while a bug is open;
// set it to work on that bug.
const showBugs = "ARK_SHOW_BUGS"

// Expect marks the calling test as expected to fail, with output that contains the symptom. The name is the bug's name in
// the README's known issues. Call it before the test does anything else.
func Expect(t *testing.T, name, symptom string) {
	t.Helper()
	if os.Getenv(showBugs) != "" {
		return
	}
	test := exec.CommandContext(t.Context(), os.Args[0], "-test.run", exactly(t.Name()))
	test.Env = append(os.Environ(), showBugs+"=1")
	output, err := test.CombinedOutput()
	if err := judge(string(output), err, symptom); err != nil {
		t.Fatalf("the known issue %s: %v\n%s", name, err, output)
	}
	t.Skipf("the known issue %s still shows: %s", name, symptom)
}

// Parallel is t.Parallel for a test that is about to call Expect, and whose body calls t.Parallel too. That body runs in another
// process, so without this the package's other tests would wait for it.
func Parallel(t *testing.T) {
	if os.Getenv(showBugs) == "" {
		t.Parallel()
	}
}

// judge says what is wrong with the result of a test that was expected to fail.
func judge(output string, result error, symptom string) error {
	var failed *exec.ExitError
	switch {
	case result == nil:
		return errors.New("its test passes, so take away the mark and its row in the README's known issues")
	case !errors.As(result, &failed):
		return fmt.Errorf("its test could not be run: %w", result)
	case !strings.Contains(output, symptom):
		return fmt.Errorf("its test fails, but does not say %q", symptom)
	}
	return nil
}

// exactly returns the pattern that selects one test or subtest.
func exactly(test string) string {
	return "^" + strings.ReplaceAll(regexp.QuoteMeta(test), "/", "$/^") + "$"
}
