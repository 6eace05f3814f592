// Package layout has only tests. They hold the whole tree to the rules under "The layout" in ARCHITECTURE.md.
package layout

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"io/fs"
	"maps"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
)

const module = "github.com/ark-registry/ark/"

// A tree is the Go source of a repository, for every operating system, but without tests.
type tree struct {
	fs.FS
	packages map[string][]*ast.File // by directory
}

func load(t *testing.T, root fs.FS) tree {
	t.Helper()
	tr := tree{root, map[string][]*ast.File{}}
	err := fs.WalkDir(root, ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && name != "." && (!isInModule(entry.Name()) || tr.has(path.Join(name, "go.mod"))):
			return fs.SkipDir
		case !strings.HasSuffix(name, ".go") || strings.HasSuffix(name, "_test.go"):
			return nil
		}
		text, err := fs.ReadFile(root, name)
		if err != nil {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), name, text, parser.SkipObjectResolution)
		tr.packages[path.Dir(name)] = append(tr.packages[path.Dir(name)], file)
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return tr
}

func isInModule(dir string) bool {
	return dir[0] != '.' && !slices.Contains([]string{"testdata", "node_modules", "experiments"}, dir)
}

func (tr tree) has(name string) bool {
	_, err := fs.Stat(tr, name)
	return err == nil
}

func importPath(spec *ast.ImportSpec) string { return strings.Trim(spec.Path.Value, `"`) }

// imports returns the packages of the tree that one of them imports.
func (tr tree) imports(pkg string) (dirs []string) {
	for _, file := range tr.packages[pkg] {
		for _, spec := range file.Imports {
			if dir, ours := strings.CutPrefix(importPath(spec), module); ours && !slices.Contains(dirs, dir) {
				dirs = append(dirs, dir)
			}
		}
	}
	return dirs
}

// reached returns some packages, and all those of the tree that they link.
func (tr tree) reached(dirs ...string) []string {
	for i := 0; i < len(dirs); i++ {
		for _, dir := range tr.imports(dirs[i]) {
			if !slices.Contains(dirs, dir) {
				dirs = append(dirs, dir)
			}
		}
	}
	return dirs
}

func within(dir, parent string) bool { return strings.HasPrefix(dir+"/", parent+"/") }

// rows reads the table of the layout, and returns the row of each directory in its first column. A name without a slash is a neighbour
// of the one before it if there is such a directory, so "`internal/core/peers`, `signer`" names internal/core/signer.
func (tr tree) rows() (rows map[string]int, faults []string) {
	text, err := fs.ReadFile(tr, "ARCHITECTURE.md")
	_, section, found := strings.Cut(string(text), "## The layout\n")
	if !found {
		return nil, []string{fmt.Sprintf("ARCHITECTURE.md has no section on the layout (%v)", err)}
	}
	section, _, _ = strings.Cut(section, "\n#")
	rows, quoted := map[string]int{}, regexp.MustCompile("`([^`]+)`")
	for row, cell := range regexp.MustCompile(`(?m)^\|[^|]*`).FindAllString(section, -1) {
		var dir string
		for _, name := range quoted.FindAllStringSubmatch(cell, -1) {
			if dir = path.Join(path.Dir(dir), name[1]); !tr.has(dir) {
				dir = name[1]
			}
			if !tr.has(dir) {
				faults = append(faults, fmt.Sprintf("the layout names %s, which does not exist", dir))
			}
			rows[dir] = row
		}
	}
	return rows, faults
}

// upwardImports finds the imports that point up the table. A package without a row of its own has that of its nearest parent.
func (tr tree) upwardImports() []string {
	rows, faults := tr.rows()
	rowOf := func(dir string) (int, bool) {
		for ; dir != "."; dir = path.Dir(dir) {
			if row, listed := rows[dir]; listed {
				return row, true
			}
		}
		return 0, false
	}
	for _, pkg := range slices.Sorted(maps.Keys(tr.packages)) {
		row, listed := rowOf(pkg)
		if !listed {
			faults = append(faults, pkg+" has no row in the layout")
			continue
		}
		for _, imported := range tr.imports(pkg) {
			if other, listed := rowOf(imported); listed && other < row {
				faults = append(faults, fmt.Sprintf("%s imports %s, which is above it in the layout", pkg, imported))
			}
		}
	}
	return faults
}

// outside lists the ways to reach the machine: some names in a package, or nil for every name in it and in the packages below it.
var outside = map[string][]string{
	"net": nil, "os": nil, "syscall": nil, "crypto/tls": nil, "io/ioutil": nil, "path/filepath": nil, "golang.org/x/sys": nil, "golang.org/x/time": nil,

	"time":        {"Now", "Since", "Until", "Sleep", "After", "AfterFunc", "Tick", "NewTimer", "NewTicker"},
	"context":     {"WithTimeout", "WithTimeoutCause", "WithDeadline", "WithDeadlineCause"},
	module + disk: {"OpenDir", "SyncDir"},
	module + wire: {"AgeSince"},
}

// harmless are the names of those packages that reach nothing. The processor's features only choose among codes with the same results.
var harmless = []string{"net.SplitHostPort", "os.ErrNotExist", "golang.org/x/sys/cpu.X86"}

const (
	disk = "internal/store/disk" // has the interface through which the core is given its files, and also the real directory behind it
	wire = "internal/net/wire"   // has the core's messages, and also a mirror's Age, which reads the clock
)

