package doccheck

import (
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
)

var (
	declaredTest = regexp.MustCompile(`(?m)^func (Test\w+)\(`)
	// A name that ends in an ellipsis stands for all the tests that begin so.
	namedTest = regexp.MustCompile(`\bTest[A-Z0-9]\w*…?`)
)

// A bug's page says which test guards it. If that test has gone, the bug can come back unnoticed.
func TestEveryTestThatABugsPageNamesExists(t *testing.T) {
	for _, fault := range missingTests(t, os.DirFS("../..")) {
		t.Errorf("%s is no test. Name its successor on the page, or say there why the bug needs none", fault)
	}
}

// The test above would also pass if it found no names.
func TestMissingTestsAreFound(t *testing.T) {
	project := fstest.MapFS{
		"journal/bugs/a.md": {Data: []byte("Tests: `TestOneThing`, `TestOneThing/case`, `TestOne…`, `TestOne`, TestGone and `TestNo…`.\n")},
		"journal/other.md":  {Data: []byte("`TestOfLongAgo`\n")},
		"p/p_test.go":       {Data: []byte("func TestOneThing(t *testing.T) {}\n// func TestGone(t *testing.T) {}\n")},
		"p/old.patch":       {Data: []byte("func TestGone(t *testing.T) {}\n")},
	}
	want := []string{"journal/bugs/a.md: TestOne", "journal/bugs/a.md: TestGone", "journal/bugs/a.md: TestNo…"}
	if got := missingTests(t, project); !slices.Equal(got, want) {
		t.Errorf("the missing tests are %q, want %q", got, want)
	}
}

// missingTests returns each Go test that a page in journal/bugs names, and that the project does not have.
func missingTests(t *testing.T, project fs.FS) (faults []string) {
	pages, err := fs.Glob(project, "journal/bugs/*.md")
	if err != nil || len(pages) == 0 {
		t.Fatal("no page of a bug is found:", err)
	}
	tests := declaredTests(t, project)
	for _, page := range pages {
		for _, written := range namedTest.FindAllString(prose(project, page), -1) {
			name, isPrefix := strings.CutSuffix(written, "…")
			if !slices.ContainsFunc(tests, func(test string) bool { return test == name || isPrefix && strings.HasPrefix(test, name) }) {
				faults = append(faults, page+": "+written)
			}
		}
	}
	return faults
}

func declaredTests(t *testing.T, project fs.FS) (tests []string) {
	err := fs.WalkDir(project, ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil || name == ".": // Other tests may be making and removing files meanwhile.
		case entry.IsDir() && (strings.HasPrefix(entry.Name(), ".") || slices.Contains(generated, entry.Name())):
			return fs.SkipDir
		case strings.HasSuffix(name, "_test.go"):
			source, _ := fs.ReadFile(project, name)
			for _, match := range declaredTest.FindAllSubmatch(source, -1) {
				tests = append(tests, string(match[1]))
			}
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return tests
}
