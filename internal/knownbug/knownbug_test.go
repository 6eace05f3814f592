package knownbug

import (
	"os/exec"
	"testing"
)

func TestOnlyAFailureForTheStatedReasonIsExpected(t *testing.T) {
	failure := &exec.ExitError{}
	for name, c := range map[string]struct {
		output   string
		result   error
		expected bool
	}{
		"the stated failure": {"the name is lost", failure, true},
		"another failure":    {"out of memory", failure, false},
		"a pass":             {"the name is lost", nil, false},
		"no run at all":      {"the name is lost", exec.ErrNotFound, false},
	} {
		if err := judge(c.output, c.result, "is lost"); (err == nil) != c.expected {
			t.Errorf("%s is judged as %v", name, err)
		}
	}
}

func TestAMarkedTestRunsInAProcessOfItsOwn(t *testing.T) {
	t.Run("a subtest (with signs)", func(t *testing.T) {
		Expect(t, "an-example", "fails on purpose")
		t.Fatal("this example fails on purpose")
	})
}
