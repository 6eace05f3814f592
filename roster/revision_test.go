package roster

import (
	"errors"
	"testing"

	"github.com/ark-registry/ark/record"
)

func TestAReleaseKnowsOnlyItsOwnTablesAndRevisions(t *testing.T) {
	for text, known := range map[string]bool{
		record.UnicodeVersion: true, record.UnicodeVersion + "+2": true,
		record.UnicodeVersion + "+3": false, record.UnicodeVersion + "+2+2": false, "99.0.0+2": false,
	} {
		if (Rules{Unicode: text}).Known() != known {
			t.Errorf("%q: known should be %v", text, known)
		}
	}
}

func TestARevisionCanBeMadeButNotUndone(t *testing.T) {
	first := DefaultRules()
	second := first.Revise()
	if first.Revised() || !second.Revised() || second.Revise() != second {
		t.Fatalf("%q is revised to %q, and that to %q", first.Unicode, second.Unicode, second.Revise().Unicode)
	}
	if err := errors.Join(second.Check(), second.checkAfter(first)); err != nil {
		t.Errorf("the revision is refused: %v", err)
	}
	if err := first.checkAfter(second); !errors.Is(err, ErrBadRoster) {
		t.Errorf("undoing it gives %v", err)
	}
}
