// Package mutate finds the rules in Go source, and gives each a switch that takes it out. It is for tests.
//
// Nobody lists the rules, so one that is added later is found too. A rule is any of these:
//
//   - an operand of && or ||, which is dropped;
//   - the condition of an if or a case, or a boolean result, which is forced each way;
//   - a call that returns just an error, which is ignored;
//   - an argument for a parameter called limit, which is raised by one.
//
// All the switches go into one build, which makes a mutant cost a function call instead of a compilation. (These are the
// mutant schemata of Untch, Offutt and Harrold, 1993.) The source on disk is left alone: see "go help build" on -overlay.
//
// Mutants that are written by hand share a build in the same way: see Switches.
package mutate

import (
	"fmt"
	"go/ast"
	"go/constant"
	"go/token"
	"go/types"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/tools/go/packages"
)

// A Mutant is the program with one rule taken out. Its number is its index in the list that Overlay returns.
type Mutant struct {
	Position string // file:line
	// Name says what was done, as in "cert.Verifier.Quorum: drop q.Digest.IsZero()". A second of that name ends in "(2)".
	Name string
}

// Overlay writes into dir the packages' source with the switches built in, and returns the file to give to -overlay.
func Overlay(dir string, patterns ...string) (overlay string, mutants []Mutant, err error) {
	loaded, err := packages.Load(&packages.Config{Mode: packages.LoadSyntax}, patterns...)
	if err != nil {
		return "", nil, err
	}
	files := map[string]string{}
	for _, pkg := range loaded {
		if len(pkg.Errors) > 0 {
			return "", nil, pkg.Errors[0]
		}
		for _, syntax := range pkg.Syntax {
			file := pkg.Fset.File(syntax.Pos())
			source, err := os.ReadFile(file.Name())
			if err != nil {
				return "", nil, err
			}
			r := rewriter{pkg: pkg, file: file, source: source, mutants: mutants}
			r.findRules(syntax)
			mutants = r.mutants
			files[file.Name()] = string(withInsertions(source, r.insertions))
		}
	}
	overlay, err = WriteOverlay(dir, files)
	return overlay, mutants, err
}

// A rewriter works on one file. It only inserts text within lines, so a panic still names the right line.
type rewriter struct {
	pkg     *packages.Package
	file    *token.File
	source  []byte
	mutants []Mutant

	function   string // that is being read
	insertions []insertion
}

func (r *rewriter) findRules(syntax *ast.File) {
	r.insert(syntax.Name.End(), liveImport)
	r.insert(syntax.FileEnd, liveUse)
	for _, decl := range syntax.Decls {
		r.function = r.pkg.Name
		if function, ok := decl.(*ast.FuncDecl); ok {
			r.function = r.qualifiedName(function)
		}
		ast.PreorderStack(decl, nil, func(node ast.Node, stack []ast.Node) bool {
			if e, ok := node.(ast.Expr); ok {
				r.visit(e, stack[len(stack)-1])
			}
			return true
		})
	}
}

func (r *rewriter) qualifiedName(function *ast.FuncDecl) string {
	name := function.Name.Name
	if function.Recv != nil {
		name = strings.TrimPrefix(r.text(function.Recv.List[0].Type), "*") + "." + name
	}
	return r.pkg.Name + "." + name
}

// visit wraps e if it is a rule. Outer expressions are visited first, so the wrappers nest.
func (r *rewriter) visit(e ast.Expr, parent ast.Node) {
	info := r.pkg.TypesInfo.Types[e]
	if call, ok := parent.(*ast.CallExpr); ok && r.isLimit(call, e) {
		name := types.TypeString(info.Type, r.qualifier)
		r.wrap(e, "raise "+r.text(e)+" in "+r.text(call), "Limit["+name+"](%d, ")
	}
	if info.Type == nil || info.Value != nil {
		return
	}
	_, unused := parent.(*ast.ExprStmt)
	if call, ok := e.(*ast.CallExpr); ok && !unused && r.isCheck(call) {
		r.wrap(e, "ignore "+r.text(e), "Err(%d, ")
	}
	if basic, ok := info.Type.(*types.Basic); !ok || basic.Info()&types.IsBoolean == 0 {
		return
	}
	switch parent := parent.(type) {
	case *ast.BinaryExpr:
		if op := operator(parent); op != token.ILLEGAL && op != operator(e) {
			r.force(e, "drop "+r.text(e), op == token.LAND)
		}
	case *ast.IfStmt, *ast.CaseClause, *ast.ReturnStmt:
		// Skip what other mutants cover. Dropping each operand of && or || says more than forcing the whole, and
		// "ignore" covers the usual test of an error.
		if operator(e) == token.ILLEGAL && !r.testsOwnCheck(parent) {
			r.force(e, "never "+r.text(e), false)
			r.force(e, "always "+r.text(e), true)
		}
	}
}