// impurities finds where the core, or a package that it links, could reach a socket, a file or a clock of its own accord.
// The simulator could then neither replay a run nor put a fault there.
func (tr tree) impurities() (faults []string) {
	for _, pkg := range tr.reached("internal/core/node") {
		for _, file := range tr.packages[pkg] {
			for _, use := range usesOfOutside(file) {
				if pkg == disk || pkg == wire && strings.HasPrefix(use, "time.") || slices.Contains(harmless, use) {
					continue
				}
				faults = append(faults, fmt.Sprintf("%s is part of the core or linked by it, and uses %s", pkg, use))
			}
		}
	}
	return faults
}

func usesOfOutside(file *ast.File) (uses []string) {
	imported := map[string]string{} // by the name that the file gives the package
	for _, spec := range file.Imports {
		name := path.Base(importPath(spec))
		if spec.Name != nil {
			name = spec.Name.Name
		}
		imported[name] = importPath(spec)
	}
	for node := range ast.Preorder(file) {
		selector, ok := node.(*ast.SelectorExpr)
		if !ok {
			continue
		}
		pkg, name := imported[types.ExprString(selector.X)], selector.Sel.Name
		for banned, names := range outside {
			if within(pkg, banned) && (names == nil || slices.Contains(names, name)) {
				uses = append(uses, pkg+"."+name)
			}
		}
	}
	return uses
}

// labInProduct finds where the lab gets into the ark command. A flag could then make an operator lie.
func (tr tree) labInProduct() (faults []string) {
	for _, pkg := range tr.reached("cmd/ark") {
		for _, imported := range tr.imports(pkg) {
			if within(imported, "internal/lab") && !within(pkg, "internal/lab") {
				faults = append(faults, fmt.Sprintf("ark links %s, which imports %s", pkg, imported))
			}
		}
	}
	return faults
}

// curvesInClients finds where the project's own arithmetic on curves gets into a public package, which it must not: see package curve.
func (tr tree) curvesInClients() (faults []string) {
	for pkg := range tr.packages {
		isPublic := !strings.Contains("/"+pkg+"/", "/internal/") && !within(pkg, "cmd") && !within(pkg, "spec")
		if isPublic && slices.Contains(tr.reached(pkg), "internal/simd/curve") {
			faults = append(faults, pkg+" links internal/simd/curve")
		}
	}
	return faults
}

// rostersAskedElsewhere finds where the product makes its own request for the changes of roster. One that asks for too
// few would leave its Verifier on a forged branch.
func (tr tree) rostersAskedElsewhere() (faults []string) {
	for pkg, files := range tr.packages {
		for _, file := range files {
			for node := range ast.Preorder(file) {
				literal, ok := node.(*ast.CompositeLit)
				asks := ok && literal.Type != nil && types.ExprString(literal.Type) == "wire.GetRosters"
				if asks && pkg != "internal/follow" && !within(pkg, "internal/lab") {
					faults = append(faults, pkg+" asks for the changes of roster, and should leave that to internal/follow")
				}
			}
		}
	}
	return faults
}

func check(t *testing.T, rule func(tree) []string) {
	tr := load(t, os.DirFS("../.."))
	if !slices.Contains(tr.reached("cmd/ark"), "internal/core/node") {
		t.Fatal("the source of ark and its core was not found")
	}
	for _, fault := range rule(tr) {
		t.Error(fault)
	}
}

func TestImportsPointDownTheLayout(t *testing.T)         { check(t, tree.upwardImports) }
func TestTheCoreReachesNoSocketFileOrClock(t *testing.T) { check(t, tree.impurities) }
func TestArkLinksNothingOfTheLab(t *testing.T)           { check(t, tree.labInProduct) }
func TestNoPublicPackageLinksOurOwnCurves(t *testing.T)  { check(t, tree.curvesInClients) }
func TestOnlyTheFollowerAsksForRosters(t *testing.T)     { check(t, tree.rostersAskedElsewhere) }

func TestEachKindOfFaultIsFound(t *testing.T) {
	source := func(text string) *fstest.MapFile {
		return &fstest.MapFile{Data: []byte("package p\n" + strings.ReplaceAll(text, "@", module))}
	}
	tr := load(t, fstest.MapFS{
		"ARCHITECTURE.md": {Data: []byte("## The layout\n\n| Packages | |\n|---|---|\n| `internal/lab`, `gone` | `client` |\n" +
			"| `cmd/ark`, **`client`** | |\n| `internal/core/node`, `executor` | |\n")},
		"cmd/ark/main.go":                    source(`import ("@client"; "@internal/core/node")`),
		"client/client_windows.go":           source(`import "@internal/lab/liar"`),
		"client/client_test.go":              source(`import "@internal/lab/sim"`),
		"internal/lab/liar/liar.go":          source(`import "@cmd/ark"`),
		"internal/core/node/node.go":         source(`import ("time"; "@internal/core/executor"); var _ time.Duration`),
		"internal/core/executor/executor.go": source(`import ("net/http"; clock "time"); var _, _ = http.Get, clock.Now`),
		"internal/stray/stray.go":            source("var _ = &wire.GetRosters{}"),
	})
	got := slices.Concat(tr.upwardImports(), tr.impurities(), tr.labInProduct(), tr.rostersAskedElsewhere())
	want := []string{
		"the layout names gone, which does not exist",
		"client imports internal/lab/liar, which is above it in the layout",
		"internal/stray has no row in the layout",
		"internal/core/executor is part of the core or linked by it, and uses net/http.Get",
		"internal/core/executor is part of the core or linked by it, and uses time.Now",
		"ark links client, which imports internal/lab/liar",
		"internal/stray asks for the changes of roster, and should leave that to internal/follow",
	}
	if !slices.Equal(got, want) {
		t.Errorf("found:\n%s\nwant:\n%s", strings.Join(got, "\n"), strings.Join(want, "\n"))
	}
}
