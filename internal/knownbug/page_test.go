package knownbug

import (
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
)

const pageOfBugs = "README.md"

var (
	mark = regexp.MustCompile(`knownbug\.Expect\(\w+,\s*"([^"]+)"`)
	row  = regexp.MustCompile("(?m)^\\| *\\[?`([^`]+)`")
)

func TestTheKnownIssuesAreTheBugsThatTestsExpect(t *testing.T) {
	project := os.DirFS("../..")
	if listed, expected := listedBugs(t, project), expectedBugs(t, project); !slices.Equal(listed, expected) {
		t.Errorf("the known issues are %q, and tests are expected to fail for %q", listed, expected)
	}
}

// The test above would also pass if it found nothing on either side.
func TestRowsAndMarksAreFound(t *testing.T) {
	project := fstest.MapFS{
		pageOfBugs:      {Data: []byte("Set `d`.\n\n## One\n\n| Bug |\n|---|\n| `b` | `c` |\n\n## Two\n\n| [`a`](a.md) |\n")},
		"p/one_test.go": {Data: []byte("knownbug." + `Expect(t, "b", "lost")`)},
		"p/two_test.go": {Data: []byte("knownbug." + `Expect(t, "a", "stale")`)},
	}
	want := []string{"a", "b"}
	if listed, expected := listedBugs(t, project), expectedBugs(t, project); !slices.Equal(listed, want) || !slices.Equal(expected, want) {
		t.Errorf("the rows are %q, and the marks %q", listed, expected)
	}
}

// listedBugs returns the names with which the rows of the known issues begin.
func listedBugs(t *testing.T, project fs.FS) []string {
	page, err := fs.ReadFile(project, pageOfBugs)
	if err != nil {
		t.Fatal(err)
	}
	return namesIn(string(page), row)
}

// expectedBugs returns the names that the project's tests give to Expect.
func expectedBugs(t *testing.T, project fs.FS) []string {
	var tests strings.Builder
	err := fs.WalkDir(project, ".", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, "_test.go") {
			return nil // Other tests may be making and removing files meanwhile.
		}
		source, err := fs.ReadFile(project, path)
		tests.Write(source)
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return namesIn(tests.String(), mark)
}

func namesIn(text string, pattern *regexp.Regexp) (names []string) {
	for _, match := range pattern.FindAllStringSubmatch(text, -1) {
		names = append(names, match[1])
	}
	slices.Sort(names)
	return slices.Compact(names)
}