// operator returns && or ||, if e is made with one.
func operator(e ast.Expr) token.Token {
	if binary, ok := e.(*ast.BinaryExpr); ok && (binary.Op == token.LAND || binary.Op == token.LOR) {
		return binary.Op
	}
	return token.ILLEGAL
}

// isCheck reports whether a call returns just an error, other than one that it is asked to make or to choose.
func (r *rewriter) isCheck(call *ast.CallExpr) bool {
	makers := []string{"fmt.Errorf", "errors.New", "errors.Join", "cmp.Or"}
	return r.pkg.TypesInfo.TypeOf(call) == types.Universe.Lookup("error").Type() && !slices.Contains(makers, r.text(call.Fun))
}

// testsOwnCheck reports whether a statement has the form "if err := check(); err != nil".
func (r *rewriter) testsOwnCheck(node ast.Node) bool {
	statement, ok := node.(*ast.IfStmt)
	if !ok || r.text(statement.Cond) != "err != nil" {
		return false
	}
	assignment, ok := statement.Init.(*ast.AssignStmt)
	if !ok {
		return false
	}
	call, ok := assignment.Rhs[0].(*ast.CallExpr)
	return ok && r.isCheck(call)
}

// isLimit reports whether arg is a constant limit that its type leaves room to raise.
func (r *rewriter) isLimit(call *ast.CallExpr, arg ast.Expr) bool {
	signature, ok := r.pkg.TypesInfo.TypeOf(call.Fun).(*types.Signature)
	at, info := slices.Index(call.Args, arg), r.pkg.TypesInfo.Types[arg]
	if !ok || at < 0 || at >= signature.Params().Len() || signature.Params().At(at).Name() != "limit" || info.Value == nil {
		return false
	}
	limit, _ := constant.Uint64Val(constant.ToInt(info.Value))
	return limit != 1<<(8*r.pkg.TypesSizes.Sizeof(info.Type))-1
}

func (r *rewriter) qualifier(pkg *types.Package) string {
	if pkg == r.pkg.Types {
		return ""
	}
	return pkg.Name()
}

func (r *rewriter) force(e ast.Expr, what string, forced bool) {
	r.wrap(e, what, fmt.Sprintf("Bool(%%d, %v, ", forced))
}

// wrap makes e the last argument of a call to package live. The opening has a %d for the mutant's number.
func (r *rewriter) wrap(e ast.Expr, what, opening string) {
	r.insert(e.Pos(), "_live."+fmt.Sprintf(opening, len(r.mutants)))
	r.insert(e.End(), ")")
	position := fmt.Sprintf("%s/%s:%d", r.pkg.Name, filepath.Base(r.file.Name()), r.file.Line(e.Pos()))
	name := r.function + ": " + what
	for n := 2; slices.ContainsFunc(r.mutants, func(m Mutant) bool { return m.Name == name }); n++ {
		name = fmt.Sprintf("%s: %s (%d)", r.function, what, n)
	}
	r.mutants = append(r.mutants, Mutant{position, name})
}

func (r *rewriter) insert(at token.Pos, text string) {
	r.insertions = append(r.insertions, insertion{r.file.Offset(at), text})
}

// text returns the source of a node, on one line.
func (r *rewriter) text(node ast.Node) string {
	return strings.Join(strings.Fields(string(r.source[r.file.Offset(node.Pos()):r.file.Offset(node.End())])), " ")
}
