package govern

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/shell"
)

// An origin is where a claim stands among the files of an import. The line of a draft is 0.
type origin struct{ file, line int32 }

// faults gathers all that is wrong with an import. Each fault may take days to settle with an applicant, so they must
// all be reported at once.
type faults struct {
	paths []string
	found []fault
}

type fault struct {
	at   origin
	text string
}

func (f *faults) note(at origin, format string, args ...any) {
	f.found = append(f.found, fault{at, fmt.Sprintf(format, args...)})
}

func (f *faults) describe(at origin) string {
	if at.line == 0 {
		return f.paths[at.file]
	}
	return fmt.Sprintf("%s, line %d", f.paths[at.file], at.line)
}

// err lists the faults in the order of the files, or is nil if there are none.
func (f *faults) err() error {
	if len(f.found) == 0 {
		return nil
	}
	slices.SortFunc(f.found, func(a, b fault) int {
		return cmp.Or(cmp.Compare(a.at.file, b.at.file), cmp.Compare(a.at.line, b.at.line), cmp.Compare(a.text, b.text))
	})
	var list strings.Builder
	for _, each := range f.found {
		fmt.Fprintf(&list, "%s: %s\n", f.describe(each.at), each.text)
	}
	return exit.Errorf(exit.Invalid, "nothing was imported, because of %s:\n%sDecide whose a contested name is. Remove the other claims, or put a # before their lines.",
		shell.Counted(len(f.found), "fault"), &list)
}
