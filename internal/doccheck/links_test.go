package doccheck

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
)

var (
	fenced      = regexp.MustCompile("(?ms)^```.*?^```")
	codeSpan    = regexp.MustCompile("`[^`\n]*`")
	link        = regexp.MustCompile(`\]\(([^)\s]+)\)`)
	external    = regexp.MustCompile(`^[a-z]+:`)
	heading     = regexp.MustCompile(`(?m)^#+ (.*)$`)
	punctuation = regexp.MustCompile(`[^\pL\pN _-]`)
	mention     = regexp.MustCompile(`\b(?:docs|journal|cmd)/[\w/-]+\.md(?:#[\w-]+)?`)

	// These directories are made by builds, and are not the project's own text.
	generated = []string{"node_modules", "bin", "dist"}
	// Files with these endings may name a page in a comment, a help text or an alert. The empty one stands for scripts.
	sources = []string{".go", ".js", ".py", ".yml", ".yaml", ".toml", ".service", ".conf", ".txtar", ""}
)

func TestEveryLinkAndEveryMentionOfAPageResolves(t *testing.T) {
	for _, fault := range brokenLinks(t, os.DirFS("../..")) {
		t.Error(fault)
	}
}

// The test above would also pass if it found no links.
func TestBrokenLinksAreFound(t *testing.T) {
	project := fstest.MapFS{
		"README.md":         {Data: []byte("# Top\n[a](docs/a.md#2-its-ark-dns) [b](docs) [c](#top) [d](https://example.org) `[e](code)` [f](docs/b.md) [g](#gone)\n")},
		"docs/a.md":         {Data: []byte("## 2. It's `ark dns`\n## Twice\n## Twice\n```\n# comment\n[h](fenced)\n```\n[i](../README.md) [j](#twice-1) [k](#comment)\n")},
		"p/p.go":            {Data: []byte("// See docs/a.md#twice, and docs/c.md.\n")},
		"node_modules/x.md": {Data: []byte("[l](nowhere)\n")},
	}
	want := []string{"README.md: docs/b.md", "README.md: #gone", "docs/a.md: #comment", "p/p.go: docs/c.md"}
	if got := brokenLinks(t, project); !slices.Equal(got, want) {
		t.Errorf("the broken links are %q, want %q", got, want)
	}
}

// brokenLinks returns each relative link of a document, and each mention of a page in a source file, that leads nowhere.
func brokenLinks(t *testing.T, project fs.FS) (faults []string) {
	err := fs.WalkDir(project, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || name == "." {
			return nil // Other tests may be making and removing files meanwhile.
		}
		if entry.IsDir() {
			if strings.HasPrefix(entry.Name(), ".") || slices.Contains(generated, entry.Name()) || name == "internal/doccheck" {
				return fs.SkipDir
			}
			return nil
		}
		for _, ref := range references(project, name) {
			if !resolves(project, ref) {
				faults = append(faults, name+": "+ref.written)
			}
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return faults
}

// A reference leads to a file, which is named from the project's root, and perhaps to a heading in it.
type reference struct{ written, file, anchor string }

func references(project fs.FS, name string) (refs []reference) {
	switch extension := path.Ext(name); {
	case extension == ".md":
		for _, match := range link.FindAllStringSubmatch(codeSpan.ReplaceAllString(prose(project, name), ""), -1) {
			if external.MatchString(match[1]) {
				continue
			}
			file, anchor, _ := strings.Cut(match[1], "#")
			if file == "" {
				file = path.Base(name)
			}
			refs = append(refs, reference{match[1], path.Join(path.Dir(name), file), anchor})
		}
	case slices.Contains(sources, extension):
		text, _ := fs.ReadFile(project, name)
		for _, written := range mention.FindAllString(string(text), -1) {
			file, anchor, _ := strings.Cut(written, "#")
			refs = append(refs, reference{written, file, anchor})
		}
	}
	return refs
}

func resolves(project fs.FS, ref reference) bool {
	if _, err := fs.Stat(project, ref.file); err != nil {
		return false
	}
	return ref.anchor == "" || slices.Contains(anchors(prose(project, ref.file)), ref.anchor)
}

// prose returns a document without its fenced blocks, or nothing if it cannot be read.
func prose(project fs.FS, name string) string {
	text, _ := fs.ReadFile(project, name)
	return fenced.ReplaceAllString(string(text), "")
}

// anchors returns the names by which a document's headings are linked to. A heading that is repeated gets a number.
func anchors(document string) (names []string) {
	seen := map[string]int{}
	for _, match := range heading.FindAllStringSubmatch(document, -1) {
		title := strings.ToLower(link.ReplaceAllString(match[1], ""))
		name := strings.ReplaceAll(punctuation.ReplaceAllString(title, ""), " ", "-")
		if seen[name]++; seen[name] > 1 {
			name = fmt.Sprintf("%s-%d", name, seen[name]-1)
		}
		names = append(names, name)
	}
	return names
}
