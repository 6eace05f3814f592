package mutate

import (
	"errors"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"os"
	"slices"
	"strings"
)

// ErrNoSwitch means that a mutant changes something other than the bodies of plain functions, such as a constant. It needs a build of its own.
var ErrNoSwitch = errors.New("the mutant changes more than the bodies of functions")

// Switches gathers mutants that are written by hand into one build. Each changed function gets a first statement that runs the
// mutant's version of it, if live.Active is that mutant's number.
type Switches map[string][]insertion // by the path of the file

// Add takes a mutant's files: the path of each, and its whole changed text.
func (s Switches) Add(mutant int, files map[string]string) error {
	found := map[string][]insertion{}
	for path, text := range files {
		original, err := parseFile(path)
		if err != nil {
			return err
		}
		changed, err := parseText(path, text)
		if err != nil {
			return err
		}
		if found[path], err = switchesFor(mutant, original, changed); err != nil {
			return err
		}
	}
	for path, insertions := range found {
		s[path] = append(s[path], insertions...)
	}
	return nil
}

// Overlay writes into dir the files with all switches built in, and returns the file to give to -overlay.
func (s Switches) Overlay(dir string) (string, error) {
	files := map[string]string{}
	for path, insertions := range s {
		f, err := parseFile(path)
		if err != nil {
			return "", err
		}
		imports := []insertion{{f.offset(f.syntax.Name.End()), liveImport}, {len(f.text), liveUse}}
		files[path] = string(withInsertions([]byte(f.text), slices.Concat(insertions, imports)))
	}
	return WriteOverlay(dir, files)
}

func switchesFor(mutant int, original, changed *goFile) (switches []insertion, _ error) {
	if len(original.syntax.Decls) != len(changed.syntax.Decls) {
		return nil, ErrNoSwitch
	}
	for i, decl := range original.syntax.Decls {
		if original.source(decl) == changed.source(changed.syntax.Decls[i]) {
			continue
		}
		before, wasFunction := decl.(*ast.FuncDecl)
		after, isFunction := changed.syntax.Decls[i].(*ast.FuncDecl)
		if !wasFunction || !isFunction {
			return nil, ErrNoSwitch
		}
		if original.signature(before) != changed.signature(after) || after.Type.TypeParams != nil {
			return nil, ErrNoSwitch
		}
		twin, call := changed.twinOf(after, fmt.Sprintf("_mutant%d_%s", mutant, after.Name))
		detour := fmt.Sprintf("if _live.Active == %d { %s };", mutant, call)
		switches = append(switches, insertion{original.offset(before.Body.Lbrace) + 1, detour}, insertion{len(original.text), twin})
	}
	return switches, nil
}

type goFile struct {
	text   string
	syntax *ast.File
}

func parseFile(path string) (*goFile, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return parseText(path, string(text))
}

func parseText(path, text string) (*goFile, error) {
	syntax, err := parser.ParseFile(token.NewFileSet(), path, text, parser.SkipObjectResolution)
	return &goFile{text, syntax}, err
}

func (f *goFile) offset(at token.Pos) int { return int(at - f.syntax.FileStart) }

func (f *goFile) source(node ast.Node) string {
	return f.text[f.offset(node.Pos()):f.offset(node.End())]
}

func (f *goFile) signature(function *ast.FuncDecl) string {
	return f.text[f.offset(function.Pos()):f.offset(function.Body.Lbrace)]
}

// twinOf returns a copy of a function under another name, and the statements by which the original hands a call over to it.
func (f *goFile) twinOf(function *ast.FuncDecl, name string) (twin, call string) {
	receiver, callee := "", name
	if function.Recv != nil && len(function.Recv.List[0].Names) > 0 {
		receiver, callee = f.source(function.Recv), function.Recv.List[0].Names[0].Name+"."+name
	}
	var parameters, arguments []string
	for _, field := range function.Type.Params.List {
		spread := ""
		if _, isVariadic := field.Type.(*ast.Ellipsis); isVariadic {
			spread = "..."
		}
		for _, name := range field.Names {
			if name.Name != "_" {
				parameters = append(parameters, name.Name+" "+f.source(field.Type))
				arguments = append(arguments, name.Name+spread)
			}
		}
	}
	resultsAndBody := f.text[f.offset(function.Type.Params.End()):f.offset(function.End())]
	twin = fmt.Sprintf("\nfunc %s %s(%s)%s\n", receiver, name, strings.Join(parameters, ", "), resultsAndBody)
	call = fmt.Sprintf("%s(%s)", callee, strings.Join(arguments, ", "))
	if function.Type.Results == nil {
		return twin, call + "; return"
	}
	return twin, "return " + call
}
